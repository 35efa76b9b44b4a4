package dev.hindsight.operators;

import dev.hindsight.algebra.VariableLimit;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a {@link ShardView.Block}, unpacked, and their order by value. Ids are in the
 * order of their terms' bytes, which is not that of numbers. For any thread.
 */
final class ObjectIndex {
  static final int BYTES_PER_OBJECT = 3 * Integer.BYTES;

  /** While they are ranked and sorted. */
  private static final int SORTING_BYTES_PER_OBJECT = 32;

  /**
   * The places of the objects, from the least on.
   *
   * @param searchable whether those within a {@link VariableLimit} lie at one end
   */
  record Order(int[] places, boolean searchable) {}

  final int[] objects;
  final int[] counts;
  final long triples;
  private volatile @Nullable Order order;
  private volatile boolean ranked;

  ObjectIndex(ShardView.Block block) {
    int[] ids = new int[block.mostObjects()];
    int[] lengths = new int[ids.length];
    int size = block.read(ids, lengths);
    objects = Arrays.copyOf(ids, size);
    counts = Arrays.copyOf(lengths, size);
    triples = Arrays.stream(counts).asLongStream().sum();
  }

  /** Null if they are of mixed kinds, or the run has no memory to spare for sorting them. */
  @Nullable Order order(ShardRun run) {
    if (!ranked) {
      try (MemoryAccount.Holding memory = MemoryAccount.PROCESS.open()) {
        if (memory.tryResize((long) SORTING_BYTES_PER_OBJECT * objects.length)) {
          order = Fiber.offload(8L * objects.length, () -> sorted(run));
          ranked = true;
        }
      }
    }
    return order;
  }

  private @Nullable Order sorted(ShardRun run) {
    int[] ranks = TermOrder.quickRanks(run.terms(), objects);
    if (ranks == null) {
      return null;
    }
    long[] keys = new long[ranks.length];
    Arrays.setAll(keys, place -> (long) ranks[place] << Integer.SIZE | place);
    Arrays.sort(keys);
    return new Order(
        Arrays.stream(keys).mapToInt(key -> (int) key).toArray(),
        TermOrder.compareAlike(run.terms(), objects));
  }
}
