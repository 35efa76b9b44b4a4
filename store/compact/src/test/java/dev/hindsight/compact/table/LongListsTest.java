package dev.hindsight.compact.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reads and searches lists with every width of gap, the greatest gaps among them. */
class LongListsTest {
  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void everyWidthIsReadAndSearched() {
    try (Allocator allocator = new Allocator()) {
      for (int gapWidth = 0; gapWidth <= 20; gapWidth++) {
        for (int memberWidth : new int[] {0, 1, 3, 11, 28}) {
          check(allocator, gapWidth, memberWidth, true);
          check(allocator, gapWidth, memberWidth, false);
        }
      }
    }
  }

  private void check(Allocator allocator, int gapWidth, int memberWidth, boolean greatest) {
    int[] codes = new int[LongLists.LEAST_ROWS + random.nextInt(150)];
    for (int row = 0, code = 2; row < codes.length; row++) {
      codes[row] = code;
      code += greatest ? 1 << gapWidth : 1 + random.nextInt(1 << gapWidth);
    }
    int[] members = random.ints(codes.length, 0, 1 << memberWidth).toArray();
    int codeWidth = Memory.widthOf(codes[codes.length - 1]);
    int start = random.nextInt(8);
    BitBuffer bits = new BitBuffer();
    bits.padTo(start);
    new LongLists(0, codeWidth, memberWidth).write(codes, members, 0, codes.length, bits);
    LongLists lists =
        new LongLists(bits.finish(new Encoder(), allocator).address(), codeWidth, memberWidth);

    for (int row = 0; row < codes.length; row++) {
      for (int code = codes[row] - 1; code <= codes[row] + 1; code++) {
        int place = Arrays.binarySearch(codes, code);
        assertEquals(place < 0 ? -1 : members[place], lists.find(start, code));
      }
      int end = row + random.nextInt(codes.length - row + 1);
      int[] read = new int[end - row];
      int[] readMembers = new int[end - row];
      lists.read(start, row, 0, read, readMembers, 0, read.length);
      assertArrayEquals(Arrays.copyOfRange(codes, row, end), read);
      assertArrayEquals(Arrays.copyOfRange(members, row, end), readMembers);
    }
  }
}
