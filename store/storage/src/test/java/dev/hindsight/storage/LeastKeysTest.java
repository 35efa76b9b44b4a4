package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.storage.DegreeList.TermDegree;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeastKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100, 101, 5_000})
  void keepsTheLeast(int count) {
    long[] keys = new Random(Long.getLong("seed", 1)).longs(count, -1_000, 1_000).toArray();
    LeastKeys least = new LeastKeys(100);
    Arrays.stream(keys).forEach(key -> least.offer(key, 7 * key, key));

    assertEquals(
        Arrays.stream(keys).sorted().limit(100).boxed().toList(),
        least.terms().stream().map(TermDegree::degree).sorted().toList());
  }
}
