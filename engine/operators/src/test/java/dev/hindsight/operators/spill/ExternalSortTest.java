package dev.hindsight.operators.spill;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hindsight.core.MemoryAccount;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSortTest {
  private static final byte[] EDGE_BYTES = {0, 0, 0, 1, 127, -128, -1};

  /** Keys are often equal, or the start of each other, or differ only in zeros at their end. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1000, 100_000, 1 << 30})
  void agreesWithAStableSortInMemory(long chunkBytes, @TempDir Path folder) {
    Random random = new Random(chunkBytes);
    List<byte[][]> records = new ArrayList<>();
    for (int i = chunkBytes == 0 ? 200 : 20_000; i > 0; i--) {
      byte[][] record = new byte[1 + random.nextInt(3)][];
      for (int field = 0; field < record.length; field++) {
        record[field] = new byte[random.nextInt(i % 100 == 0 ? 40_000 : 20)];
        for (int at = random.nextInt(20); at < Math.min(30, record[field].length); at++) {
          record[field][at] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
        }
      }
      records.add(record);
    }

    try (ExternalSort sort =
        new ExternalSort(folder, chunkBytes, MemoryAccount.PROCESS, () -> {})) {
      records.forEach(sort::add);
      records.sort((left, right) -> Arrays.compareUnsigned(left[0], right[0]));
      for (byte[][] expected : records) {
        assertArrayEquals(expected, sort.next());
      }
      assertNull(sort.next());
    }
  }

  /** Reading its 1,000 chunks side by side would take 64 MB. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 16})
  void mergesMoreChunksThanItHasRoomToReadAtOnce(int mebibytes, @TempDir Path folder) {
    MemoryAccount account = new MemoryAccount(mebibytes << 20);
    try (ExternalSort sort = new ExternalSort(folder, 250, account, () -> {})) {
      for (int i = 0; i < 10_000; i++) {
        sort.add(new byte[] {(byte) (i % 100)}, new byte[] {(byte) (i / 100)});
      }
      for (int i = 0; i < 10_000; i++) {
        assertArrayEquals(new byte[][] {{(byte) (i / 100)}, {(byte) (i % 100)}}, sort.next());
      }
      assertNull(sort.next());
    }
    assertEquals(0, account.heldBytes());
  }
}
