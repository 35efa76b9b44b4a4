package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Time;
import dev.hindsight.wire.CoreUse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A thread and its clock, in microseconds, which a simulation can stand in for. */
public interface Scheduler extends Executor, Clock {
  long nowMicros();

  void afterMicros(long micros, Runnable task);

  @Override
  default long nanos() {
    return 1_000 * nowMicros();
  }

  @Override
  default Runnable after(long nanos, Runnable task) {
    afterMicros(Math.ceilDiv(nanos, 1_000), task);
    return () -> {};
  }

  /** Completes on its thread. */
  default CompletableFuture<?> delay(long micros) {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    afterMicros(micros, () -> passed.complete(true));
    return passed;
  }

  /** How busy its machine's cores are, from 0 to 1. */
  default double coreUse() {
    return 0;
  }

  record Loop(ScheduledExecutorService loop) implements Scheduler {
    @Override
    public void execute(Runnable task) {
      LoopTimers.run(loop, task);
    }

    @Override
    public long nowMicros() {
      return Time.nanos() / 1_000;
    }

    @Override
    public double coreUse() {
      return CoreUse.MACHINE.share(Time.nanos());
    }

    @Override
    public void afterMicros(long micros, Runnable task) {
      if (loop.isShutdown()) {
        return;
      }
      if (micros == 0) {
        loop.execute(task);
      } else {
        loop.schedule(task, micros, TimeUnit.MICROSECONDS);
      }
    }
  }
}
