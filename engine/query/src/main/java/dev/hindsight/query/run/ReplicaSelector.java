package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Time;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the replica of a shard to ask, from what each event loop has just seen of the nodes. It
 * knows nothing of plans, and plans learn nothing from it, so a pause moves requests and no join
 * order.
 *
 * <p>A loop keeps to one replica while that answers, so that its requests share packets. It turns
 * to another when its own is silent, has failed, has long been slow, or has a much longer queue. A
 * mirror is used only when no replica at home is well, and then only as fast as it answers.
 *
 * <p>The holders of a part may be many, and are there to share its load. So a loop takes the
 * nearest in turn, but gives a holder's turn to another that has lately been clearly quicker.
 */
final class ReplicaSelector {
  private static final long SILENT_NANOS = 8_000_000;
  private static final long FAILED_NANOS = 500_000_000;

  private static final int LOYALTY = 8;
  private static final int NEAREST_REPLICAS = 3;
  private static final int MIRROR_IN_FLIGHT = 64;

  private static final long MIRROR_PENALTY = 1L << 20;
  private static final long SLOW_PENALTY = 1L << 25;
  private static final long SILENT_PENALTY = 1L << 30;
  private static final long FAILED_PENALTY = 1L << 50;

  /**
   * One request in this many goes to each replica in turn, to keep all warm and their speeds known.
   */
  private static final int REQUESTS_PER_PROBE = 64;

  /** A typical time changes by a factor of e in no less than this, and by little at once. */
  private static final long CREEP_NANOS = 2_500_000_000L;

  private static final double MAX_CREEP = 0.1;

  /** A replica turns slow at four times the fastest's time, and well again at twice. */
  private static final int SLOW_RATIO = 4;

  private static final int WELL_RATIO = 2;

  /** Differences below this are noise. */
  private static final double SLOW_FLOOR_NANOS = 400_000;

  /** Saving a packet is worth a round trip that is this much longer, but not one to a far zone. */
  private static final double PACKET_NANOS = 2_000_000;

  /** A holder that has been silent for so long is not just busy. */
  static final long OVERDUE_NANOS = 400_000_000;

  /** A node's recent time is the mean of about so many answers, each cut to a most. */
  private static final int RECENT_ANSWERS = 16;

  private static final long MOST_RECENT_NANOS = 50_000_000;

  /**
   * After this long with no answer it counts half, so that a node which was slow is tried again.
   */
  private static final double RECENT_HALF_NANOS = 4e9;

  private static final double CLEARLY_SLOWER = 1.3;

  /** The most hedges that calls can earn in advance. */
  private static final double HEDGE_BURST = 200;

  private static final int CALLS_PER_ESTIMATE = 1024;
  private static final int ANSWERS_TO_JUDGE = 32;

  /** Work that saves a longer one would cost other queries too much. */
  private static final long MOST_ROUND_TRIP_NANOS = 4_000_000;

  /** One loop's view of one node. */
  static final class Node {
    final String name;
    final boolean isSelf;

    /** Whether a packet leaves for it at the end of this turn of the loop. */
    boolean hasPacket;

    /** Scratch space of a {@link Round}. */
    int votes;

    private final AtomicInteger inFlight = new AtomicInteger();
    private long heardNanos;
    private long failedNanos = Time.nanos() - FAILED_NANOS;
    private long sampledNanos;

    private long quickestNanos = Long.MAX_VALUE;
    private long answers;

    /**
     * Creeps toward the median time of a request, too slowly for a pause to move it. 0 if unknown.
     */
    private double typicalNanos;

    /** Unlike the typical time, this shows a machine that stalls now and then. */
    private double recentNanos;

    Node(String name, boolean isSelf) {
      this.isSelf = isSelf;
      this.name = name;
    }

    void sent(long now) {
      if (inFlight.getAndIncrement() == 0) {
        heardNanos = now;
      }
    }

    void answered(long sentNanos, boolean well) {
      inFlight.decrementAndGet();
      heardNanos = Time.nanos();
      if (!well) {
        failedNanos = heardNanos;
        return;
      }
      answers++;
      long took = Math.min(MOST_RECENT_NANOS, heardNanos - sentNanos);
      recentNanos += (took - recentNanos) / Math.min(answers, RECENT_ANSWERS);
      quickestNanos = Math.min(quickestNanos, heardNanos - sentNanos);
      double step = 1 + Math.min(MAX_CREEP, (double) (heardNanos - sampledNanos) / CREEP_NANOS);
      sampledNanos = heardNanos;
      typicalNanos =
          typicalNanos == 0
              ? SLOW_FLOOR_NANOS
              : (double) (heardNanos - sentNanos) > typicalNanos
                  ? typicalNanos * step
                  : typicalNanos / step;
    }

    boolean isClearlySlowerThan(Node other, long now) {
      return recentNanos(now) > CLEARLY_SLOWER * other.recentNanos(now);
    }

    private double recentNanos(long now) {
      return answers == 0 ? 0 : recentNanos / (1 + (now - sampledNanos) / RECENT_HALF_NANOS);
    }

    /** About the median time of its requests, or 0. */
    long typicalNanos() {
      return (long) typicalNanos;
    }

    /** For how long it has owed a reply and sent none. */
    long silenceNanos(long now) {
      return inFlight.get() == 0 ? 0 : now - heardNanos;
    }

    long penalty(long now) {
      long silence = silenceNanos(now);
      return inFlight.get()
          + (silence > SILENT_NANOS ? SILENT_PENALTY + silence : 0)
          + (now - failedNanos < FAILED_NANOS ? FAILED_PENALTY : 0);
    }
  }

  /**
   * A shard's replicas in one loop's order of preference. Mirrors follow the first {@code home}.
   */
  static final class Holders {
    private final Node[] nodes;
    private final int home;

    /** So many of the first are equally near. */
    private final int near;

    private int requests;

    /** The mask of replicas that have long been much slower than another. */
    private long slow;

    /** Whether the near ones are asked in turn. */
    private boolean takeTurns;

    /** Of a part's holders, until when each is taken to lack the tables. */
    private long @Nullable [] lackingUntilNanos;

    /** Of a part, the nodes of other stores that mirror its shards. */
    private List<Node> mirrors = List.of();

    /** Whether all its holders have long been much slower than one of those. */
    private boolean isOutpaced;

    Holders(Node[] nodes, int near, int home) {
      this.near = near;
      this.nodes = nodes;
      this.home = home;
    }

    Node[] nodes() {
      return nodes;
    }

    /** Notes that a holder of a part is down, or has no current tables. */
    void lacksTables(int holder, long now) {
      requireNonNull(lackingUntilNanos)[holder] = now + FAILED_NANOS;
    }

    private boolean isLacking(int holder, long now) {
      return lackingUntilNanos != null && now - lackingUntilNanos[holder] < 0;
    }

    /**
     * Whether to ask a holder, and not the shards. A busy one counts, since the shards would need
     * more requests of the same store. A mirror stands in as soon as it would for a replica.
     */
    boolean hasAnyToAsk(long now) {
      double ofMirrors = Double.POSITIVE_INFINITY;
      long patience = OVERDUE_NANOS;
      for (Node mirror : mirrors) {
        if (mirror.penalty(now) < SILENT_PENALTY) {
          patience = SILENT_NANOS;
          // This node answers itself far sooner than any other can, which makes no holder slow.
          ofMirrors =
              mirror.isSelf || mirror.typicalNanos == 0
                  ? ofMirrors
                  : Math.min(ofMirrors, Math.max(SLOW_FLOOR_NANOS, mirror.typicalNanos));
        }
      }
      double ofHolders = Double.POSITIVE_INFINITY;
      for (int i = 0; i < nodes.length; i++) {
        if (!isLacking(i, now) && nodes[i].silenceNanos(now) <= patience) {
          ofHolders = Math.min(ofHolders, nodes[i].typicalNanos);
        }
      }
      if (ofHolders == Double.POSITIVE_INFINITY) {
        return false;
      }
      isOutpaced = ofHolders / ofMirrors > (isOutpaced ? WELL_RATIO : SLOW_RATIO);
      return !isOutpaced;
    }

    /** As of the last {@link #hasAnyToAsk}. */
    boolean isOutpaced() {
      return isOutpaced;
    }

    private long penalty(int replica, long now) {
      return nodes[replica].penalty(now) + (isLacking(replica, now) ? FAILED_PENALTY : 0);
    }

    /** The mask of those that a shard no longer has. */
    long goneFrom(Shard now) {
      return IntStream.range(0, nodes.length)
          .filter(i -> !now.nodes().contains(nodes[i].name))
          .mapToLong(i -> 1L << i)
          .sum();
    }

    /** The index of the best replica that is not in a mask, or -1. */
    int best(long excluded, long now) {
      if (excluded == 0 && ++requests % REQUESTS_PER_PROBE == 0) {
        judgeSpeeds();
        int probed = Math.floorMod(requests / REQUESTS_PER_PROBE, nodes.length);
        if (penalty(probed, now) <= LOYALTY) {
          return probed;
        }
      }
      int best = -1;
      long lowest = Long.MAX_VALUE;
      int first = takeTurns ? inTurn(excluded, now) : 0;
      for (int place = 0; place < nodes.length && lowest > LOYALTY; place++) {
        int i = place < near ? (first + place) % near : place;
        long penalty =
            penalty(i, now) + (place == 0 ? 0 : LOYALTY) + (slow >>> i & 1) * SLOW_PENALTY;
        if (i >= home) {
          penalty +=
              nodes[i].inFlight.get() < MIRROR_IN_FLIGHT ? MIRROR_PENALTY : FAILED_PENALTY / 2;
        }
        if ((excluded >>> i & 1) == 0 && penalty < lowest) {
          best = i;
          lowest = penalty;
        }
      }
      return best;
    }

    /** Of the near one whose turn it is and one at random, the former unless it is slower. */
    private int inTurn(long excluded, long now) {
      int own = Math.floorMod(requests, near);
      for (int left = near; left > 1 && (excluded >>> own & 1) != 0; left--) {
        own = (own + 1) % near;
      }
      int other = ThreadLocalRandom.current().nextInt(near);
      return (excluded >>> other & 1) == 0 && nodes[own].isClearlySlowerThan(nodes[other], now)
          ? other
          : own;
    }

    /**
     * The mask of the replicas at home that are well, and not much farther, busier or slower than
     * the one that was just chosen. A probe has no equal.
     */
    long asGoodAs(int best, long now) {
      long mask = 1L << best;
      if (requests % REQUESTS_PER_PROBE != 0) {
        long most = Math.min(penalty(best, now), SLOW_PENALTY - 1) + LOYALTY;
        double farthest = nodes[best].quickestNanos + PACKET_NANOS;
        for (int i = 0; i < near; i++) {
          boolean good =
              penalty(i, now) <= most
                  && nodes[i].quickestNanos <= farthest
                  && !(takeTurns && nodes[i].isClearlySlowerThan(nodes[best], now));
          mask |= good && (slow >>> i & 1) == 0 ? 1L << i : 0;
        }
      }
      return mask;
    }

    /** Whether this is a mirror, and a replica at home is silent but has not long been slow. */
    boolean standsIn(int replica, long now) {
      return replica >= home
          && IntStream.range(0, home)
              .anyMatch(i -> (slow >>> i & 1) == 0 && nodes[i].silenceNanos(now) > SILENT_NANOS);
    }

    private void judgeSpeeds() {
      double fastest = Double.MAX_VALUE;
      for (Node node : nodes) {
        fastest =
            node.typicalNanos == 0
                ? fastest
                : Math.min(fastest, Math.max(SLOW_FLOOR_NANOS, node.typicalNanos));
      }
      for (int i = 0; i < nodes.length; i++) {
        double ratio = nodes[i].typicalNanos / fastest;
        slow = ratio > SLOW_RATIO ? slow | 1L << i : ratio < WELL_RATIO ? slow & ~(1L << i) : slow;
      }
    }
  }

  /** The state of one thread. */
  static final class View {
    private final Network network;
    private final int preference;
    private final Map<String, Node> nodes = new HashMap<>();
    private @Nullable Holders[] byShard = new Holders[0];
    private final List<Node> withPackets = new ArrayList<>();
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
                .filter(node -> node.answers >= ANSWERS_TO_JUDGE)
                .mapToLong(node -> node.quickestNanos)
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
    Holders holdersOfPart(List<String> serving, List<Shard> shards) {
      List<String> names = new ArrayList<>(serving);
      boolean together = rotate(names, shards.getFirst());
      names.sort(nearestFirst());
      Holders holders = holders(names, List.of());
      holders.takeTurns = !together;
      holders.mirrors =
          shards.stream()
              .flatMap(shard -> shard.nodes().stream().filter(shard::isMirror))
              .distinct()
              .map(name -> nodes.computeIfAbsent(name, this::newNode))
              .toList();
      holders.lackingUntilNanos = new long[holders.nodes.length];
      Arrays.fill(holders.lackingUntilNanos, Time.nanos());
      return holders;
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
      Node[] all =
          Stream.concat(
                  Arrays.stream(known.nodes),
                  now.nodes().stream().map(name -> nodes.computeIfAbsent(name, this::newNode)))
              .distinct()
              .limit(Long.SIZE - 1)
              .toArray(Node[]::new);
      return new Holders(all, known.near, all.length);
    }

    /** Notes a request that is about to be sent. */
    void sending(Node node, long now) {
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
              .toArray(Node[]::new),
          (int) near.stream().filter(name -> network.distance(name) == least).count(),
          near.size());
    }

    private Node newNode(String name) {
      return new Node(name, name.equals(network.self()));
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
