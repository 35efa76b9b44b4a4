package dev.hindsight.faults.history;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;

/**
 * A part of an episode in which the ledger or some shards had no majority.
 *
 * @param stores those of the shards
 * @param onlySlowed whether there was a majority, but not without a node that had been slowed down
 */
public record Outage(long from, long to, Reach reach, Set<String> stores, boolean onlySlowed) {
  /** What it stops. */
  public enum Reach {
    /** The requests that need one of its stores. */
    STORES,
    /** Every write too, since fewer than half of the stores can keep the ledger's log. */
    WRITES,
    EVERYTHING
  }

  public boolean stops(boolean write, Collection<String> needed) {
    return reach == Reach.EVERYTHING
        || (write && reach == Reach.WRITES)
        || !Collections.disjoint(stores, needed);
  }
}
