package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.log.LogOutline;

/**
 * Tells the stores that were added after a forced start had left some log behind. That log may have
 * given their ids to other stores, so its entries with those ids say nothing of them.
 */
public final class NewStores {
  private NewStores() {}

  /** Whether a store of the running history is such a one for a log. None is below level 3. */
  public static boolean isNewerThan(LogOutline log, Store store, Catalog present) {
    int firstShard =
        present.layout().shards().stream()
            .filter(shard -> shard.store() == store.id())
            .mapToInt(Shard::id)
            .min()
            .orElse(-1);
    return present.level() >= Release.THIRD_LEVEL
        && present.timeline().eras().stream()
            .filter(era -> era.isForced() && firstShard >= era.shards())
            .anyMatch(era -> log.lineage().ends().noneMatch(end -> end.era() == era.number()));
  }
}
