package dev.hindsight.gateway.changes;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.ReplicaWait;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Asks a shard's replicas for retained changes, one after another. For any thread. */
final class ChangeReplicas {
  /** The first round passes quickly over a replica that is paused. */
  private static final long FIRST_PATIENCE_MILLIS = 1_500;

  private static final long PATIENCE_MILLIS = 10_000;

  private static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Network network;
  private final LedgerClient ledger;
  private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

  ChangeReplicas(Network network, LedgerClient ledger) {
    this.network = network;
    this.ledger = ledger;
  }

  /**
   * Starts on the caller's event loop. It fails as {@code VERSION_GONE} only if every voter says
   * so, since one that is down may have kept more.
   */
  CompletableFuture<byte[]> ask(Catalog catalog, int shard, ReplicaRequest request) {
    return Fiber.start(
        requireNonNull(Fiber.currentLoop()),
        () -> askInTurn(catalog, shard, request.encode(shard)));
  }

  private byte[] askInTurn(Catalog catalog, int id, byte[] request) {
    Shard shard = placed(catalog, id);
    String store = "store " + catalog.layout().store(shard.store()).name();
    List<String> nodes = inOrder(shard);
    String gone = "";
    String trouble = "";
    ErrorCode code = ErrorCode.STORE_UNREACHABLE;
    ReplicaWait waiting = new ReplicaWait(shard);
    for (int round = 0; round < 2 || waiting.pause(); round++) {
      for (String node : List.copyOf(nodes)) {
        try {
          return Fiber.await(
              network.callApart(
                  node,
                  Service.REPLICA,
                  request,
                  round == 0 ? FIRST_PATIENCE_MILLIS : PATIENCE_MILLIS));
        } catch (HindsightException failure) {
          failedNanos.put(node, Time.nanos());
          waiting.heard(node, failure);
          if (failure.code() == ErrorCode.VERSION_GONE) {
            nodes.remove(node);
            gone = failure.getMessage();
          } else {
            trouble = failure.getMessage();
            code = failure.code() == ErrorCode.OVERLOADED ? failure.code() : code;
          }
        }
      }
      if (Collections.disjoint(nodes, shard.voters())) {
        throw new HindsightException(ErrorCode.VERSION_GONE, store + ": " + gone);
      }
    }
    throw new HindsightException(
        code, store + " has no replica that gives its changes now: " + trouble);
  }

  /** A shard may move while a long answer is sent. */
  private Shard placed(Catalog catalog, int shard) {
    Catalog latest = requireNonNullElse(ledger.latest(), catalog);
    boolean follows =
        latest.timeline().name() == catalog.timeline().name()
            && latest.version() > catalog.version()
            && !latest.layout().shard(shard).isDropped();
    return (follows ? latest : catalog).layout().shard(shard);
  }

  /**
   * A shard's replicas, in one order for each page of a shard, so that a replica goes on where it
   * was.
   */
  private List<String> inOrder(Shard shard) {
    failedNanos.values().removeIf(nanos -> Time.nanos() - nanos > SHUNNED_NANOS);
    Set<String> shunned = Set.copyOf(failedNanos.keySet());
    List<String> nodes = new ArrayList<>(shard.nodes());
    Collections.rotate(nodes, shard.id());
    nodes.sort(
        Comparator.<String, Boolean>comparing(shunned::contains)
            .thenComparingInt(network::distance));
    return nodes;
  }
}
