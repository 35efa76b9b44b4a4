package dev.hindsight.compact.memory;

import dev.hindsight.core.HindsightException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills one batch on a virtual thread while the other is used. A merge of hundreds of other nodes'
 * segments would otherwise wait for one round trip after another. If that thread has not begun by
 * the time the batch is needed, as on saturated cores, the caller fills it. For one thread.
 */
public final class ReadAhead<B> implements AutoCloseable {
  /** The filling of one batch, by whichever thread takes it first. */
  private final class Fill implements Runnable {
    private final B batch;
    private final AtomicBoolean taken = new AtomicBoolean();
    private final CompletableFuture<Boolean> hasMore = new CompletableFuture<>();

    Fill(B batch) {
      this.batch = batch;
    }

    @Override
    public void run() {
      if (!taken.getAndSet(true)) {
        hasMore.completeAsync(() -> filler.test(batch), Runnable::run);
      }
    }
  }

  private final Predicate<B> filler;
  private final Executor threads;
  private B coming;
  private B spare;
  private @Nullable Fill filling;

  /**
   * Starts on the first batch.
   *
   * @param filler replaces a batch's content, and says whether more may follow
   */
  public ReadAhead(Supplier<B> batches, Predicate<B> filler) {
    this(batches, filler, Thread::startVirtualThread);
  }

  ReadAhead(Supplier<B> batches, Predicate<B> filler, Executor threads) {
    this.filler = filler;
    this.threads = threads;
    coming = batches.get();
    spare = batches.get();
    filling = fill(coming);
  }

  private Fill fill(B batch) {
    Fill fill = new Fill(batch);
    threads.execute(fill);
    return fill;
  }

  /** Null after the last. The one before it may no longer be used. */
  public @Nullable B next() {
    if (filling == null) {
      return null;
    }
    boolean hasMore;
    try {
      filling.run();
      hasMore = filling.hasMore.join();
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
    if (filling != null && filling.taken.getAndSet(true)) {
      filling.hasMore.exceptionally(_ -> false).join();
    }
    filling = null;
  }
}
