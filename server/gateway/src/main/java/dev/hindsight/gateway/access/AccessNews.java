package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Brings changes of tokens and of the policy to gateways that are idle. A request's own snapshot
 * decides what it may do with data. But its head is read before that, and monitoring goes on
 * without the ledger, so both depend on what the gateway has heard.
 */
public final class AccessNews {
  /** How often a gateway asks by itself, for what it missed while it was cut off. */
  public static final long ASK_SECONDS = 2;

  private static final long TELL_MILLIS = 1000;
  private static final byte[] NOTHING = {};

  private final LedgerClient ledger;
  private final Consumer<Catalog> hearer;
  private final Executor workers;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);

  /** Listens for {@link #tell}. {@code hearer} is called on the workers. */
  public AccessNews(
      Network network, LedgerClient ledger, Consumer<Catalog> hearer, Executor workers) {
    this.workers = workers;
    this.ledger = ledger;
    this.hearer = hearer;
    network.serve(Service.ACCESS_NEWS, _ -> hear().thenApply(_ -> NOTHING));
  }

  /** Returns once each gateway has caught up with the ledger, or has failed to answer. */
  public static void tell(Network network, List<String> gateways) {
    Fiber.await(
        CompletableFuture.allOf(
            gateways.stream()
                .map(name -> network.call(name, Service.ACCESS_NEWS, NOTHING, TELL_MILLIS))
                .map(reply -> reply.exceptionally(_ -> NOTHING))
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** For every {@link #ASK_SECONDS}. */
  public synchronized void ask() {
    if (asking.isDone()) {
      asking = hear();
    }
  }

  private CompletableFuture<Void> hear() {
    return ledger.snapshot().thenAcceptAsync(hearer, workers);
  }
}
