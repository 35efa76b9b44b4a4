package dev.hindsight.wire;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Fiber} as its loop's {@link RunQueue} sees it: whose it is, what it has used, and when
 * its next step is due. Only that loop's thread may use it.
 */
abstract class ScheduledFiber extends Continuation {

  /**
   * Past this, a fiber is charged only the time that its thread had a core. That is dearer to read
   * than the clock, which on a crowded machine would make modest work look long.
   */
  static final long METERED_NANOS = 5_000_000;

  /**
   * A request that has used more, here and on other nodes, is mostly computation. Long fibers do
   * not rest for it, or queries that are a little lighter than they are would keep them off idle
   * cores.
   */
  static final long REQUEST_NANOS = 2_000_000;

  /** Until it is in a loop's hands, a fiber has this share. */
  static final ClientShare UNPLACED = new ClientShare(new CpuAccount());

  final EventExecutor loop;
  final long bornNanos = Time.nanos();
  ClientShare share = UNPLACED;
  long usedNanos;
  long elsewhereNanos;

  /**
   * Of the {@link RunQueue}: since when it is ready, its place in line, its part of the backlog.
   */
  long readyNanos;

  long lineNanos;
  long expectedNanos;
  boolean isReady;
  @Nullable LoopBacklog backlog;

  /** Whether it counts in that backlog without being ready, and since when. */
  boolean isAway;

  long leftAtNanos;

  /** For how long it has stood in that queue, and how many of its share had ended before. */
  long queuedNanos;

  long endedBefore;
  long slowEndedBefore;

  Pace pace = Pace.NONE;
  private @Nullable Lateness lateIn;
  private @Nullable LateWork lateFor;

  /** Whether it runs a {@link Computation}, or waits for its guest to. */
  boolean isComputing;

  /** Whether it works for a request of another fiber that is past {@link #REQUEST_NANOS}. */
  boolean servesComputation;

  boolean isLong;
  boolean isHastened;
  boolean isPrompt;
  boolean isBorrowed;
  boolean isComingBack;
  boolean isGivingWay;
  boolean isSliceOver;
  private boolean hasWaited;
  long wokenNanos;

  /** For how long it held the loop before it reached the last level, and the slow one. */
  private long heldNanos;

  private long heldWhileLightNanos;

  ScheduledFiber(ContinuationScope scope, EventExecutor loop, Runnable body) {
    super(scope, body);
    this.loop = loop;
  }

  /** Unwinds it on the caller's thread. Its loop must have ended. */
  abstract void cancel();

  /** Keeps the counts of late fibers that ration its client. */
  private void countIfLate(RunQueue queue, long now) {
    boolean slow = earnedLevel() >= RunQueue.SLOW;
    // An overdue fiber takes no step until those before it have ended, so they speak for it.
    boolean hasQueued =
        Math.max(queuedNanos, slow ? share.overdueWaitNanos(now) : 0)
            > LoopBacklog.TELLING_WAIT_NANOS;
    // One whose work is done elsewhere queues there, where this loop cannot see it.
    boolean late =
        (hasQueued || (slow && elsewhereNanos > 0))
            && !isDone()
            && pace.isLate(usedNanos + elsewhereNanos, now);
    Lateness ration = null;
    if (late && hasQueued) {
      boolean needsAllTheLoop = !slow || (pace.isAtRisk(now) && queue.isShortOfCore(now));
      ration = needsAllTheLoop ? share.rationOfAll : share.rationOfSlow;
    }
    countIn(ration, late && slow ? share.account.lateWork : null, now);
  }

  private void countIn(@Nullable Lateness ration, @Nullable LateWork work, long now) {
    if (lateIn != null && lateIn != ration) {
      lateIn.caughtUp();
    }
    if (ration != null) {
      ration.stepped(ration == lateIn, now);
    }
    lateIn = ration;
    if (lateFor != null && lateFor != work) {
      lateFor.caughtUp();
    }
    if (work != null) {
      work.stepped(work == lateFor, now);
    }
    lateFor = work;
  }

  boolean isOverdue(long now) {
    long doneNanos = usedNanos + elsewhereNanos;
    return level() >= RunQueue.SLOW
        && (pace.isOverdue(doneNanos, now)
            || (pace.isOwed(doneNanos, now) && RunQueue.of(loop).isShortOfCore(now)));
  }

  boolean isMostlyComputation() {
    return servesComputation || usedNanos + elsewhereNanos > REQUEST_NANOS;
  }

  int level() {
    return isHastened ? Math.min(RunQueue.SLOW, earnedLevel()) : earnedLevel();
  }

  int earnedLevel() {
    return isLong ? RunQueue.LONG : RunQueue.levelOf(usedNanos + elsewhereNanos);
  }

  void wake() {
    RunQueue queue = RunQueue.of(loop);
    if (share == UNPLACED) {
      share = queue.common;
      step(queue, level(), Time.nanos());
    } else if (isPrompt || queue.mayRunNow(this)) {
      step(queue, level(), Time.nanos());
    } else {
      queue.add(this);
    }
  }

  void leaveBacklog() {
    if (backlog != null) {
      backlog.remove(this);
    }
  }

  void stepInTurn(int line) {
    isReady = false;
    long now = Time.nanos();
    queuedNanos += now - readyNanos;
    step(RunQueue.of(loop), line, now);
  }

  private void step(RunQueue queue, int line, long fromNanos) {
    int level = level();
    long coreBefore = usedNanos > METERED_NANOS || queue.light().isCold() ? Time.cpuNanos() : -1;
    leaveBacklog();
    wokenNanos = fromNanos;
    boolean wasComputing = isComputing;
    boolean wasRequest = !isMostlyComputation();
    run();
    if (hasWaited && isDone()) {
      queue.unfinished.remove(this);
    } else if (!hasWaited && !isDone()) {
      hasWaited = queue.unfinished.add(this);
    }
    long now = Time.nanos();
    long nanos =
        coreBefore < 0
            ? now - fromNanos
            : Math.clamp(Time.cpuNanos() - coreBefore, 0, now - fromNanos);
    share.account.charge(nanos, now);
    // One pause of the process must not sink a light fiber to the bottom.
    usedNanos += usedNanos > METERED_NANOS ? nanos : Math.min(nanos, METERED_NANOS);
    heldNanos += level == RunQueue.LONG ? 0 : now - fromNanos;
    heldWhileLightNanos += level < RunQueue.SLOW ? now - fromNanos : 0;
    if (coreBefore >= 0) {
      queue.metered(nanos, now - fromNanos);
    }
    if ((isSliceOver || servesComputation || !wasRequest) && level < RunQueue.SLOW) {
      queue.onlyComputed(now - fromNanos);
    }
    queue.ran(line, level, isBorrowed || wasComputing || isComputing, fromNanos, now);
    countIfLate(queue, now);
    if (isDone()) {
      share.ended(queuedNanos, now);
      queue.light().learn(this, heldWhileLightNanos);
      if (earnedLevel() >= RunQueue.SLOW) {
        queue.slow().learn(this, heldNanos);
      }
    } else if (isGivingWay) {
      queue.add(this);
    } else if (isComingBack && earnedLevel() < RunQueue.LONG) {
      queue.backlogOf(this).addAway(this, now);
    }
    isGivingWay = false;
    isSliceOver = false;
    isComingBack = false;
  }
}
