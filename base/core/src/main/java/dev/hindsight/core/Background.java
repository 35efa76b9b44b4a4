package dev.hindsight.core;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Threads that no request waits for. On a machine of one or two cores they give way to the others:
 * at equal priority, a merge of 200 ms would halve an event loop's speed for 400.
 */
public final class Background {
  private static final int FEW_CORES = 2;

  /** With this, Linux gives a thread a sixth of a core that an event loop wants too. */
  private static final int NICENESS = 7;

  private static final int RESTS_PER_STEP = 3;

  private static final int CALLING_THREAD = 0;
  private static final int PRIO_PROCESS = 0;

  private Background() {}

  /** Whether any thread gives way here. */
  public static boolean givesWay() {
    return canLower() && Runtime.getRuntime().availableProcessors() <= FEW_CORES;
  }

  /** Whether this system lets one thread have a low priority. */
  public static boolean canLower() {
    return System.getProperty("os.name").equals("Linux");
  }

  /** Lowers the calling thread for good, on any number of cores. It needs {@link #canLower}. */
  public static void lowerCaller() {
    lower(CALLING_THREAD);
  }

  /** Daemon threads of this name. Threads that they start in turn have their priority. */
  public static ThreadFactory threads(String name) {
    return task ->
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .unstarted(
                () -> {
                  if (givesWay()) {
                    lowerCaller();
                  }
                  task.run();
                });
  }

  /**
   * What long work runs between its steps, so that it takes a quarter of a core where threads give
   * way. A low priority is not enough there: a virtual machine that never idles gets its packets
   * late. See journal/slow-relays.md.
   */
  public static Runnable rests() {
    if (!givesWay()) {
      return () -> {};
    }
    AtomicLong restedNanos = new AtomicLong(Time.nanos());
    return () -> {
      LockSupport.parkNanos(RESTS_PER_STEP * (Time.nanos() - restedNanos.get()));
      restedNanos.set(Time.nanos());
    };
  }

  /** Lowers a thread, by Linux's number for it, for good: raising it again takes privileges. */
  public static void lower(int thread) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
          .invokeWithArguments(PRIO_PROCESS, thread, NICENESS);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
