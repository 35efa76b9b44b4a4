package dev.hindsight.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @TempDir Path folder;

  @Test
  void fullFilesMoveUpAndTheOldestGoesIfThereIsNoRoom() throws IOException {
    AuditFile file = new AuditFile(folder.resolve("log"), 2, 2, _ -> 0);
    long early = 0;
    for (String line : "abcdefg".split("", 7)) {
      early += file.rotateIfFull();
      file.append(line.getBytes(UTF_8));
    }
    assertEquals(1, early);
    assertEquals("g", Files.readString(folder.resolve("log")));
    assertEquals("ef", Files.readString(folder.resolve("log.1")));
    assertEquals("cd", Files.readString(folder.resolve("log.2")));
    assertFalse(Files.exists(folder.resolve("log.3")));
  }

  @Test
  void aFloodOfRefusalsIsCountedAndHidesNoWrite() throws IOException {
    try (AuditLog log = new AuditLog(folder.resolve("log"))) {
      for (int refused = 0; refused < RefusalQuota.LINES_PER_CALLER + 100_000; refused++) {
        log.addRefusal(Map.of("event", "refused"));
      }
      log.add(Map.of("event", "two\nlines"));
    }
    List<String> lines = Files.readAllLines(folder.resolve("log"));
    assertEquals(RefusalQuota.LINES_PER_CALLER + 2, lines.size());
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

  @Test
  void laterLinesPushOutOnlyAFileThatIsOldEnough() throws IOException {
    AuditFile file = new AuditFile(folder.resolve("log"), 1, 1);
    for (String line : List.of("a", "b", "c", "d")) {
      file.append(line.getBytes(UTF_8));
      assertEquals(0, file.rotateIfFull());
    }
    assertEquals("a", Files.readString(folder.resolve("log.4")));

    Files.setLastModifiedTime(
        folder.resolve("log.4"),
        FileTime.from(Instant.now().minus(AuditFile.LEAST_AGE.multipliedBy(2))));
    file.append("e".getBytes(UTF_8));
    assertEquals(0, file.rotateIfFull());
    assertEquals("b", Files.readString(folder.resolve("log.4")));
    assertFalse(Files.exists(folder.resolve("log.5")));
  }

  @Test
  void oneCallersLongRefusalsTakeLittleRoomAndHideNobodyElses() throws IOException {
    Path file = folder.resolve("log");
    try (AuditLog log = new AuditLog(file)) {
      for (int refused = 0; refused < 1000; refused++) {
        log.addRefusal(Map.of("caller", "ann", "graph", "x".repeat(10_000)));
      }
      log.addRefusal(Map.of("caller", "bob"));
    }

    assertTrue(Files.size(file) < 400_000);
    assertTrue(Files.readString(file).contains("bob"));
  }

  @Test
  void linesThatAStalledDiskNeverTookShowBeforeAndAfterARestart() throws Exception {
    Path file = folder.resolve("log");
    assertEquals(0, new ProcessBuilder("mkfifo", file.toString()).start().waitFor());
    try (AuditLog log = new AuditLog(file)) {
      log.addDurably(Map.of("event", "first"));
      log.addDurably(Map.of("event", "second"));
      assertEquals(2, log.overdue());
    }
    Files.delete(file);

    new AuditLog(file).close();
    new AuditLog(file).close();
    assertLinesMatch(List.of(".*\"lost-lines\",\"count\":2}"), Files.readAllLines(file));
  }

  @Test
  void aRunThatWasNeverClosedLeavesAMark() throws IOException {
    Path file = folder.resolve("log");
    try (AuditLog crashed = new AuditLog(file)) {
      do {
        crashed.addDurably(Map.of("event", "update"));
      } while (!Files.exists(file));
      new AuditLog(file).close();
    }

    assertTrue(Files.readString(file).contains("lost-lines"));
  }
}
