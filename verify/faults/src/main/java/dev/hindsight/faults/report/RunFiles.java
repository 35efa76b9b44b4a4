package dev.hindsight.faults.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.check.Verdict;
import dev.hindsight.faults.history.History;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** Writes what a run leaves behind. */
public final class RunFiles {
  private static final int HISTORY_FORMAT = 4;

  private RunFiles() {}

  public static void write(Path folder, History history, Verdict verdict, String summary)
      throws IOException {
    Files.writeString(folder.resolve("report.txt"), summary);
    Files.writeString(folder.resolve("timeline.svg"), Timeline.of(history));
    Files.write(
        folder.resolve("violations.txt"),
        verdict.broken().stream()
            .flatMap(promise -> verdict.violations(promise).stream().map(v -> promise + " " + v))
            .toList());
    List<Object> lines = new ArrayList<>(List.of(Map.of("format", HISTORY_FORMAT)));
    lines.add(history.setting());
    lines.addAll(history.episodes());
    lines.addAll(history.writes());
    lines.addAll(history.reads());
    lines.addAll(history.backups());
    lines.addAll(history.replays());
    lines.addAll(history.tokenRequests());
    lines.addAll(history.ruleRequests());
    lines.addAll(history.cancellations());
    lines.add(history.copies());
    lines.addAll(history.splits());
    lines.add(Collections.singletonMap("receipts", history.receipts()));
    ObjectMapper json = new ObjectMapper();
    Path file = folder.resolve("history.jsonl.gz");
    try (Writer out =
        new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8)) {
      for (Object line : lines) {
        out.append(json.writeValueAsString(line)).append('\n');
      }
    }
  }
}
