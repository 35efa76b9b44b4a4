package dev.hindsight.compact.memory;

import dev.hindsight.core.Background;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * The threads for a long piece of work.
 *
 * @param threads at most so many; each needs about 20 MiB of heap
 * @param checkCancelled called often, from any of them; it throws to abandon the work
 */
public record Workers(int threads, Runnable checkCancelled) {
  /** The caller's thread, to the end. */
  public static final Workers CALLER = new Workers(1, () -> {});

  /** Runs tasks 0 and up, the caller too. After a failure it waits for those begun, and throws. */
  public void forEach(int tasks, IntConsumer task) {
    AtomicInteger next = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int number; (number = next.getAndIncrement()) < tasks; ) {
              checkCancelled.run();
              task.accept(number);
            }
          } finally {
            next.set(tasks);
          }
        };
    List<CompletableFuture<Void>> others = new ArrayList<>();
    try {
      for (int i = 1; i < Math.min(threads, tasks); i++) {
        others.add(
            CompletableFuture.runAsync(
                worker, run -> Background.threads("build").newThread(run).start()));
      }
      worker.run();
    } finally {
      others.forEach(other -> other.exceptionally(_ -> null).join());
    }
    for (CompletableFuture<Void> other : others) {
      if (other.isCompletedExceptionally()) {
        // The caller tells by its type why the work was abandoned.
        throw other.exceptionNow() instanceof RuntimeException own
            ? own
            : HindsightException.of(other.exceptionNow());
      }
    }
  }
}
