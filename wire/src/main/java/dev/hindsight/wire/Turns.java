package dev.hindsight.wire;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Shares one loop between its long fibers and everything else. One long fiber runs one slice in
 * each turn of the loop, however many there are. While clients wait for short requests, the long
 * fibers get a fifth of the time between them. Only the loop's thread may call.
 */
final class Turns {
  private static final long LEAST_SLICE_NANOS = 100_000;
  private static final long MOST_SLICE_NANOS = 2_000_000;
  private static final int REST_PER_WORK = 4;

  /** Short requests that have all been still for this long are stuck, and no reason to rest. */
  private static final long STILL_NANOS = 20_000_000;

  private static final long MOST_REST_NANOS = 20_000_000;
  private static final FastThreadLocal<Turns> OWN = new FastThreadLocal<>();

  private final EventExecutor loop;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private int shortRequests;
  private long requestRanNanos;
  private long sliceEndNanos;
  private long restNanos;
  private long sliceNanos = LEAST_SLICE_NANOS;
  private boolean due;

  private Turns(EventExecutor loop) {
    this.loop = loop;
  }

  static Turns of(EventExecutor loop) {
    Turns turns = OWN.getIfExists();
    if (turns == null) {
      turns = new Turns(loop);
      OWN.set(turns);
    }
    return turns;
  }

  void countShortRequests(int change) {
    shortRequests += change;
  }

  void shortRequestRuns(long now) {
    requestRanNanos = now;
  }

  /** How long the long fiber that is running may go on. */
  long sliceNanos() {
    return sliceNanos;
  }

  /** Runs a slice when its turn comes. */
  void add(Runnable slice) {
    waiting.add(slice);
    if (!due) {
      due = true;
      sliceEndNanos = System.nanoTime();
      restNanos = 0;
      lookAfter(0);
    }
  }

  private void look() {
    long now = System.nanoTime();
    long restedNanos = now - sliceEndNanos;
    if (shortRequests > 0 && now - requestRanNanos < STILL_NANOS && restedNanos < restNanos) {
      lookAfter(restNanos - restedNanos);
      return;
    }
    // A busy loop's turns are few, so the slice grows to keep the long fibers' share.
    sliceNanos =
        Math.clamp((restedNanos - restNanos) / REST_PER_WORK, LEAST_SLICE_NANOS, MOST_SLICE_NANOS);
    try {
      waiting.remove().run();
    } finally {
      sliceEndNanos = System.nanoTime();
      restNanos = Math.min(REST_PER_WORK * (sliceEndNanos - now), MOST_REST_NANOS);
      due = !waiting.isEmpty();
      if (due) {
        lookAfter(0);
      }
    }
  }

  /** A scheduled task, unlike a plain one, lets the loop read its sockets first. */
  private void lookAfter(long nanos) {
    loop.schedule(this::look, nanos, TimeUnit.NANOSECONDS);
  }
}
