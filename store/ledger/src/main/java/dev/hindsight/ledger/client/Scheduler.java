package dev.hindsight.ledger.client;

import dev.hindsight.ledger.protocol.LoopTimers;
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
      loop.schedule(task, micros, TimeUnit.MICROSECONDS);
    }
  }
}
