package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdBitmapTest {
  @Test
  void eachSetReplacesTheLastAndIdsThatShareABitAreToldApart() {
    Random random = new Random(Long.getLong("seed", 1));
    IdBitmap bitmap = IdBitmap.roomy();
    int[] before = {};
    for (int round = 0; round < 2000; round++) {
      bitmap = round % 10 > 0 ? bitmap : round % 20 == 0 ? IdBitmap.roomy() : IdBitmap.tight();
      int least = 1 + random.nextInt(1 << 30);
      int[] ids =
          random
              .ints(
                  random.nextInt(1 << random.nextInt(9)), least, least + (1 << random.nextInt(30)))
              .distinct()
              .toArray();
      System.arraycopy(ids, 0, bitmap.clear(ids.length), 0, ids.length);
      bitmap.fill(ids.length);

      Set<Integer> set = IntStream.of(ids).boxed().collect(Collectors.toSet());
      int[] values =
          IntStream.concat(IntStream.of(ids), IntStream.of(before))
              .flatMap(
                  id ->
                      IntStream.of(
                          id, -id, id + (1 << random.nextInt(28)), id - (1 << random.nextInt(28))))
              .toArray();
      int[] indexes = new int[values.length];
      assertArrayEquals(
          IntStream.range(0, values.length).filter(i -> set.contains(values[i])).toArray(),
          Arrays.copyOf(indexes, bitmap.select(values, 0, values.length, indexes, 0)));
      before = ids;
    }
  }
}
