package dev.hindsight.copy.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Traffic in terms of pieces, and what it costs on some groups. */
final class GroupCosts {
  /** Processor time over all nodes, where a query on its gateway's own copy takes 1. */
  private static final double FORWARDED_COST = 1.7;

  /** It is 20 on one-core machines, but such queries also make the slowest hundredth. */
  private static final double STORES_COST = 60;

  /** What it costs if the busiest gateway runs one more fair share than the others. */
  private static final double IMBALANCE_COST = 0.5;

  /**
   * Queries with the same needs.
   *
   * @param share of all queries
   * @param coverable false if they also read a store that may not be copied
   */
  record Need(int[] pieces, double share, boolean coverable) {
    boolean isCoveredBy(BitSet held) {
      for (int piece : pieces) {
        if (!held.get(piece)) {
          return false;
        }
      }
      return coverable;
    }
  }

  /** How traffic falls on some groups. */
  static final class Split {
    private final int groups;
    private final long[] masks;
    private final double[] shares;

    private Split(int groups, Map<Long, Double> shareByGroups) {
      this.groups = groups;
      masks = shareByGroups.keySet().stream().mapToLong(Long::longValue).toArray();
      shares = shareByGroups.values().stream().mapToDouble(Double::doubleValue).toArray();
    }

    /** The share that any of a mask of groups covers. */
    double covered(long byGroups) {
      double sum = 0;
      for (int at = 0; at < masks.length; at++) {
        sum += (masks[at] & byGroups) != 0 ? shares[at] : 0;
      }
      return sum;
    }

    /** The share of all queries that one gateway of each group runs on its copy. */
    double[] loads(int[] seats) {
      double[] loads = new double[groups];
      for (int at = 0; at < masks.length; at++) {
        double each = shares[at] / Math.max(1, holders(masks[at], seats));
        for (long rest = masks[at]; rest != 0; rest &= rest - 1) {
          loads[Long.numberOfTrailingZeros(rest)] += each;
        }
      }
      return loads;
    }

    /** The share that needs neither a store nor a forward. */
    double local(int[] seats) {
      double sum = 0;
      for (int at = 0; at < masks.length; at++) {
        sum += shares[at] * holders(masks[at], seats);
      }
      return sum / Math.max(1, Arrays.stream(seats).sum());
    }

    /** The mean cost of a query, given the number of gateways in each group. */
    double cost(int[] seats) {
      long seated = 0;
      for (int group = 0; group < groups; group++) {
        seated |= seats[group] > 0 ? 1L << group : 0;
      }
      double covered = covered(seated);
      double local = local(seats);
      double busiest = Arrays.stream(loads(seats)).max().orElse(0) * Arrays.stream(seats).sum();
      return local
          + FORWARDED_COST * (covered - local)
          + STORES_COST * (1 - covered)
          + IMBALANCE_COST * (busiest - covered);
    }

    private static int holders(long mask, int[] seats) {
      int sum = 0;
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        sum += seats[Long.numberOfTrailingZeros(rest)];
      }
      return sum;
    }
  }

  final Pieces pieces;
  private final double queries;
  final List<Need> needs = new ArrayList<>();

  GroupCosts(NeedCounts traffic, Pieces pieces) {
    this.pieces = pieces;
    queries = traffic.queries();
    traffic
        .seen()
        .forEach(
            (scope, seen) ->
                needs.add(
                    new Need(
                        pieces.of(scope).stream().toArray(),
                        seen.queries() / queries,
                        pieces.mayCopy(scope))));
  }

  /** The standard error of the difference in cost between two sets of groups, by chance alone. */
  double noise(List<BitSet> some, List<BitSet> others) {
    double differing =
        needs.stream()
            .filter(
                need ->
                    some.stream().anyMatch(need::isCoveredBy)
                        != others.stream().anyMatch(need::isCoveredBy))
            .mapToDouble(Need::share)
            .sum();
    return STORES_COST * Math.sqrt(differing / queries);
  }

  Split split(List<BitSet> groups) {
    Map<Long, Double> shareByGroups = new HashMap<>();
    for (Need need : needs) {
      long mask = 0;
      for (int group = 0; group < groups.size(); group++) {
        mask |= need.isCoveredBy(groups.get(group)) ? 1L << group : 0;
      }
      shareByGroups.merge(mask, need.share, Double::sum);
    }
    return new Split(groups.size(), shareByGroups);
  }
}
