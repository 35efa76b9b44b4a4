package dev.hindsight.query.cache;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.query.Query;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a query's stores have written some regions. A write to any other store must not
 * count, or the results that it ends would tell the caller what was written. One thread at a time
 * hears of changes.
 */
final class VisibleWrites {
  private static final int CLOCK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 128, 1 << 20, 32 << 20);

  /** Answers for a query of all stores with one look at each region. */
  private final WriteClock anywhere = new WriteClock(CLOCK_BYTES);

  private final WriteClock byStore = WriteClock.byStore(CLOCK_BYTES / 2);

  /** By store, the version at which it was last added or dropped. */
  private final AtomicLongArray replaced = new AtomicLongArray(Store.MAX_STORES);

  private @Nullable Catalog heard;

  void changed(Change change, Catalog after) {
    Catalog before = heard;
    boolean rehomed = before == null || before.homes() != after.homes();
    if (before != null && change instanceof CommitRecord record) {
      for (WriteClock clock : List.of(anywhere, byStore)) {
        clock.touch(record, after.version());
        if (rehomed) {
          storesNamedBy(record)
              .forEach(store -> clock.touch(Dependence.HOMES, store, after.version()));
        }
      }
    } else if (before != null
        && change instanceof LayoutChange step
        && step.addedOrDropped(after.layout()) != 0) {
      Store.idsIn(step.addedOrDropped(after.layout()))
          .forEach(
              store -> {
                anywhere.touchAll(after.version());
                replaced.set(store, after.version());
              });
    } else if (rehomed) {
      jumped(after);
    }
    heard = after;
  }

  private static IntStream storesNamedBy(CommitRecord record) {
    return IntStream.concat(
            record.graphs().stream().mapToInt(CommitRecord.GraphHome::store),
            record.operations().stream().mapToInt(StoreOperation::store))
        .distinct();
  }

  void jumped(Catalog to) {
    heard = to;
    anywhere.touchAll(to.version());
    byStore.touchAll(to.version());
  }

  boolean untouchedSince(long version, long[] regions, Query query, Dependence dependence) {
    return untouchedSince(version, regions, query.stores(), query.catalog(), dependence);
  }

  boolean untouchedSince(
      long version, long[] regions, long stores, Catalog catalog, Dependence dependence) {
    if (stores == ReadSet.ALL_STORES) {
      return anywhere.untouchedSince(regions, version);
    }
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      if (replaced.get(Long.numberOfTrailingZeros(rest)) > version) {
        return false;
      }
    }

    long needed =
        dependence.listsCatalog() ? ReadSet.ALL_STORES : dependence.stores(catalog.summary());
    return byStore.untouchedIn(stores & needed, regions, version);
  }
}
