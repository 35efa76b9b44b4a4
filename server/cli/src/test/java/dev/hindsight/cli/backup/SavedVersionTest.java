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
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedVersionTest {
  private static final Instant SECOND = Instant.parse("2027-01-06T10:12:00Z");

  @TempDir Path folder;

  /** The version at a time, in a chain whose first two writes are dated 900 ms into the second. */
  private long versionAt(int millis, long through) throws IOException {
    Files.write(folder.resolve(Backup.DATA), new byte[0]);
    Chain chain = new Chain(folder, Backup.ofHomes(Map.of()));
    chain.base().write(folder);
    Folders.create(Chain.changesIn(folder));
    try (BufferedWriter out = Gzip.writer(Files.newOutputStream(chain.file(0)))) {
      out.write(Chain.AFTER + "0\n");
      for (int version = 1; version <= 2; version++) {
        out.write(
            "H version "
                + version
                + " .\nH time \""
                + SECOND.plusMillis(900)
                + "\" .\nTX .\nTC .\n");
      }
      out.write(Chain.THROUGH + through + "\n");
    }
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
    assertTrue(refusal.contains("--to 2027-01-06T10:12:00Z or 2027-01-06T10:12:01Z"), refusal);
  }
}
