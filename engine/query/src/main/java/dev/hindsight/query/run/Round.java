package dev.hindsight.query.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas for requests that leave together. Those to one node share a packet, which on
 * a small machine costs more than the look-ups that it carries. So they go to as few nodes as will
 * do: first to those that cost no packet, then to whichever can take the most.
 */
final class Round {
  /** A request counts a little more for the replica that it would go to anyway. */
  private static final int VOTE = 1 << 12;

  private static final int FREE = Integer.MAX_VALUE;

  private final List<Holders> shards;
  private final int[] chosen;

  /** For each request that may still move, the mask of the replicas that would do. */
  private final long[] open;

  private Round(List<Holders> shards, long now) {
    this.shards = shards;
    chosen = new int[shards.size()];
    open = new long[shards.size()];
    for (int i = 0; i < chosen.length; i++) {
      chosen[i] = shards.get(i).best(0, now);
      open[i] = shards.get(i).asGoodAs(chosen[i], now);
    }
  }

  /** For each shard, the index of the replica to ask. */
  static int[] choose(List<Holders> shards, long now) {
    Round round = new Round(shards, now);
    for (NodeState next = round.mostWanted(); next != null; next = round.mostWanted()) {
      round.giveAllTo(next);
    }
    return round.chosen;
  }

  /** Null if no node would save a packet. */
  private @Nullable NodeState mostWanted() {
    for (Holders replicas : shards) {
      for (NodeState node : replicas.nodes()) {
        node.votes = 0;
      }
    }
    NodeState best = null;
    int most = 2 * VOTE - 1;
    for (int i = 0; i < open.length; i++) {
      for (long rest = open[i]; rest != 0; rest &= rest - 1) {
        int replica = Long.numberOfTrailingZeros(rest);
        NodeState node = shards.get(i).nodes()[replica];
        if (node.isSelf) {
          return node;
        }
        node.votes = node.hasPacket ? FREE : node.votes + VOTE + (replica == chosen[i] ? 1 : 0);
        if (node.votes > most) {
          best = node;
          most = node.votes;
        }
      }
    }
    return best;
  }

  private void giveAllTo(NodeState node) {
    for (int i = 0; i < open.length; i++) {
      for (long rest = open[i]; rest != 0; rest &= rest - 1) {
        int replica = Long.numberOfTrailingZeros(rest);
        if (shards.get(i).nodes()[replica] == node) {
          chosen[i] = replica;
          open[i] = 0;
        }
      }
    }
  }
}
