package dev.hindsight.gateway.waiting;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.query.cache.Watch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One read between two of its runs. For its connection's loop. */
final class Waiter {

  private static final long ACCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How often an answer is computed again if it may change with no write. */
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(10);

  final CompletableFuture<Boolean> woken = new CompletableFuture<>();

  private final Call call;
  private final @Nullable Watch watch;
  private final Predicate<Catalog> sameQuery;
  private final long readable;
  private final long earliestNanos;
  private final long latestNanos;
  private long accessNanos;
  private @Nullable Catalog checked;

  /**
   * Begins a wait.
   *
   * @param call gives the caller and the exchange
   * @param watch null if it is due after its pause, as when the last run was refused
   * @param readable the mask of the stores that the caller could read in the last run
   */
  Waiter(
      Call call,
      @Nullable Watch watch,
      Predicate<Catalog> sameQuery,
      long readable,
      long pauseNanos,
      long endNanos) {
    this.call = call;
    this.watch = watch;
    this.sameQuery = sameQuery;
    this.readable = readable;
    long now = Time.nanos();
    earliestNanos = now + pauseNanos;
    latestNanos =
        watch == null || watch.dependsOnDataAlone()
            ? endNanos
            : now + Math.min(endNanos - now, POLL_NANOS);
    accessNanos = now + ACCESS_NANOS;
  }

  long bytes() {
    return watch == null ? 0 : watch.bytes();
  }

  /** Whether it should run again, by the newest catalog that the gateway has heard of. */
  @SuppressWarnings("ReferenceEquality") // Each version is one object.
  boolean isDue(@Nullable Catalog latest, long now) {
    if (now - latestNanos >= 0) {
      return true;
    }
    if (now - earliestNanos < 0) {
      return false;
    }
    if (watch == null) {
      return true;
    }
    if (latest != null && latest != checked) {
      checked = latest;
      if (!watch.holdsAt(latest) || !sameQuery.test(latest)) {
        return true;
      }
    }
    if (now - accessNanos < 0) {
      return false;
    }
    accessNanos = now + ACCESS_NANOS;
    return call.exchange().isDraining() || !hasSameAccess();
  }

  private boolean hasSameAccess() {
    try {
      call.term().requireUnexpired();
      return call.visibleStores() == readable;
    } catch (HindsightException _) {
      return false; // The next run is refused, and says why.
    }
  }
}
