package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Brings changes of tokens and of the policy to gateways that are idle. A request's own snapshot
 * decides what it may do with data. But its head is read before that, and monitoring goes on
 * without the ledger, so both depend on what the gateway has heard. It also spreads {@link
 * PendingRevocations}.
 */
public final class AccessChangeFeed {
  /** How often a gateway asks by itself, for what it missed while it was cut off. */
  public static final long ASK_SECONDS = 2;

  private static final long TELL_MILLIS = 1000;
  private static final byte[] NOTHING = {};

  /** How many nodes are reminded of pending revocations in each round. */
  private static final int FANOUT = 8;

  private final Network network;
  private final Supplier<List<String>> gateways;
  private final PendingRevocations pending;
  private final LedgerClient ledger;
  private final Consumer<Catalog> hearer;
  private final Executor workers;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);

  /** Listens for {@link #tell}. {@code hearer} is called on the workers. */
  public AccessChangeFeed(
      Network network,
      Supplier<List<String>> gateways,
      LedgerClient ledger,
      PendingRevocations pending,
      Consumer<Catalog> hearer,
      Executor workers) {
    this.network = network;
    this.gateways = gateways;
    this.pending = pending;
    this.workers = workers;
    this.ledger = ledger;
    this.hearer = hearer;
    network.serve(
        Service.ACCESS_NEWS,
        request ->
            keep(request.length == 0 ? List.of() : Codec.settings(new Decoder(request)))
                .thenCompose(_ -> hear())
                .thenApply(_ -> NOTHING));
  }

  private CompletableFuture<?> keep(List<Change.Setting> revocations) {
    return CompletableFuture.runAsync(() -> pending.merge(revocations), workers);
  }

  /**
   * Returns once each gateway has caught up with the ledger, and taken these revocations that the
   * ledger may lack, or has failed to answer.
   */
  public void announce(List<Change.Setting> revocations) {
    Fiber.await(keep(revocations));
    Fiber.await(
        send(network, revocations.isEmpty() ? gateways.get() : possibleGateways(), pending.all()));
  }

  /**
   * One that an earlier release has added, and that still runs it, is known only by its address.
   */
  private List<String> possibleGateways() {
    Catalog latest = ledger.latest();
    return latest == null || latest.level() >= Release.FOURTH_LEVEL
        ? gateways.get()
        : Stream.concat(gateways.get().stream(), latest.layout().addresses().keySet().stream())
            .distinct()
            .toList();
  }

  /** Returns once each gateway has caught up with the ledger, or has failed to answer. */
  public static void tell(Network network, List<String> gateways) {
    Fiber.await(send(network, gateways, List.of()));
  }

  private static CompletableFuture<?> send(
      Network network, List<String> nodes, List<Change.Setting> revocations) {
    byte[] news =
        revocations.isEmpty() ? NOTHING : Codec.settings(new Encoder(), revocations).toBytes();
    return CompletableFuture.allOf(
        nodes.stream()
            .map(name -> network.call(name, Service.ACCESS_NEWS, news, TELL_MILLIS))
            .map(reply -> reply.exceptionally(_ -> NOTHING))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** For every {@link #ASK_SECONDS}. */
  public synchronized void ask() {
    if (asking.isDone()) {
      asking = hear().thenRunAsync(this::followUp, workers);
    }
  }

  /** The ledger, or a gateway that was down, may have come back. */
  private void followUp() {
    pending.offer();
    if (!pending.all().isEmpty()) {
      List<String> nodes = new ArrayList<>(possibleGateways());
      Collections.shuffle(nodes);
      var _ = send(network, nodes.subList(0, Math.min(FANOUT, nodes.size())), pending.all());
    }
  }

  private CompletableFuture<Void> hear() {
    return ledger.snapshot().thenAcceptAsync(hearer, workers);
  }
}
