package dev.hindsight.node;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.routes.NodeDirectory;
import dev.hindsight.gateway.routes.ReplicaCensus;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.relay.SharedAnswer;
import dev.hindsight.node.config.Role;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A relay's answers to what gateways' probes and metrics would otherwise each ask of every node and
 * replica. It asks them once a second at most.
 */
final class HealthRelay implements Network.Handler {
  /** Longer than the relay itself waits for a silent node. */
  private static final long ANSWER_MILLIS = 1_500;

  private static final long HEDGE_MILLIS = 200;
  private static final int RELAYS_ASKED = 3;

  private enum Question {
    NODES,
    REPLICAS
  }

  private final Function<Layout, Map<String, Set<Role>>> roles;
  private final Network network;
  private final LedgerClient ledger;
  private final SharedAnswer<byte[]> nodes = new SharedAnswer<>();
  private final SharedAnswer<byte[]> replicas = new SharedAnswer<>();

  /**
   * @param roles those of the nodes to ask
   */
  HealthRelay(
      Function<Layout, Map<String, Set<Role>>> roles, Network network, LedgerClient ledger) {
    this.roles = roles;
    this.network = network;
    this.ledger = ledger;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    return switch (new Decoder(request).oneOf(Question.values())) {
      case NODES -> nodes.get(() -> ledger.layout(-1, 0).thenCompose(this::askNodes));
      case REPLICAS -> replicas.get(() -> ledger.layout(-1, 0).thenCompose(this::askReplicas));
    };
  }

  private CompletableFuture<byte[]> askNodes(Layout layout) {
    return KnownNodes.ask(network, roles.apply(layout)).thenApply(this::encodeAll);
  }

  private CompletableFuture<byte[]> askReplicas(Layout layout) {
    return ReplicaCensus.take(network, layout)
        .thenApply(
            census -> census.encodeTrouble(layout, new Encoder().number(layout.epoch())).toBytes());
  }

  /** The nodes that gateways depend on, or nothing if no relay says. */
  static CompletableFuture<Optional<List<NodeDirectory.Member>>> nodes(
      Network network, List<String> relays) {
    return ask(network, relays, Question.NODES)
        .thenApply(reply -> reply.map(HealthRelay::decodeAll));
  }

  /** Nothing if no relay says, or if it speaks of another layout, as it may just after a change. */
  static CompletableFuture<Optional<ReplicaCensus>> replicas(
      Network network, List<String> relays, Layout layout) {
    return ask(network, relays, Question.REPLICAS)
        .thenApply(
            reply ->
                reply
                    .filter(in -> in.number() == layout.epoch())
                    .map(in -> ReplicaCensus.decodeTrouble(layout, in)));
  }

  private static CompletableFuture<Optional<Decoder>> ask(
      Network network, List<String> relays, Question question) {
    byte[] request = new Encoder().number(question.ordinal()).toBytes();
    return ask(network, relays.stream().limit(RELAYS_ASKED).toList(), request);
  }

  /** The others are asked too once the first has failed or is slow. */
  private static CompletableFuture<Optional<Decoder>> ask(
      Network network, List<String> relays, byte[] request) {
    if (relays.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Decoder>> first =
        network
            .call(relays.getFirst(), Service.HEALTH, request, ANSWER_MILLIS)
            .handle((reply, _) -> Optional.ofNullable(reply).map(Decoder::new));
    CompletableFuture<Optional<Decoder>> any =
        first
            .copy()
            .completeOnTimeout(Optional.empty(), HEDGE_MILLIS, TimeUnit.MILLISECONDS)
            .thenCompose(
                early ->
                    early.isPresent()
                        ? first
                        : ask(network, relays.subList(1, relays.size()), request))
            .thenCompose(
                other -> other.isPresent() ? CompletableFuture.completedFuture(other) : first);
    first.thenAccept(reply -> reply.ifPresent(_ -> any.complete(reply)));
    return any;
  }

  private byte[] encodeAll(List<NodeDirectory.Member> members) {
    Encoder out = new Encoder().list(members, HealthRelay::encode);
    if (network.level() >= Release.THIRD_LEVEL) {
      members.forEach(member -> out.number(member.historyPercent()));
    }
    return out.toBytes();
  }

  private static List<NodeDirectory.Member> decodeAll(Decoder in) {
    return in.list(HealthRelay::decode).stream()
        .map(member -> in.hasMore() ? member.withHistoryPercent(in.natural()) : member)
        .toList();
  }

  private static void encode(Encoder out, NodeDirectory.Member member) {
    out.string(member.name()).list(member.roles(), Encoder::string);
    out.bool(member.answers()).bool(member.ready()).bool(member.votesInLedger());
    out.number(member.diskFreeBytes()).number(member.diskBytes());
    out.number(member.certificateEndSecond());
  }

  private static NodeDirectory.Member decode(Decoder in) {
    return new NodeDirectory.Member(
        in.string(),
        in.list(Decoder::string),
        in.bool(),
        in.bool(),
        in.bool(),
        in.number(),
        in.number(),
        in.number(),
        0);
  }
}
