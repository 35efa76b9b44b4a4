package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.writer.protocol.Timers;
import java.util.concurrent.TimeUnit;

/** Keeps loads from taking the last room of a disk that a split or a move is about to relieve. */
final class LoadBrake {
  static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final KnownCatalog catalogs;
  private final Timers timers;
  private String hold = "";
  private long seenMillis;

  LoadBrake(KnownCatalog catalogs, Timers timers) {
    this.catalogs = catalogs;
    this.timers = timers;
  }

  /** Whether loads are held for one of a shard's nodes. */
  boolean holds(Shard shard) {
    catalogs.refreshLayout();
    Catalog catalog = catalogs.latest();
    ShardingSettings settings = new ShardingSettings(catalog);
    return !settings.hold().isEmpty()
        && isInForce(settings.hold())
        && catalog.layout().heirsOf(shard).stream()
            .flatMap(heir -> heir.nodes().stream())
            .anyMatch(settings.heldNodes()::contains);
  }

  private synchronized boolean isInForce(String present) {
    if (!present.equals(hold)) {
      hold = present;
      seenMillis = timers.nowMillis();
    }
    return timers.nowMillis() - seenMillis < ShardingSettings.HOLD_TERM.toMillis();
  }
}
