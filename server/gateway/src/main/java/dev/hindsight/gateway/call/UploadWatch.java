package dev.hindsight.gateway.call;

import dev.hindsight.gateway.http.Exchange;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Moves an upload out of the way of others once it only waits: for a store that takes no writes,
 * for another server, or to end after it was cancelled. Which stores it needs shows only as it is
 * read.
 */
final class UploadWatch implements AutoCloseable {
  private static final long LOOK_MILLIS = 500;

  private final Exchange exchange;
  private final UploadPermits permits;
  private final long ownStore;
  private final LongSupplier needed;
  private final BooleanSupplier fetching;
  private final Supplier<CompletableFuture<Long>> unwritable;
  private final Future<?> timer;
  private boolean asking;
  private int fetchingLooks;

  /**
   * Stores are given as masks.
   *
   * @param ownStore the store whose permit it holds, if any
   * @param unwritable asks the replicas, so it is used only while others wait
   */
  UploadWatch(
      Exchange exchange,
      UploadPermits permits,
      long ownStore,
      LongSupplier needed,
      BooleanSupplier fetching,
      Supplier<CompletableFuture<Long>> unwritable) {
    this.exchange = exchange;
    this.permits = permits;
    this.ownStore = ownStore;
    this.needed = needed;
    this.fetching = fetching;
    this.unwritable = unwritable;
    timer =
        exchange
            .loop()
            .scheduleWithFixedDelay(this::look, LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void look() {
    fetchingLooks = fetching.getAsBoolean() ? fetchingLooks + 1 : 0;
    if (exchange.isInterrupted() || (fetchingLooks > 2 && permits.holdsUpOthers(true))) {
      permits.strand();
    } else if (!asking && permits.holdsUpOthers(needed.getAsLong() != ownStore)) {
      asking = true;
      unwritable.get().thenAcceptAsync(this::heard, exchange.loop());
    }
  }

  private void heard(long stores) {
    asking = false;
    long lacking = timer.isCancelled() ? 0 : stores & needed.getAsLong();
    if ((lacking & ownStore) != 0) {
      // Those behind it in its own queue need the same store.
      permits.giveUpShared();
    } else if (lacking != 0) {
      permits.strand();
    }
  }

  @Override
  public void close() {
    timer.cancel(false);
  }
}
