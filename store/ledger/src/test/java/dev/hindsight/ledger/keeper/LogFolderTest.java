package dev.hindsight.ledger.keeper;

import static dev.hindsight.ledger.keeper.SampleLogs.entries;
import static dev.hindsight.ledger.keeper.SampleLogs.records;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.protocol.LogPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogFolderTest {
  private static final List<byte[]> IMAGE =
      SampleLogs.image(Ancestry.FIRST, List.of(entries(1, 1, 10, 1)));

  @TempDir Path folder;

  private static void append(Path path, List<byte[]> records) throws IOException {
    try (LogFolder log = new LogFolder(path)) {
      log.append(records);
    }
  }

  private static void assertHolds(List<Entry> afterImage, Path path) throws IOException {
    List<byte[]> found = new ArrayList<>();
    try (LogFolder log = new LogFolder(path)) {
      long cursor = 0;
      do {
        LogPage page = log.read(0, cursor);
        found.addAll(page.records());
        cursor = page.next();
      } while (cursor != 0);
      assertEquals(afterImage.getLast().position(), log.outline().last());
    }
    assertArrayEquals(
        Stream.concat(IMAGE.stream(), records(afterImage).stream()).toArray(), found.toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 11, 21, 31})
  void damageToAnyFileLeavesAllBeforeItAndNothingAfterAndTheLogGoesOn(int file) throws IOException {
    Random random = new Random(Long.getLong("seed", 0) + file);
    for (int round = 0; round < 10; round++) {
      Path path = folder.resolve("round-" + round);
      append(path, IMAGE);
      for (long first = 11; first <= 31; first += 10) {
        append(path, records(entries(1, first, first + 9, 1)));
      }
      SampleLogs.damage(path.resolve(Integer.toString(file)), random);

      try (LogFolder log = new LogFolder(path)) {
        assertEquals(file == 0, log.outline() == null);
        if (file == 0) {
          log.append(IMAGE);
        }
        long next = log.outline().last().index() + 1;
        assertTrue(file == 0 || (next >= file && next < file + 10));
        log.append(records(entries(1, next, 50, 1)));
      }
      assertHolds(entries(1, 11, 50, 1), path);
    }
  }

  @Test
  void aLaterFileOverrulesWhatAFailedSyncLeftInTheOneBefore() throws IOException {
    Path failed = folder.resolve("failed");
    Path retried = folder.resolve("retried");
    append(failed, IMAGE);
    append(failed, records(entries(1, 11, 20, 1)));
    append(retried, IMAGE);
    append(retried, records(entries(1, 11, 15, 1)));
    append(retried, records(entries(2, 16, 17, 1)));
    Files.copy(retried.resolve("16"), failed.resolve("16"));

    assertHolds(
        Stream.concat(entries(1, 11, 15, 1).stream(), entries(2, 16, 17, 1).stream()).toList(),
        failed);
  }

  @Test
  void aShorterCopyCatchesUpOverManyPages() throws IOException {
    List<Entry> many = entries(1, 11, LogPage.FULL_BYTES / 80, 1);
    try (LogFolder longer = new LogFolder(folder.resolve("longer"));
        LogFolder shorter = new LogFolder(folder.resolve("shorter"))) {
      longer.append(IMAGE);
      longer.append(records(many));
      shorter.append(IMAGE);
      shorter.append(records(many.subList(0, 7)));
      shorter.catchUpWith(longer);
    }

    assertHolds(many, folder.resolve("shorter"));
  }
}
