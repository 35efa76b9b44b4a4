package dev.hindsight.ledger.leader;

import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.keeper.AppendResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one replica node's log. {@link LogReplicator} keeps it up to date. */
final class KeeperProgress {
  final String node;

  /** The stores for which it keeps the log, or null if it should have none. */
  @Nullable List<Store> duty;

  /** The live shards that it votes for. */
  int[] voted = {};

  /** Null until it has answered, and after a failure. */
  @Nullable AppendResponse response;

  /** How far its word counts. */
  long reached;

  /** Whether it counts, and serves all that it votes for. */
  boolean sound;

  /** The index for which someone is waiting. {@link QuorumSelector} sets it. */
  long wanted;

  /**
   * The index whose mark a write to one of its own stores awaits. That is the write's last wait.
   */
  long marked;

  /** The last entry with commands when it was last called, and that time. */
  long sentDue;

  long sentMicros = Long.MIN_VALUE / 2;

  /** A moving average of its answers' times. */
  long usualMicros;

  long freshLife;
  long freshIndex;
  long restsUntilMicros = Long.MIN_VALUE;
  long heartbeatMicros = Long.MIN_VALUE;
  boolean busy;

  KeeperProgress(String node) {
    this.node = node;
  }
}
