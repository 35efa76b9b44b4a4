package dev.hindsight.compact.memory;

import dev.hindsight.core.Background;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads for a long piece of work. Each needs about 20 MiB of heap. They have the priority of
 * event loops, so the kernel gives them their share of the cores however many queries wait.
 *
 * @param spareThreads so many more join one by one while the work gets too little of the machine,
 *     because its threads wait for busy cores or busy nodes
 * @param idleThreads so many more run at a low priority, on the cores that nothing else wants
 * @param helpers other nodes, which {@link SharedTasks} deals tasks to as well
 * @param checkCancelled called often, from any of them; it throws to abandon the work
 */
public record Workers(
    int threads, int spareThreads, int idleThreads, List<Helper> helpers, Runnable checkCancelled) {
  /** The caller's thread, to the end. */
  public static final Workers CALLER = new Workers(1, () -> {});

  private static final int WAITING_PER_THREAD = 4;
  private static final int LEAST_WAITING = 64;
  private static final double DUE_SHARE_OF_CORES = 0.6;
  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  public Workers(int threads, Runnable checkCancelled) {
    this(threads, 0, checkCancelled);
  }

  public Workers(int threads, int spareThreads, Runnable checkCancelled) {
    this(threads, spareThreads, 0, List.of(), checkCancelled);
  }

  /** The threads that work should be cut up for. Each helper is taken to have as many. */
  public int expectedThreads() {
    return (threads + idleThreads) * (1 + helpers.size());
  }

  /** With another check. */
  public Workers checking(Runnable other) {
    return new Workers(threads, spareThreads, idleThreads, helpers, other);
  }

  /** Many more, for tasks that mostly wait for other nodes, and need no memory. */
  public Workers forWaiting() {
    return new Workers(Math.max(LEAST_WAITING, WAITING_PER_THREAD * threads), checkCancelled);
  }

  /** Runs tasks 0 and up, the caller too. After a failure it waits for those begun, and throws. */
  public void forEach(int tasks, IntConsumer task) {
    Crew crew =
        new Crew(
            tasks,
            number -> {
              checkCancelled.run();
              task.accept(number);
            });
    try {
      for (int i = 1; i < Math.min(threads, tasks); i++) {
        crew.start(crew::work);
      }
      for (int i = 0; i < Math.min(idleThreads, tasks - threads); i++) {
        crew.start(
            () -> {
              Background.lowerCaller();
              crew.work();
            });
      }
      if (spareThreads > 0 && tasks > threads) {
        crew.start(() -> reinforce(crew));
      }
      crew.work();
    } finally {
      crew.join();
    }
    crew.throwFailure();
  }

  private void reinforce(Crew crew) {
    int cores = Runtime.getRuntime().availableProcessors();
    for (int left = spareThreads; left > 0; ) {
      long before = crew.cpuNanos();
      long start = Time.nanos();
      if (crew.runsOutWithin(REVIEW_NANOS)) {
        return;
      }
      double lacking =
          DUE_SHARE_OF_CORES * cores - (double) (crew.cpuNanos() - before) / (Time.nanos() - start);
      for (int i = 0; i < lacking && left > 0; i++, left--) {
        crew.start(crew::work);
      }
    }
  }

  /** The threads of one set of tasks. */
  private static final class Crew {
    private final int tasks;
    private final IntConsumer task;
    private final AtomicInteger next = new AtomicInteger();
    private final Queue<CompletableFuture<Void>> started = new ConcurrentLinkedQueue<>();
    private final Queue<Thread> working = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Boolean> runOut = new CompletableFuture<>();
    private @Nullable Throwable failure;

    Crew(int tasks, IntConsumer task) {
      this.tasks = tasks;
      this.task = task;
    }

    void start(Runnable job) {
      started.add(
          CompletableFuture.runAsync(job, Thread.ofPlatform().daemon().name("build")::start));
    }

    void work() {
      working.add(Thread.currentThread());
      try {
        for (int number; (number = next.getAndIncrement()) < tasks; ) {
          task.accept(number);
        }
      } finally {
        stop();
      }
    }

    private void stop() {
      next.set(tasks);
      runOut.complete(true);
    }

    boolean runsOutWithin(long nanos) {
      return runOut.copy().completeOnTimeout(false, nanos, TimeUnit.NANOSECONDS).join();
    }

    long cpuNanos() {
      return working.stream().mapToLong(thread -> Time.clock().cpuNanos(thread)).sum();
    }

    /** A thread may start others until it ends. */
    void join() {
      stop();
      for (CompletableFuture<Void> other; (other = started.poll()) != null; ) {
        other.exceptionally(_ -> null).join();
        failure =
            failure == null && other.isCompletedExceptionally() ? other.exceptionNow() : failure;
      }
    }

    /** The caller tells by its type why the work was abandoned. */
    void throwFailure() {
      if (failure != null) {
        throw failure instanceof RuntimeException own ? own : HindsightException.of(failure);
      }
    }
  }
}
