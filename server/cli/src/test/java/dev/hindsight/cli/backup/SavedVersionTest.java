package dev.hindsight.cli.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class SavedVersionTest {
  private static final Instant SECOND = Instant.parse("2020-01-06T10:12:00Z");

  @TempDir Path folder;

  /** The version at a time, in a chain whose first two writes are dated 900 ms into the second. */
  private long versionAt(int millis, long through) throws IOException {
    return versionAt(millis, through, SECOND.plusSeconds(100), 900, 900);
  }

  private long versionAt(int millis, long through, Instant savedAt, int... dates)
      throws IOException {
    Files.write(folder.resolve(Backup.DATA), new byte[0]);
    Chain chain = new Chain(folder, Backup.ofHomes(Map.of()));
    chain.base().write(folder);
    Folders.create(Chain.changesIn(folder));
    try (BufferedWriter out = Gzip.writer(Files.newOutputStream(chain.file(0)))) {
      out.write(Chain.AFTER + "0\n");
      for (int version = 1; version <= dates.length; version++) {
        out.write(
            "H version "
                + version
                + " .\nH time \""
                + SECOND.plusMillis(dates[version - 1])
                + "\" .\nTX .\nTC .\n");
      }
      out.write(Chain.THROUGH + through + "\n");
    }
    new Head(through, savedAt.toEpochMilli(), 0, Files.size(chain.file(0)), 0, Map.of())
        .write(chain.headFile());
    try (SavedVersion saved = new SavedVersion(chain, through, SECOND.plusMillis(millis))) {
      return saved.manifest().version();
    }
  }

  @Test
  void aTimeWithinASecondIsRefusedOnlyIfItsWritesMayHaveRoundedTimes() throws IOException {
    assertEquals(0, versionAt(500, 10));
    assertEquals(0, versionAt(0, 200_000));
    assertEquals(200_000, versionAt(1000, 200_000));
    String refusal =
        assertThrows(HindsightException.class, () -> versionAt(500, 200_000)).getMessage();
    assertTrue(refusal.contains("--to 2020-01-06T10:12:00Z or 2020-01-06T10:12:01Z"), refusal);
  }

  @Test
  void aTimeThatAWrongClockHasSpoiledIsRefused() throws IOException {
    Instant later = SECOND.plusSeconds(9_000);
    List<Executable> spoiled =
        List.of(
            () -> versionAt(10_000, 3, later, 1_000, -3_600_000, 20_000),
            () -> versionAt(30_000, 3, later, 1_000, 3_600_000, 20_000),
            () -> versionAt(10_000, 3, later, 1_000, 3_600_000, 20_000),
            () -> versionAt(10_000, 2, SECOND.plusSeconds(20), 1_000, 3_600_000),
            () -> versionAt(10_000, 1, Instant.parse("2999-01-01T00:00:00Z"), 1_000));
    for (Executable restore : spoiled) {
      assertTrue(assertThrows(HindsightException.class, restore).getMessage().contains("clock"));
    }
    assertEquals(3, versionAt(30_000, 3, later, 1_000, -3_600_000, 20_000));
    assertEquals(0, versionAt(0, 3, later, 1_000, 3_600_000, 20_000));
    assertEquals(1, versionAt(10_000, 3, later, 1_000, 20_050, 20_000));
  }
}
