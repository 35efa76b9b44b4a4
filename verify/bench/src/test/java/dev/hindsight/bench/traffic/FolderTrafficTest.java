package dev.hindsight.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.bench.answer.TsvResults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderTrafficTest {
  @Test
  void fillsParametersAndReadsExpectedAnswers(@TempDir Path folder) throws IOException {
    Files.createDirectories(folder.resolve("shapes"));
    Files.createDirectories(folder.resolve("expected"));
    Files.writeString(folder.resolve("shapes/a.rq"), "\uFEFFSELECT ?x { $d ?x $dd } ORDER BY ?x");
    Files.writeString(
        folder.resolve("shapes/a.tsv"), "\uFEFF$d\t$dd\r\n<u:1>\t1\r\n<u:2>\t\"$d\"\r\n");
    try (var out =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("expected/a.2.tsv.gz")))) {
      out.write("?x\n<u:a>\n<u:b>\n".getBytes(UTF_8));
    }

    Query query = new FolderTraffic(folder).examples(1).getFirst();

    assertEquals("SELECT ?x { <u:2> ?x \"$d\" } ORDER BY ?x", query.text());
    assertEquals(Query.Verdict.VERIFIED, judge(query, "<u:a>", "<u:b>"));
    assertEquals(Query.Verdict.WRONG, judge(query, "<u:b>", "<u:a>"));
  }

  private static Query.Verdict judge(Query query, String first, String second) {
    return query.judge(TsvResults.read(List.of("?x", first, second)), BulkFile.State.ABSENT);
  }
}
