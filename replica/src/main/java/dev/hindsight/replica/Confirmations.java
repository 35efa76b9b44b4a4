package dev.hindsight.replica;

import dev.hindsight.commit.protocol.Timers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait for their commit to be synced here. Where several writers share the shard,
 * they wait a little for the sync of the next batch that is staged, and so cost none of their own.
 * A lone writer never waits. Every method runs on the replica's {@link Serial}.
 */
final class Confirmations {
  private static final long LINGER_MILLIS = 25;

  /** For so long after two writes overlapped, more are expected. */
  private static final long SHARED_MILLIS = 1_000;

  private final ShardDisk disk;
  private final Timers timers;
  private final Serial serial;
  private @Nullable CompletableFuture<Void> next;
  private Runnable cancelTimer = () -> {};
  private long sharedUntilMillis = Long.MIN_VALUE;

  Confirmations(ShardDisk disk, Timers timers, Serial serial) {
    this.disk = disk;
    this.timers = timers;
    this.serial = serial;
  }

  /** Completes once all that has been applied is durable. */
  CompletableFuture<Void> synced() {
    if (next != null) {
      return next;
    }
    if (timers.nowMillis() >= sharedUntilMillis) {
      return disk.sync();
    }
    CompletableFuture<Void> lingering = new CompletableFuture<>();
    next = lingering;
    cancelTimer =
        timers.after(
            LINGER_MILLIS,
            () ->
                serial.execute(
                    () -> {
                      if (next == lingering) {
                        rideOn(disk.sync());
                      }
                    }));
    return lingering;
  }

  /**
   * A small batch is being staged.
   *
   * @param overlaps whether another is staged and not yet applied
   */
  void staging(CompletableFuture<Void> sync, boolean overlaps) {
    if (overlaps || next != null) {
      sharedUntilMillis = timers.nowMillis() + SHARED_MILLIS;
    }
    rideOn(sync);
  }

  private void rideOn(CompletableFuture<Void> sync) {
    CompletableFuture<Void> lingering = next;
    if (lingering != null) {
      next = null;
      cancelTimer.run();
      sync.whenComplete(
          (_, failure) -> {
            if (failure == null) {
              lingering.complete(null);
            } else {
              lingering.completeExceptionally(failure);
            }
          });
    }
  }
}
