package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InterleavingTest {
  private static final class Source {
    final int[] items;
    int at = -1;

    Source(int[] items) {
      this.items = items;
    }
  }

  @Test
  void anyNumberOfSourcesComeOutInOrder() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<Source> sources = new ArrayList<>();
      List<Integer> expected = new ArrayList<>();
      for (int count = random.nextInt(20); count > 0; count--) {
        int least = random.nextInt(300);
        int[] items =
            random
                .ints(random.nextInt(30), least, least + 1 + random.nextInt(200))
                .sorted()
                .toArray();
        sources.add(new Source(items));
        for (int item : items) {
          expected.add(item);
        }
      }
      Interleaving<Source> all =
          new Interleaving<>(
              sources,
              Comparator.comparingInt(source -> source.items[source.at]),
              source -> ++source.at < source.items.length);
      List<Integer> actual = new ArrayList<>();
      for (Source source = all.next(); source != null; source = all.next()) {
        actual.add(source.items[source.at]);
      }
      assertEquals(expected.stream().sorted().toList(), actual);
    }
  }
}
