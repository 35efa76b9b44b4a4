package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.core.Clock;
import dev.hindsight.core.ScaledTime;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Keeps loads from taking the last room of a disk that a split or a move is about to relieve. */
final class LoadThrottle {
  static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Long enough for the files of a split shard to go. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(75);

  /** What a load may send after such a wait, before it waits again. */
  private static final long BYTES_PER_WAIT = 64 << 20;

  private final KnownCatalog catalogs;
  private final Clock timers;
  private String hold = "";
  private long seenMillis;

  LoadThrottle(KnownCatalog catalogs, Clock timers) {
    this.catalogs = catalogs;
    this.timers = timers;
  }

  /**
   * The waits of one load. One split or move can follow another for a long time, so a small load
   * waits only for the first, and a large one creeps on. Thread-safe.
   */
  final class Waits {
    private boolean waiting;
    private long sinceNanos;
    private long allowedBytes;

    /** Whether a file must wait. If not, it counts as sent. */
    synchronized boolean holds(Shard shard, long bytes) {
      if (allowedBytes <= 0 && isHeld(shard)) {
        sinceNanos = waiting ? sinceNanos : ScaledTime.nanos();
        waiting = true;
        if (ScaledTime.nanos() - sinceNanos < LONGEST_WAIT.toNanos()) {
          return true;
        }
        allowedBytes = BYTES_PER_WAIT;
        waiting = false;
      }
      allowedBytes -= bytes;
      return false;
    }
  }

  /** Whether loads are held for one of a shard's nodes. */
  private boolean isHeld(Shard shard) {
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
