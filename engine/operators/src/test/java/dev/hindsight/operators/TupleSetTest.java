package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TupleSetTest {
  private static final int STEPS = 400;
  private static final int ROWS = 300;

  /** The ids are dense, rising, falling or scattered by turns, so windows open, move and close. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void singleValuesAreNumberedAsTheyFirstCome(int seed) {
    Random random = new Random(seed);
    TupleSet set = seed % 5 == 0 ? new TupleSet(1) : TupleSet.roomy(1);
    Map<Integer, Integer> expected = new HashMap<>();
    int base = new int[] {0, 1_000_000, Integer.MAX_VALUE - 50_000, Integer.MIN_VALUE}[seed % 4];
    int kind = seed % 3;
    for (int step = 0; step < STEPS; step++) {
      kind = random.nextInt(100) == 0 ? random.nextInt(4) : kind;
      int[][] rows = new int[1][ROWS];
      for (int row = 0; row < ROWS; row++) {
        int at = step * ROWS + row;
        rows[0][row] =
            switch (random.nextInt(100) == 0 ? 3 : kind) {
              case 0 -> base + random.nextInt(40_000);
              case 1 -> base + at;
              case 2 -> base - at;
              default -> random.nextInt();
            };
        assertEquals(expected.getOrDefault(rows[0][row], -1), set.find(rows, row));
      }
      int[] numbers = new int[ROWS];
      set.expect(ROWS).addAll(rows, 0, ROWS, numbers);
      for (int row = 0; row < ROWS; row++) {
        expected.putIfAbsent(rows[0][row], expected.size());
        assertEquals(expected.get(rows[0][row]), numbers[row]);
        assertEquals(rows[0][row], set.column(0)[numbers[row]]);
      }
    }
    assertEquals(expected.size(), set.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10, 40, 1000})
  void wideRowsAreNewOnlyOnce(int values) {
    Random random = new Random(values);
    TupleSet set = new TupleSet(3);
    Set<List<Integer>> seen = new HashSet<>();
    for (int step = 0; step < 60; step++) {
      int size = random.nextInt(1 << random.nextInt(13));
      int[][] rows = new int[3][];
      Arrays.setAll(rows, _ -> random.ints(size, -1, values).toArray());
      int[] fresh = new int[size];
      int count = set.addNew(rows, fresh);
      assertArrayEquals(
          IntStream.range(0, size)
              .filter(row -> seen.add(List.of(rows[0][row], rows[1][row], rows[2][row])))
              .toArray(),
          Arrays.copyOf(fresh, count));
    }
    assertEquals(seen.size(), set.size());
  }

  @Test
  void onlyASetThatBooksItsWindowMayHaveASparseOne() {
    int count = 16_000;
    int[][] rows = {new Random(1).ints(count, 1, 200_000).toArray()};
    TupleSet plain = new TupleSet(1);
    TupleSet roomy = TupleSet.roomy(1);
    plain.addAll(rows, 0, count, new int[count]);
    roomy.addAll(rows, 0, count, new int[count]);
    assertEquals(plain.size(), plain.hashed());
    assertTrue(roomy.hashed() < count / 8);
    assertTrue(roomy.bytes(0) > Integer.BYTES * 200_000);
  }
}
