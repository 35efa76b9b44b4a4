package dev.hindsight.compact.memory;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Deals numbered tasks to whichever is free first: one of the workers, or a thread of a {@link
 * Helper}. A task that a helper fails at is done here, so losing one costs only time.
 */
public final class SharedTasks {
  private static final long RECRUITING_MILLIS = 50;

  /** The two ways to do a task. */
  public interface Work {
    void doHere(int task);

    /** Changes nothing here, so that the task can be done again after a failure. */
    byte[] ask(Helper helper, int task);

    /** Takes the result that a helper gave. */
    void take(int task, Decoder result);
  }

  private final Workers workers;
  private final int tasks;
  private final Work work;
  private final AtomicInteger next = new AtomicInteger();
  private final Queue<Integer> failed = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> dealt = new CompletableFuture<>();

  // Whoever is recruiting has these.
  private final List<Helper> unready;
  private final List<CompletableFuture<Void>> threads = new ArrayList<>();

  private SharedTasks(Workers workers, int tasks, Work work) {
    unready = new ArrayList<>(workers.helpers());
    this.workers = workers;
    this.tasks = tasks;
    this.work = work;
  }

  /** Runs tasks 0 and up. After a failure it waits for those begun, and throws. */
  public static void run(Workers workers, int tasks, Work work) {
    if (workers.helpers().isEmpty()) {
      workers.forEach(tasks, work::doHere);
    } else {
      new SharedTasks(workers, tasks, work).run();
    }
  }

  private void run() {
    recruit();
    CompletableFuture<Void> helped = start(this::recruitUntilDealt);
    try {
      workers.forEach(
          tasks,
          _ -> {
            int task = next.getAndIncrement();
            if (task < tasks) {
              work.doHere(task);
            }
          });
    } finally {
      next.set(tasks);
      dealt.complete(true);
      helped.exceptionally(_ -> null).join();
    }
    if (helped.isCompletedExceptionally()) {
      throw helped.exceptionNow() instanceof RuntimeException own
          ? own
          : HindsightException.of(helped.exceptionNow());
    }
    List<Integer> left = List.copyOf(failed);
    workers.forEach(left.size(), index -> work.doHere(left.get(index)));
  }

  private static CompletableFuture<Void> start(Runnable job) {
    return CompletableFuture.runAsync(job, Thread.ofPlatform().daemon().name("build")::start);
  }

  /** Starts a thread for each of those of the helpers that have become ready. */
  private void recruit() {
    unready.removeIf(
        helper -> {
          int count = helper.threads();
          for (int i = 0; i < count; i++) {
            int first = next.getAndIncrement();
            threads.add(start(() -> delegate(helper, first)));
          }
          return count > 0;
        });
  }

  /** It then waits for the helpers' tasks. */
  private void recruitUntilDealt() {
    while (!unready.isEmpty()
        && !dealt
            .copy()
            .completeOnTimeout(false, RECRUITING_MILLIS, TimeUnit.MILLISECONDS)
            .join()) {
      recruit();
    }
    CompletableFuture.allOf(threads.toArray(CompletableFuture[]::new)).join();
  }

  private void delegate(Helper helper, int first) {
    for (int task = first; task < tasks; task = next.getAndIncrement()) {
      byte[] result;
      try {
        result = work.ask(helper, task);
      } catch (HindsightException _) {
        failed.add(task);
        return;
      }
      work.take(task, new Decoder(result));
      workers.checkCancelled().run();
    }
  }
}
