package dev.hindsight.query.run;

import dev.hindsight.core.Time;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The nodes that hold a part's tables, as one loop sees them. They may be many, and are there to
 * share the part's load. So the loop takes the nearest in turn, but gives a holder's turn to
 * another that has lately been clearly quicker.
 *
 * <p>Against a mirror they count as one replica, so that it stands in as soon as it would for that.
 */
final class PartHolders extends Holders {
  /** A store that falls silent again so soon works in fits, and one answer proves nothing. */
  private static final long RELAPSE_NANOS = 1_000_000_000;

  /** Whether the near ones are asked in turn. Those that share a machine would gain nothing. */
  private final boolean takeTurns;

  /** The nodes of the part's shards: the store's own, and those of other stores that mirror it. */
  private final List<NodeState> replicas;

  private final List<NodeState> mirrors;

  /** Until when each holder is taken to lack the tables. */
  private final long[] lackingUntilNanos;

  /** Of the part's requests, whichever holder answered. */
  private final TypicalTime typical = new TypicalTime();

  /** Whether that has long been much more than a mirror's. */
  private boolean isOutpaced;

  /** Whether the store is suspect, and the next answer clears it. */
  private boolean endsSuspicion;

  private long suspectedNanos = Time.nanos() - 2 * RELAPSE_NANOS;
  private int passedOver;

  PartHolders(
      NodeState[] nodes,
      int near,
      boolean takeTurns,
      List<NodeState> replicas,
      List<NodeState> mirrors) {
    super(nodes, near, nodes.length);
    this.takeTurns = takeTurns;
    this.replicas = replicas;
    this.mirrors = mirrors;
    lackingUntilNanos = new long[nodes.length];
    Arrays.fill(lackingUntilNanos, Time.nanos());
  }

  /** Notes that a holder is down, or has no current tables. */
  void lacksTables(int holder, long now) {
    lackingUntilNanos[holder] = now + NodeState.FAILED_NANOS;
  }

  private boolean isLacking(int holder, long now) {
    return now - lackingUntilNanos[holder] < 0;
  }

  @Override
  long penalty(int holder, long now) {
    return super.penalty(holder, now) + (isLacking(holder, now) ? NodeState.FAILED_PENALTY : 0);
  }

  /** Of the one whose turn it is and one at random, the former unless it is slower. */
  @Override
  int first(int request, long excluded, long now) {
    if (!takeTurns) {
      return 0;
    }
    int own = Math.floorMod(request, near);
    for (int left = near; left > 1 && (excluded >>> own & 1) != 0; left--) {
      own = (own + 1) % near;
    }
    int other = ThreadLocalRandom.current().nextInt(near);
    return (excluded >>> other & 1) == 0 && nodes()[own].isClearlySlowerThan(nodes()[other], now)
        ? other
        : own;
  }

  @Override
  boolean mayReplace(NodeState other, NodeState best, long now) {
    return super.mayReplace(other, best, now)
        && !(takeTurns && other.isClearlySlowerThan(best, now));
  }

  @Override
  void answered(long tookNanos, long now) {
    typical.add(tookNanos, now);
    if (endsSuspicion) {
      endsSuspicion = false;
      replicas.forEach(node -> node.trust(now));
    }
  }

  /** Whether another store mirrors the part, and answers. */
  boolean hasMirror(long now) {
    for (NodeState mirror : mirrors) {
      if (mirror.penalty(now) < NodeState.SILENT_PENALTY) {
        return true;
      }
    }
    return false;
  }

  /** Takes the whole store for paused, so that its mirror is asked for a while. */
  void suspectStore(long now) {
    if (replicas.stream().noneMatch(node -> node.isSuspect(now))) {
      endsSuspicion = now - suspectedNanos > RELAPSE_NANOS;
      suspectedNanos = now;
    }
    replicas.forEach(node -> node.suspect(now));
  }

  /**
   * Whether to ask a holder, and not the shards. A busy one counts, since the shards would need
   * more requests of the same store.
   */
  boolean hasAnyToAsk(long now) {
    boolean hasMirror = hasMirror(now);
    for (int i = 0; i < nodes().length; i++) {
      NodeState node = nodes()[i];
      if (!isLacking(i, now)
          && (hasMirror
              ? !node.seemsSilent(now)
              : node.silenceNanos(now) <= NodeState.OVERDUE_NANOS)) {
        isOutpaced = TypicalTime.isSlow(typical.nanos(), fastestMirrorNanos(now), isOutpaced);
        // A few requests keep the holders' speed known.
        return !isOutpaced || ++passedOver % REQUESTS_PER_PROBE == 0;
      }
    }
    return false;
  }

  /** This node answers itself far sooner than any other can, which makes no holder slow. */
  private double fastestMirrorNanos(long now) {
    double fastest = Double.POSITIVE_INFINITY;
    for (NodeState mirror : mirrors) {
      if (!mirror.isSelf && mirror.penalty(now) < NodeState.SILENT_PENALTY) {
        fastest = Math.min(fastest, mirror.typical.atLeastQuickest());
      }
    }
    return fastest;
  }

  /** As of the last {@link #hasAnyToAsk}. */
  boolean isOutpaced() {
    return isOutpaced;
  }
}
