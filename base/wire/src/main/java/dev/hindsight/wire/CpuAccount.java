package dev.hindsight.wire;

import dev.hindsight.core.Time;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The processor time that one client has had of a process, and its limit. For any thread. */
public class CpuAccount {
  /** A client with a limit may run ahead of it by what it has left unused for this long. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final int number = ThreadLocalRandom.current().nextInt(1, 1 << 14);

  final LateWork lateWork = new LateWork();

  private final LongAdder usedNanos = new LongAdder();
  private final AtomicLong paidUntilNanos = new AtomicLong(Time.nanos() - CREDIT_NANOS);
  private volatile double cores = Double.POSITIVE_INFINITY;

  public final long usedNanos() {
    return usedNanos.sum();
  }

  /** Infinite if it has no limit. */
  public final double cores() {
    return cores;
  }

  public final boolean isLimited() {
    return cores < Double.POSITIVE_INFINITY;
  }

  /** Whether its work waits just now, because it is past its limit. */
  public final boolean isHeldBack() {
    return debtNanos(Time.nanos()) > 0;
  }

  public final void limitTo(double most) {
    if (cores != most) {
      cores = most;
    }
  }

  final void charge(long nanos, long now) {
    usedNanos.add(nanos);
    double most = cores;
    if (most < Double.POSITIVE_INFINITY) {
      paidUntilNanos.updateAndGet(
          until -> now + Math.max(until - now, -CREDIT_NANOS) + (long) ((double) nanos / most));
    }
  }

  /** How long it must wait before it computes again. */
  final long debtNanos(long now) {
    return cores < Double.POSITIVE_INFINITY ? Math.max(0, paidUntilNanos.get() - now) : 0;
  }
}
