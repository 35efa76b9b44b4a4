package dev.hindsight.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Has a merge give way when others want its core. It rests for as long as it was kept waiting,
 * several times over, but always keeps a part of the time, so that it ends. A low priority would
 * not do: the whole process stops when it must wait for a thread that gets no core. For the merging
 * thread, which runs it between its steps.
 */
final class MergeRests implements Runnable {
  /** Long enough to span several of the kernel's time slices. */
  private static final long STRETCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A merge that loses less than this part of a stretch has its core to itself. */
  private static final int STRETCH_PER_TRIFLE = 8;

  private static final int REST_PER_WAIT = 4;
  private static final int MOST_REST_PER_WORK = 2;

  private final LongSupplier nanos;
  private final LongSupplier cpuNanos;
  private final LongConsumer sleep;
  private final BooleanSupplier isAwaited;
  private long beganNanos;
  private long beganCpuNanos;

  /**
   * @param isAwaited whether loads wait for it, so that it must not rest
   */
  MergeRests(
      LongSupplier nanos, LongSupplier cpuNanos, LongConsumer sleep, BooleanSupplier isAwaited) {
    this.nanos = nanos;
    this.cpuNanos = cpuNanos;
    this.sleep = sleep;
    this.isAwaited = isAwaited;
    begin();
  }

  private void begin() {
    beganNanos = nanos.getAsLong();
    beganCpuNanos = cpuNanos.getAsLong();
  }

  @Override
  public void run() {
    long stretch = nanos.getAsLong() - beganNanos;
    if (stretch < STRETCH_NANOS) {
      return;
    }
    long worked = cpuNanos.getAsLong() - beganCpuNanos;
    long waited = stretch - worked;
    if (waited > stretch / STRETCH_PER_TRIFLE && !isAwaited.getAsBoolean()) {
      sleep.accept(Math.min(REST_PER_WAIT * waited, MOST_REST_PER_WORK * worked));
    }
    begin();
  }
}
