package dev.hindsight.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @TempDir Path folder;

  @Test
  void fullFilesMoveUpAndTheOldestGoes() throws IOException {
    AuditFile file = new AuditFile(folder.resolve("log"), 2, 2);
    for (String line : "abcdefg".split("", 7)) {
      file.append(line.getBytes(UTF_8));
    }
    assertEquals("g", Files.readString(folder.resolve("log")));
    assertEquals("ef", Files.readString(folder.resolve("log.1")));
    assertEquals("cd", Files.readString(folder.resolve("log.2")));
    assertFalse(Files.exists(folder.resolve("log.3")));
  }

  @Test
  void aFloodOfRefusalsIsCountedAndHidesNoWrite() throws IOException {
    try (AuditLog log = new AuditLog(folder.resolve("log"))) {
      for (int refused = 0; refused < AuditLog.REFUSALS_PER_MINUTE + 100_000; refused++) {
        log.addRefusal(Map.of("event", "refused"));
      }
      log.add(Map.of("event", "two\nlines"));
    }
    List<String> lines = Files.readAllLines(folder.resolve("log"));
    assertEquals(AuditLog.REFUSALS_PER_MINUTE + 2, lines.size());
    assertTrue(lines.get(lines.size() - 2).endsWith("\"two\\nlines\"}"));
    assertTrue(lines.getLast().endsWith("\"more-refusals\",\"count\":100000}"), lines.getLast());
  }

  @Test
  void aLineThatWasCutShortSpoilsNoLaterOne() throws IOException {
    Path file = Files.writeString(folder.resolve("log"), "{}\n{\"time\":\"20");
    try (AuditLog log = new AuditLog(file)) {
      log.add(Map.of("event", "update"));
    }
    assertLinesMatch(
        List.of("{}", "{\"time\":\"20", "\\{\"time\":\"[^\"]+\",\"event\":\"update\"}"),
        Files.readAllLines(file));
  }

  @Test
  void linesThatTheDiskRefusesAreCounted() {
    AuditLog log = new AuditLog(folder.resolve("missing/log"));
    log.add(Map.of("event", "update"));
    log.close();
    assertEquals(1, log.lost());
  }
}
