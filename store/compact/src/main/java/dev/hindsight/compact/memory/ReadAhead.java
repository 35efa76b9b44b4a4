package dev.hindsight.compact.memory;

import dev.hindsight.core.HindsightException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills one batch on a virtual thread while the other is used. A merge of hundreds of other nodes'
 * segments would otherwise wait for one round trip after another. For one thread.
 */
public final class ReadAhead<B> implements AutoCloseable {
  private final Predicate<B> filler;
  private B coming;
  private B spare;
  private @Nullable CompletableFuture<Boolean> filling;

  /**
   * Starts on the first batch.
   *
   * @param filler replaces a batch's content, and says whether more may follow
   */
  public ReadAhead(Supplier<B> batches, Predicate<B> filler) {
    this.filler = filler;
    coming = batches.get();
    spare = batches.get();
    filling = fill(coming);
  }

  private CompletableFuture<Boolean> fill(B batch) {
    return CompletableFuture.supplyAsync(() -> filler.test(batch), Thread::startVirtualThread);
  }

  /** Null after the last. The one before it may no longer be used. */
  public @Nullable B next() {
    if (filling == null) {
      return null;
    }
    boolean hasMore;
    try {
      hasMore = filling.join();
    } catch (CompletionException failure) {
      throw HindsightException.of(failure);
    }
    B full = coming;
    coming = spare;
    spare = full;
    filling = hasMore ? fill(coming) : null;
    return full;
  }

  /** Waits until it reads no more, so that the source's memory may be freed. */
  @Override
  public void close() {
    if (filling != null) {
      filling.exceptionally(_ -> false).join();
    }
  }
}
