package dev.hindsight.wire;

import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Flushes one loop's outboxes together, at the end of a turn but no more often than a set gap, so
 * that a busy loop's messages share packets. Only the loop's thread may call.
 */
final class Flushes {
  private static final long GAP_NANOS = 1000 * Long.getLong("hindsight.flushGapMicros", 0);

  private static final FastThreadLocal<Flushes> OWN = new FastThreadLocal<>();

  private final SingleThreadEventLoop loop;
  private final ArrayDeque<Runnable> due = new ArrayDeque<>();
  private boolean booked;
  private long flushedNanos = System.nanoTime();

  private Flushes(SingleThreadEventLoop loop) {
    this.loop = loop;
  }

  static Flushes of(SingleThreadEventLoop loop) {
    Flushes flushes = OWN.getIfExists();
    if (flushes == null) {
      flushes = new Flushes(loop);
      OWN.set(flushes);
    }
    return flushes;
  }

  void add(Runnable flush) {
    due.add(flush);
    if (!booked) {
      booked = true;
      long waitNanos = flushedNanos + GAP_NANOS - System.nanoTime();
      if (waitNanos > 0) {
        loop.schedule(this::flushAfterTurn, waitNanos, TimeUnit.NANOSECONDS);
      } else {
        flushAfterTurn();
      }
    }
  }

  private void flushAfterTurn() {
    loop.executeAfterEventLoopIteration(this::flush);
  }

  private void flush() {
    flushedNanos = System.nanoTime();
    for (Runnable next; (next = due.poll()) != null; ) {
      next.run();
    }
    booked = false;
  }
}
