package dev.hindsight.replica;

import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a shard's log is synced, so that patient writes share a sync. Every method runs on
 * the replica's {@link Serial}.
 */
final class SharedSyncs {
  private static final long NEVER = Long.MAX_VALUE;

  /** The commits of one Raft entry come from their gateways within about this time. */
  private static final long GATHERING_MILLIS = 3;

  /** Shorter than the time between entries, so that it does not add to each one's wait. */
  private static final long BEAT_MILLIS = ReplicaRequest.PATIENCE_MILLIS - 2;

  private final ShardDisk disk;
  private final Timers timers;
  private final Serial serial;
  private Runnable cancelTimer = () -> {};
  private long dueMillis = NEVER;
  private long lastMillis = Long.MIN_VALUE;

  SharedSyncs(ShardDisk disk, Timers timers, Serial serial) {
    this.disk = disk;
    this.timers = timers;
    this.serial = serial;
  }

  CompletableFuture<Void> now() {
    cancelTimer.run();
    dueMillis = NEVER;
    lastMillis = timers.nowMillis();
    return disk.sync();
  }

  /** A patient batch is synced at once on a quiet shard, and at a steady beat on a busy one. */
  void forBatch(boolean patient) {
    by(patient ? lastMillis + ReplicaRequest.PATIENCE_MILLIS : Long.MIN_VALUE);
  }

  /**
   * A patient commit waits a moment for the others of its Raft entry, and on a busy shard for the
   * beat.
   */
  void forCommit(boolean patient) {
    by(
        patient
            ? Math.max(timers.nowMillis() + GATHERING_MILLIS, lastMillis + BEAT_MILLIS)
            : Long.MIN_VALUE);
  }

  private void by(long millis) {
    long nowMillis = timers.nowMillis();
    if (millis <= nowMillis) {
      now();
    } else if (millis < dueMillis) {
      cancelTimer.run();
      dueMillis = millis;
      cancelTimer =
          timers.after(
              millis - nowMillis,
              () ->
                  serial.execute(
                      () -> {
                        if (dueMillis == millis) {
                          now();
                        }
                      }));
    }
  }
}
