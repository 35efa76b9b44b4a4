package dev.hindsight.compact.memory;

import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Opens the inputs of a merge side by side, on virtual threads. A merge of hundreds of other nodes'
 * segments would otherwise wait for one round trip after another. An input that no thread has begun
 * by the time it is needed, as on saturated cores, is opened by the caller.
 */
public final class HeadStart {
  /** The opening of one input, by whichever thread takes it first. */
  private record Opening<R>(Supplier<R> work, AtomicBoolean taken, CompletableFuture<R> result)
      implements Runnable {
    @Override
    public void run() {
      if (!taken.getAndSet(true)) {
        result.completeAsync(work, Runnable::run);
      }
    }
  }

  private HeadStart() {}

  /** It waits for all, even if some fail, so that their sources' memory may then be freed. */
  public static <T, R> List<R> openAll(List<T> inputs, Function<T, R> opener) {
    return openAll(inputs, opener, Thread::startVirtualThread);
  }

  static <T, R> List<R> openAll(List<T> inputs, Function<T, R> opener, Executor threads) {
    List<Opening<R>> openings = new ArrayList<>();
    for (T input : inputs) {
      openings.add(
          new Opening<>(() -> opener.apply(input), new AtomicBoolean(), new CompletableFuture<>()));
    }
    openings.stream().skip(1).forEach(threads::execute);
    openings.forEach(Opening::run);
    openings.forEach(opening -> opening.result.handle((_, _) -> true).join());
    List<R> opened = new ArrayList<>();
    for (Opening<R> opening : openings) {
      if (opening.result.isCompletedExceptionally()) {
        Throwable failure = opening.result.exceptionNow();
        throw failure instanceof RuntimeException own ? own : HindsightException.of(failure);
      }
      opened.add(opening.result.resultNow());
    }
    return opened;
  }
}
