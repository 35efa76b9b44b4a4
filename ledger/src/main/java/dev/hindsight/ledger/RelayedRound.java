package dev.hindsight.ledger;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read through a {@link Relay}, on one thread. When a relay fails or is slow the next is asked
 * too, and then the ledger itself. The first answer is taken, so no read depends on a relay.
 */
final class RelayedRound {
  private static final int MOST_RELAYS = 2;

  /** The round may have to wait out one of the relay's own, whose pace grows with the relays. */
  private static final long HEDGE_NANOS = 15_000_000;

  /**
   * When two relays are slow, it is nearly always the ledger that is. Hundreds of gateways turning
   * to it would keep it so.
   */
  static final long LAST_HEDGE_NANOS = 300_000_000;

  private final Relays relays;
  private final List<String> order;
  private final CatalogCopy copy;
  private final long readerId;
  private final ScheduledExecutorService home;
  private final long slackNanos;
  private final Supplier<CompletableFuture<ReadRound.Result>> direct;
  private final CompletableFuture<ReadRound.Result> result = new CompletableFuture<>();
  private final Set<String> silent = new HashSet<>();
  private @Nullable Future<?> timer;

  /** The steps taken: one for each relay in order, then one for the ledger. */
  private int steps;

  RelayedRound(
      Relays relays,
      CatalogCopy copy,
      long readerId,
      ScheduledExecutorService home,
      long slackNanos,
      Supplier<CompletableFuture<ReadRound.Result>> direct) {
    this.relays = relays;
    this.copy = copy;
    this.readerId = readerId;
    this.home = home;
    this.slackNanos = slackNanos;
    this.direct = direct;
    // Only members send a whole catalog.
    order = copy.version() < 0 ? List.of() : relays.usable(MOST_RELAYS);
  }

  CompletableFuture<ReadRound.Result> run() {
    step(0);
    return result;
  }

  private void step(int step) {
    if (result.isDone() || step < steps) {
      return;
    }
    steps = step + 1;
    cancelTimer();
    if (step == order.size()) {
      direct
          .get()
          .whenComplete(
              (read, failure) -> {
                if (failure == null) {
                  if (result.complete(read)) {
                    silent.forEach(relays::shun);
                  }
                } else {
                  result.completeExceptionally(failure);
                }
              });
      return;
    }
    long hedgeNanos = step == MOST_RELAYS - 1 ? LAST_HEDGE_NANOS : HEDGE_NANOS;
    timer = home.schedule(() -> step(step + 1), hedgeNanos + slackNanos, TimeUnit.NANOSECONDS);
    silent.add(order.get(step));
    relays
        .call(order.get(step), readerId, copy.version())
        .whenComplete(
            (reply, failure) ->
                Timers.run(
                    home,
                    () -> {
                      silent.remove(order.get(step));
                      if (failure == null) {
                        answered(step, new Decoder(reply));
                      } else {
                        relays.shun(order.get(step));
                        step(step + 1);
                      }
                    }));
  }

  private void answered(int step, Decoder reply) {
    if (result.isDone()) {
      return;
    }
    long paceNanos = reply.number();
    News news = News.decode(reply);
    copy.follow(news);
    Catalog catalog = requireNonNull(copy.catalog());
    if (catalog.version() == news.known()) {
      cancelTimer();
      order.subList(0, step).forEach(relays::shun);
      result.complete(new ReadRound.Result(catalog, paceNanos));
    } else {
      // The relay lacks changes that this copy needs, or the copy has run ahead of what a majority
      // is known to know.
      step(order.size());
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
