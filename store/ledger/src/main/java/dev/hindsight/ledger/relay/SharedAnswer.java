package dev.hindsight.ledger.relay;

import dev.hindsight.core.Time;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One answer for all who ask within a second, so that their number costs nobody else anything. */
public final class SharedAnswer<T> {
  private static final long FRESH_NANOS = 1_000_000_000;

  private @Nullable CompletableFuture<T> last;
  private long askedNanos;

  /** The last answer, unless it has failed or is old. Thread-safe. */
  public synchronized CompletableFuture<T> get(Supplier<CompletableFuture<T>> question) {
    long nowNanos = Time.nanos();
    if (last == null
        || last.isCompletedExceptionally()
        || (last.isDone() && nowNanos - askedNanos > FRESH_NANOS)) {
      askedNanos = nowNanos;
      last = question.get();
    }
    return last;
  }
}
