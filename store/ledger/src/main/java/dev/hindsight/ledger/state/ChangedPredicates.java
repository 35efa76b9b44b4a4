package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import java.util.Arrays;

/**
 * The last version that changed each predicate of each store. It judges a read that is older than
 * the window of {@link RecentWrites} by the stores that the reader can see, and by no others.
 */
final class ChangedPredicates {
  private static final int BUCKETS = 512;

  private final long[] versions = new long[Store.MAX_STORES * BUCKETS];

  /** All count as changed at this version. */
  ChangedPredicates(long since) {
    Arrays.fill(versions, since);
  }

  void add(long version, CommitRecord record) {
    for (CommitRecord.Effect effect : record.effects()) {
      versions[place(effect.store(), Digests.hashOf(effect.predicate()))] = version;
    }
    Store.idsIn(record.wholeStores())
        .forEach(store -> Arrays.fill(versions, store * BUCKETS, (store + 1) * BUCKETS, version));
  }

  /** Whether a store that the reader can see may have changed in a predicate that it read. */
  boolean mayHaveChanged(ReadSet reads) {
    return reads.entries().stream()
        .filter(entry -> !entry.equals(ReadSet.GRAPH_NAMES))
        .anyMatch(entry -> mayHaveChanged(entry.predicate(), reads));
  }

  private boolean mayHaveChanged(long predicate, ReadSet reads) {
    return predicate == Region.ANY
        || Store.idsIn(reads.visible())
            .anyMatch(store -> versions[place(store, predicate)] > reads.version());
  }

  private static int place(int store, long predicate) {
    return store * BUCKETS + ((int) predicate & (BUCKETS - 1));
  }

  void encode(Encoder out) {
    Arrays.stream(versions).forEach(out::number);
  }

  static ChangedPredicates decode(Decoder in) {
    ChangedPredicates changed = new ChangedPredicates(0);
    Arrays.setAll(changed.versions, _ -> in.number());
    return changed;
  }
}
