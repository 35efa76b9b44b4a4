package dev.hindsight.query.run;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;

/**
 * Asks the holders of a part's tables. They are hedged early and given up soon, since a {@link
 * PartCall} can turn to the shards.
 */
record HolderPolicy(QueryRun run, PartHolders nodes) implements CallPolicy {
  /**
   * A holder is hedged once it takes twice its usual time, but never before it would end a page.
   */
  private static final long LEAST_HEDGE_NANOS = 6_000_000;

  /** Placement leaves holders far more room than this. */
  private static final double HEDGE_SHARE = 0.15;

  private static final int MOST_LIGHT_BYTES = 4096;
  private static final int MOST_LIGHT_ENTRIES = 10_000;
  private static final int MOST_HOLDERS_TRIED = 3;
  private static final int MOST_TRIED_BEFORE_A_MIRROR = 2;

  /** No holder of a part will give the next page. */
  static final class Unserved extends RuntimeException {
    Unserved() {
      super(null, null, false, false);
    }
  }

  @Override
  public int next(long tried, long now) {
    int most = nodes.hasMirror(now) ? MOST_TRIED_BEFORE_A_MIRROR : MOST_HOLDERS_TRIED;
    return Long.bitCount(tried) < most ? nodes.best(tried, now) : -1;
  }

  @Override
  public double hedgeShare() {
    return HEDGE_SHARE;
  }

  @Override
  public long patienceNanos(ShardCall call) {
    if (call.hasAnswered() || !isLight(call)) {
      return HEDGE_NANOS;
    }
    return Math.clamp(2 * (long) call.lastAsked().typical.nanos(), LEAST_HEDGE_NANOS, HEDGE_NANOS);
  }

  /** A heavy fragment is late by its own work, which a hedge would only repeat. */
  private boolean isLight(ShardCall call) {
    return call.requestBytes() <= MOST_LIGHT_BYTES && run.entriesRead() <= MOST_LIGHT_ENTRIES;
  }

  @Override
  public long mayWaitNanos(ShardCall call, long now) {
    return Long.MAX_VALUE;
  }

  @Override
  public void cannotHedge(ShardCall call, long now) {
    if (!call.hasAnswered() && nodes.hasMirror(now) && areSeveralSilent(call, now)) {
      nodes.suspectStore(now);
      throw new Unserved();
    }
    if (call.isUnheard(now) || (!call.hasAnswered() && !nodes.hasAnyToAsk(now))) {
      throw new Unserved();
    }
  }

  private static boolean areSeveralSilent(ShardCall call, long now) {
    return call.awaited().count() > 1
        && call.awaited().allMatch(node -> node.silenceNanos(now) >= LEAST_HEDGE_NANOS);
  }

  @Override
  public void answered(ShardCall call) {
    if (!call.hasAnswered()) {
      run.federation().selector().partAnswers.increment();
    }
  }

  @Override
  public void failed(ShardCall call, HindsightException failure) {
    // Other holders would do no better. Shards keep older versions, and each has fewer rows.
    if (failure.code() == ErrorCode.VERSION_GONE
        || failure.code() == ErrorCode.MEMORY_LIMIT
        || call.restarts() >= MOST_RESTARTS) {
      throw new Unserved();
    }
    if (!CallPolicy.isAboutTheNode(failure)) {
      throw failure;
    }
  }

  /** What a node says of one part's tables says nothing of its shards, or of other parts. */
  @Override
  public boolean isWellDespite(HindsightException failure, int node) {
    if (!CallPolicy.isAboutTheNode(failure)) {
      return true;
    }
    if (failure.code() != ErrorCode.VERSION_GONE && failure.code() != ErrorCode.OVERLOADED) {
      nodes.lacksTables(node, Time.nanos());
    }
    return failure.code() != ErrorCode.NODE_UNREACHABLE;
  }

  @Override
  public void failOver(ShardCall call, long now) {
    if (!nodes.hasAnyToAsk(now) || !call.askAnother(now)) {
      throw new Unserved();
    }
  }
}
