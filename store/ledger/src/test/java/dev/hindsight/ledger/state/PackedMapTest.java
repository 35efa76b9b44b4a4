package dev.hindsight.ledger.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

class PackedMapTest {
  private static final PackedMap.Packing<Long> LONG =
      new PackedMap.Packing<>(1, (value, to, at) -> to[at] = value, (from, at) -> from[at]);

  @Test
  void behavesAsALinkedMapWhileItGrowsAndShrinks() {
    Random random = new Random(Long.getLong("seed", 1));
    PackedMap<Long, Long> packed = new PackedMap<>(LONG, LONG);
    SequencedMap<Long, Long> plain = new LinkedHashMap<>();
    for (int step = 1; step <= 400_000; step++) {
      long key = random.nextInt(20_000);
      int choice = random.nextInt(10) + (step / 50_000 % 2 == 0 ? 0 : 4);
      if (choice < 7) {
        long value = random.nextLong();
        packed.put(key, value);
        plain.put(key, value);
      } else if (choice < 9) {
        packed.remove(key);
        plain.remove(key);
      } else if (!plain.isEmpty()) {
        assertEquals(plain.pollFirstEntry().getValue(), packed.removeOldest());
      }
      assertEquals(plain.get(key + 1), packed.get(key + 1));
      assertEquals(plain.size(), packed.size());
      if (step % 9_000 == 0) {
        packed.rewrite(value -> value % 5 == 0 ? null : value + 1);
        plain.values().removeIf(value -> value % 5 == 0);
        plain.replaceAll((_, value) -> value + 1);
        List<Map.Entry<Long, Long>> entries = new ArrayList<>();
        packed.forEach((each, value) -> entries.add(Map.entry(each, value)));
        assertEquals(List.copyOf(plain.entrySet()), entries);
      }
    }
  }
}
