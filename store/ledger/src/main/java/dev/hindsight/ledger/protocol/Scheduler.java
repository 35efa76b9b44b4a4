package dev.hindsight.ledger.protocol;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A thread and its clock, which a simulation can stand in for. */
public interface Scheduler extends Executor {
  long nowMicros();

  void after(long micros, Runnable task);

  record Loop(ScheduledExecutorService loop) implements Scheduler {
    @Override
    public void execute(Runnable task) {
      LoopTimers.run(loop, task);
    }

    @Override
    public long nowMicros() {
      return System.nanoTime() / 1_000;
    }

    @Override
    public void after(long micros, Runnable task) {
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
