package dev.hindsight.replica;

import dev.hindsight.catalog.Digests;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts a shard's quads by predicate. */
final class PredicateCounts {
  private static final int BATCH = 4096;

  private PredicateCounts() {}

  /** One number for each name or {@linkplain Digests digest}. It closes the view. */
  static byte[] of(ShardView view, List<Term> predicates) {
    try (view) {
      Map<Long, Long> byHash =
          predicates.stream().anyMatch(Digests::isDigest) ? byHash(view) : Map.of();
      Encoder counts = new Encoder();
      ShardView.Cursor cursor = view.cursor();
      for (Term predicate : predicates) {
        long count =
            Digests.isDigest(predicate) ? byHash.getOrDefault(Digests.hashOf(predicate), 0L) : 0;
        int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
        if (id != ShardView.ANY) {
          cursor.seekQuads(ShardView.ANY, id, ShardView.ANY, null);
          count += cursor.skipAll();
        }
        counts.number(count);
      }
      return counts.toBytes();
    }
  }

  /** No index leads from a digest to its name, so this reads every quad's predicate. */
  private static Map<Long, Long> byHash(ShardView view) {
    Map<Long, Long> counts = new HashMap<>();
    Slice name = new Slice();
    int[] ids = new int[BATCH];
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
    for (int size = BATCH; size == BATCH; ) {
      size = cursor.next(null, ids, null, null, 0, BATCH);
      for (int start = 0, end = 1; end <= size; end++) {
        if (end == size || ids[end] != ids[start]) {
          view.read(ids[start], name);
          counts.merge(name.hash(), (long) end - start, Long::sum);
          start = end;
        }
      }
    }
    return counts;
  }
}
