package dev.hindsight.ledger.keeper;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.state.KeptLog;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the stores that a keeper's log has dropped, and that its next log still has. A drop is the
 * one change that is acknowledged without its store's own keepers, so others must speak for it.
 */
final class LostDrops {
  private LostDrops() {}

  /** Gives them with their ids in the old log, and none below level 3. It blocks. */
  static List<Store> in(LogFolder old, LogFolder next) throws IOException {
    LogOutline own = requireNonNull(old.outline());
    LogOutline other = requireNonNull(next.outline());
    if (IntStream.range(0, Store.MAX_STORES)
        .allMatch(id -> own.lostIn(other, id, false).isEmpty())) {
      return List.of();
    }
    Catalog present = lastCatalogOf(next);
    if (present.level() < Release.THIRD_LEVEL) {
      return List.of();
    }
    Layout lost = lastCatalogOf(old).layout();
    return lost.stores().stream()
        .filter(store -> present.layout().store(store.name()) != null)
        .filter(store -> drops(lost, store.name()) > drops(present.layout(), store.name()))
        .toList();
  }

  static Catalog lastCatalogOf(LogFolder log) throws IOException {
    KeptLog.Reader reader = new KeptLog.Reader(KeptLog.Observer.NONE);
    log.readAll(reader::add);
    reader.log().playOut(KeptLog.Observer.NONE);
    return reader.log().state().catalog();
  }

  /** How often a store has been dropped. Each drop ends one first shard that no split has made. */
  private static long drops(Layout layout, String store) {
    return layout.shards().stream()
        .filter(shard -> layout.store(shard.store()).name().equals(store))
        .filter(shard -> shard.parent() == Shard.NO_PARENT && shard.fromKey() == 0)
        .filter(shard -> shard.isDropped() && !shard.isSalvaged())
        .count();
  }
}
