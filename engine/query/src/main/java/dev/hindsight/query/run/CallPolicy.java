package dev.hindsight.query.run;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** Whom one {@link ShardCall} asks, how soon it asks a further node, and when it gives up. */
sealed interface CallPolicy permits ReplicaPolicy, HolderPolicy {
  /** The usual wait for a reply before a further node is asked. */
  long HEDGE_NANOS = 20_000_000;

  /** A fault in the fragment itself would stop every node at the same row. */
  int MOST_RESTARTS = 8;

  /** Those that may be asked. Their indexes stay the same if more join them. */
  Holders nodes();

  /** The index of the next node to ask, besides those in a mask, or -1. */
  int next(long tried, long now);

  /** The share of such calls that may ask a further node in vain. */
  double hedgeShare();

  /** For how long a light query waits before it asks a further node. */
  long patienceNanos(ShardCall call);

  /** What to tell a query that is refused leave to ask the store. */
  default HindsightException explain(ShardCall call, HindsightException refusal) {
    return refusal;
  }

  /** For how long the call may go on waiting before it asks again. It throws to end the call. */
  long mayWaitNanos(ShardCall call, long now);

  /** Hears that a reply is late, and no further node may be asked. It throws to end the call. */
  default void cannotHedge(ShardCall call, long now) {}

  /** Hears of a page before the call takes it. */
  void answered(ShardCall call);

  /** Hears of a node's failure. It throws if no other would do better. */
  void failed(ShardCall call, HindsightException failure);

  /** Whether a node that has failed a request may still be asked for others. */
  boolean isWellDespite(HindsightException failure, int node);

  /** Has the call ask again, now that all its requests have failed, or throws. */
  void failOver(ShardCall call, long now);

  /** Whether another node might do better. */
  static boolean isAboutTheNode(HindsightException failure) {
    return failure.code() == ErrorCode.OVERLOADED
        || (failure.code().httpStatus() >= 500 && failure.code() != ErrorCode.DEADLINE);
  }
}
