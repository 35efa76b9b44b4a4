package dev.hindsight.query.run;

import dev.hindsight.catalog.Shard;
import java.util.stream.IntStream;

/**
 * A shard's replicas in one loop's order of preference. Mirrors follow the first {@code home}.
 *
 * <p>A loop keeps to one replica while that answers, so that its requests share packets. It turns
 * to another when its own is silent, has failed, has long been slow, or has a much longer queue. A
 * mirror is used only when no replica at home is well, and then only as fast as it answers.
 */
sealed class Holders permits PartHolders {
  /**
   * One request in this many goes to each replica in turn, to keep all warm and their speeds known.
   */
  static final int REQUESTS_PER_PROBE = 64;

  private static final int LOYALTY = 8;
  private static final int MIRROR_IN_FLIGHT = 64;
  private static final long MIRROR_PENALTY = 1L << 20;
  private static final long SLOW_PENALTY = 1L << 25;

  /** Saving a packet is worth a round trip that is this much longer, but not one to a far zone. */
  private static final double PACKET_NANOS = 2_000_000;

  private final NodeState[] nodes;
  private final int home;

  /** So many of the first are equally near. */
  final int near;

  private int requests;

  /** The mask of replicas that have long been much slower than another. */
  private long slow;

  Holders(NodeState[] nodes, int near, int home) {
    this.near = near;
    this.nodes = nodes;
    this.home = home;
  }

  final NodeState[] nodes() {
    return nodes;
  }

  long penalty(int replica, long now) {
    return nodes[replica].penalty(now);
  }

  /** The near one that is preferred for a request, which has that number. */
  int first(int request, long excluded, long now) {
    return 0;
  }

  /** Whether a request that would go to one may go to another, to share a packet. */
  boolean mayReplace(NodeState other, NodeState best, long now) {
    return other.typical.quickestNanos() <= best.typical.quickestNanos() + PACKET_NANOS;
  }

  /** Hears that one has answered a request well. */
  void answered(long tookNanos, long now) {}

  /** The mask of those that a shard no longer has. */
  final long goneFrom(Shard now) {
    return IntStream.range(0, nodes.length)
        .filter(i -> !now.nodes().contains(nodes[i].name))
        .mapToLong(i -> 1L << i)
        .sum();
  }

  /** The index of the best replica that is not in a mask, or -1. */
  final int best(long excluded, long now) {
    if (excluded == 0 && ++requests % REQUESTS_PER_PROBE == 0) {
      judgeSpeeds();
      int probed = Math.floorMod(requests / REQUESTS_PER_PROBE, nodes.length);
      if (penalty(probed, now) <= LOYALTY) {
        return probed;
      }
    }
    int best = -1;
    long lowest = Long.MAX_VALUE;
    int first = first(requests, excluded, now);
    for (int place = 0; place < nodes.length && lowest > LOYALTY; place++) {
      int i = place < near ? (first + place) % near : place;
      long penalty = penalty(i, now) + (place == 0 ? 0 : LOYALTY) + (slow >>> i & 1) * SLOW_PENALTY;
      if (i >= home) {
        penalty +=
            nodes[i].inFlight() < MIRROR_IN_FLIGHT ? MIRROR_PENALTY : NodeState.FAILED_PENALTY / 2;
      }
      if ((excluded >>> i & 1) == 0 && penalty < lowest) {
        best = i;
        lowest = penalty;
      }
    }
    return best;
  }

  /**
   * The mask of the replicas at home that are well, and not much farther, busier or slower than the
   * one that was just chosen. A probe has no equal.
   */
  final long asGoodAs(int best, long now) {
    long mask = 1L << best;
    if (requests % REQUESTS_PER_PROBE != 0) {
      long most = Math.min(penalty(best, now), SLOW_PENALTY - 1) + LOYALTY;
      for (int i = 0; i < near; i++) {
        boolean good = penalty(i, now) <= most && mayReplace(nodes[i], nodes[best], now);
        mask |= good && (slow >>> i & 1) == 0 ? 1L << i : 0;
      }
    }
    return mask;
  }

  /** Whether this is a mirror, and a replica at home is silent but has not long been slow. */
  final boolean standsIn(int replica, long now) {
    return replica >= home
        && IntStream.range(0, home)
            .anyMatch(
                i -> (slow >>> i & 1) == 0 && nodes[i].silenceNanos(now) > NodeState.SILENT_NANOS);
  }

  private void judgeSpeeds() {
    double fastest = Double.POSITIVE_INFINITY;
    for (NodeState node : nodes) {
      fastest = Math.min(fastest, node.typical.atLeastQuickest());
    }
    for (int i = 0; i < nodes.length; i++) {
      boolean isSlow = TypicalTime.isSlow(nodes[i].typical.nanos(), fastest, (slow >>> i & 1) != 0);
      slow = isSlow ? slow | 1L << i : slow & ~(1L << i);
    }
  }
}
