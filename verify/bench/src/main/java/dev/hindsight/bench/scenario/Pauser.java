package dev.hindsight.bench.scenario;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.RealTime;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** Pauses and slows some processes with signals, and resumes them however this process exits. */
final class Pauser implements AutoCloseable {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final long SLOW_PERIOD_NANOS = 50_000_000;
  private static final int SLOW_FACTOR = 10;

  private final MethodHandle kill;
  private final List<ProcessHandle> processes;
  private final Thread hook = new Thread(this::finish);
  private volatile boolean finished;

  Pauser(List<ProcessHandle> processes) {
    if (!System.getProperty("os.name").equals("Linux")) {
      throw new IllegalArgumentException("pausing processes needs Linux");
    }
    this.processes = processes;
    Linker linker = Linker.nativeLinker();
    kill =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("kill"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    Runtime.getRuntime().addShutdownHook(hook);
  }

  synchronized void pause() {
    if (!finished) {
      signal(SIGSTOP);
    }
  }

  synchronized void resume() {
    signal(SIGCONT);
  }

  /** Lets the processes run for a tenth of the time, from now until this is closed. */
  void slow() {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (!finished) {
                long start = RealTime.nanos();
                pause();
                Driver.sleepUntil(start + SLOW_PERIOD_NANOS - SLOW_PERIOD_NANOS / SLOW_FACTOR);
                resume();
                Driver.sleepUntil(start + SLOW_PERIOD_NANOS);
              }
            });
  }

  @Override
  public void close() {
    finish();
    Runtime.getRuntime().removeShutdownHook(hook);
  }

  private synchronized void finish() {
    finished = true;
    resume();
  }

  private void signal(int signal) {
    // A handle knows its process's start time, so an id that was reused gets no signal.
    for (ProcessHandle process : processes.stream().filter(ProcessHandle::isAlive).toList()) {
      int result;
      try {
        result = (int) kill.invokeExact((int) process.pid(), signal);
      } catch (Throwable failed) {
        throw new IllegalStateException("cannot call kill", failed);
      }
      if (result != 0 && process.isAlive()) {
        throw new IllegalStateException("not allowed to signal process " + process.pid());
      }
    }
  }
}
