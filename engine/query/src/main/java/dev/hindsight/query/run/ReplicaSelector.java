package dev.hindsight.query.run;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the replica of a shard to ask, from what each event loop has just seen of the nodes. It
 * knows nothing of plans, and plans learn nothing from it, so a pause moves requests and no join
 * order.
 */
final class ReplicaSelector {
  private static final int NEAREST_REPLICAS = 3;

  /** The most hedges that calls can earn in advance. */
  private static final double HEDGE_BURST = 200;

  private static final int CALLS_PER_ESTIMATE = 1024;

  /** The quickest of so many answers is no longer that of a new connection, or of cold code. */
  private static final int ANSWERS_TO_JUDGE = 32;

  /** Work that saves a longer one would cost other queries too much. */
  private static final long MOST_ROUND_TRIP_NANOS = 4_000_000;

  /** The state of one thread. */
  static final class View {
    private final Network network;
    private final int preference;
    private final Map<String, NodeState> nodes = new HashMap<>();
    private @Nullable Holders[] byShard = new Holders[0];
    private final List<NodeState> withPackets = new ArrayList<>();
    private final LongAdder packets;
    private final PartRoutes parts = new PartRoutes(this);
    private long epoch = -1;
    private double hedges = HEDGE_BURST;
    private long calls;
    private long roundTripNanos;

    View(Network network, int preference, LongAdder packets) {
      this.packets = packets;
      this.network = network;
      this.preference = preference;
    }

    PartRoutes parts() {
      return parts;
    }

    /** Hears of a call, which earns a share of a hedge. */
    void called(double hedgeShare) {
      hedges = Math.min(HEDGE_BURST, hedges + hedgeShare);
      if (++calls % CALLS_PER_ESTIMATE == 0) {
        long[] quickest =
            nodes.values().stream()
                .map(node -> node.typical)
                .filter(times -> times.answers() >= ANSWERS_TO_JUDGE)
                .mapToLong(TypicalTime::quickestNanos)
                .sorted()
                .toArray();
        roundTripNanos =
            quickest.length == 0
                ? 0
                : Math.min(MOST_ROUND_TRIP_NANOS, quickest[(quickest.length - 1) / 2]);
      }
    }

    /**
     * The quickest answer of a middling node, or 0 at first. It depends on the network, and no
     * pause or load raises it.
     */
    long roundTripNanos() {
      return roundTripNanos;
    }

    /** The nodes that serve the part that consists of some shards. */
    PartHolders holdersOfPart(List<String> serving, List<Shard> shards) {
      List<String> names = new ArrayList<>(serving);
      boolean together = rotate(names, shards.getFirst());
      names.sort(nearestFirst());
      Holders ordered = holders(names, List.of());
      return new PartHolders(
          ordered.nodes(), ordered.near, !together, nodesOf(shards, false), nodesOf(shards, true));
    }

    private List<NodeState> nodesOf(List<Shard> shards, boolean mirrors) {
      return shards.stream()
          .flatMap(shard -> shard.nodes().stream().filter(name -> shard.isMirror(name) == mirrors))
          .distinct()
          .map(name -> nodes.computeIfAbsent(name, this::newNode))
          .toList();
    }

    Holders replicas(Layout layout, Shard shard) {
      if (layout.epoch() != epoch) {
        epoch = layout.epoch();
        byShard = new Holders[layout.shards().size()];
      }
      Holders replicas = byShard[shard.id()];
      if (replicas == null) {
        replicas = order(shard);
        byShard[shard.id()] = replicas;
      }
      return replicas;
    }

    /** Some replicas, at the same indexes, followed by the other nodes that a shard has now. */
    Holders widened(Holders known, Shard now) {
      NodeState[] all =
          Stream.concat(
                  Arrays.stream(known.nodes()),
                  now.nodes().stream().map(name -> nodes.computeIfAbsent(name, this::newNode)))
              .distinct()
              .limit(Long.SIZE - 1)
              .toArray(NodeState[]::new);
      return new Holders(all, known.near, all.length);
    }

    /** Notes a request that is about to be sent. */
    void sending(NodeState node, long now) {
      node.sent(now);
      if (node.isSelf || node.hasPacket) {
        return;
      }
      packets.increment();
      if (Fiber.currentLoop() instanceof SingleThreadEventLoop loop) {
        if (withPackets.isEmpty()) {
          loop.executeAfterEventLoopIteration(this::flushed);
        }
        withPackets.add(node);
        node.hasPacket = true;
      }
    }

    private void flushed() {
      withPackets.forEach(node -> node.hasPacket = false);
      withPackets.clear();
    }

    /** A hedge that won was no waste, and costs nothing. */
    void returnHedge() {
      hedges++;
    }

    boolean takeHedge() {
      boolean allowed = hedges >= 1;
      hedges -= allowed ? 1 : 0;
      return allowed;
    }

    /**
     * Each replica in use costs a connection and probes, so of many, only the voters and a few are.
     */
    private List<String> nearest(List<String> replicas, Shard shard) {
      List<String> sorted = replicas.stream().sorted(nearestFirst()).toList();
      return Stream.concat(
              sorted.stream().limit(NEAREST_REPLICAS),
              sorted.stream().filter(shard.voters()::contains))
          .distinct()
          .toList();
    }

    private Holders order(Shard shard) {
      List<String> home = new ArrayList<>(shard.voters());
      List<String> mirrors = new ArrayList<>();
      shard
          .followers()
          .forEach(
              follower ->
                  (follower.hostStore() == shard.store() ? home : mirrors).add(follower.node()));
      rotate(home, shard);
      Collections.rotate(mirrors, preference);
      return holders(nearest(home, shard), mirrors);
    }

    private Comparator<String> nearestFirst() {
      return Comparator.comparingInt(network::distance)
          .thenComparing(name -> !name.equals(network.self()));
    }

    /**
     * Puts this loop's own choice first, and says whether all are on this machine. Those share its
     * cores, so all loops choose alike: spreading over them only keeps more caches cold.
     */
    private boolean rotate(List<String> names, Shard shard) {
      boolean together = names.stream().allMatch(network::sharesMachine);
      Collections.rotate(
          names, together ? (shard.id() * 0x9E3779B9) >>> 16 : preference + shard.id());
      return together;
    }

    private Holders holders(List<String> near, List<String> mirrors) {
      int least = network.distance(near.getFirst());
      return new Holders(
          Stream.concat(near.stream(), mirrors.stream())
              .limit(Long.SIZE - 1)
              .map(name -> nodes.computeIfAbsent(name, this::newNode))
              .toArray(NodeState[]::new),
          (int) near.stream().filter(name -> network.distance(name) == least).count(),
          near.size());
    }

    private NodeState newNode(String name) {
      return new NodeState(name, name.equals(network.self()));
    }
  }

  private final LongAdder packets = new LongAdder();

  /** The fragments that the holders of parts have answered. */
  final LongAdder partAnswers = new LongAdder();

  /** Those that shards answered although their part was in service. */
  final LongAdder partFallbacks = new LongAdder();

  @SuppressWarnings("ThreadLocalUsage") // One process may hold several engines.
  private final ThreadLocal<View> views;

  ReplicaSelector(Network network) {
    AtomicInteger next = new AtomicInteger(network.self().hashCode() & 0xFFFF);
    views = ThreadLocal.withInitial(() -> new View(network, next.getAndIncrement(), packets));
  }

  /** How many times requests have left for another node, counting once those that left together. */
  long packets() {
    return packets.sum();
  }

  View view() {
    return views.get();
  }
}
