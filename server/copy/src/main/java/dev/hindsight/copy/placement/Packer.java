package dev.hindsight.copy.placement;

import dev.hindsight.copy.placement.GroupCosts.Need;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the pieces of groups, one group after another.
 *
 * <p>A shape that no group covers yet is worth its traffic. One that is covered is still worth a
 * part of that, for the forwards that are saved. So the busiest shapes end up in every group.
 */
final class Packer {
  private static final int PASSES = 2;

  /** Each group past so many must cover this share of the queries, or the search would drag on. */
  private static final int USUAL_GROUPS = 16;

  private static final double LEAST_GAIN = 0.0002;

  /**
   * The names of what only fills a group's spare room. Thousands of rare predicates would fit in
   * that room, but not in the {@link GroupSettings}.
   */
  private static final int MOST_FILLING_NAME_BYTES = 16_000;

  private final GroupCosts workload;
  private final Pieces pieces;
  private final long roomBytes;

  /** Those that can be covered. Shapes that came once stand for those to come. */
  private final List<Need> needs;

  private final int[][] users;

  Packer(GroupCosts workload, long roomBytes) {
    this.workload = workload;
    this.roomBytes = roomBytes;
    pieces = workload.pieces;
    needs =
        workload.needs.stream()
            .filter(need -> need.coverable() && bytes(need) <= roomBytes)
            .toList();
    List<IntStream.Builder> lists =
        IntStream.range(0, pieces.count()).mapToObj(_ -> IntStream.builder()).toList();
    for (int at = 0; at < needs.size(); at++) {
      for (int piece : needs.get(at).pieces()) {
        lists.get(piece).add(at);
      }
    }
    users = lists.stream().map(list -> list.build().toArray()).toArray(int[][]::new);
  }

  /**
   * Adds groups to some that are kept, until all that is worth it is covered.
   *
   * @param again what a shape is worth in a second group, from 0 to 1
   */
  List<BitSet> extend(List<BitSet> kept, int mostGroups, double again) {
    List<BitSet> groups = new ArrayList<>(kept);
    while (groups.size() < mostGroups
        && !needs.stream().allMatch(need -> groups.stream().anyMatch(need::isCoveredBy))) {
      BitSet next = pack(groups, again, new BitSet());
      if (groups.size() >= USUAL_GROUPS && gain(next, groups) < LEAST_GAIN) {
        break;
      }
      groups.add(next);
    }
    // The first groups were packed before it was known what the later ones would cover.
    for (int pass = 0; pass < PASSES; pass++) {
      for (int at = kept.size(); at < groups.size(); at++) {
        BitSet old = groups.remove(at);
        groups.add(at, pack(groups, again, old));
      }
    }
    return groups;
  }

  /** The share of all queries that only this group covers. */
  private double gain(BitSet group, List<BitSet> others) {
    return value(group, values(others, 0));
  }

  private double[] values(List<BitSet> others, double again) {
    return needs.stream()
        .mapToDouble(
            need -> need.share() * (others.stream().anyMatch(need::isCoveredBy) ? again : 1))
        .toArray();
  }

  private BitSet pack(List<BitSet> others, double again, BitSet old) {
    double[] values = values(others, again);
    return fill(
        Stream.of(old, grow(new BitSet(), values), grow(peel(values), values))
            .max(Comparator.comparingDouble(held -> value(held, values)))
            .orElseThrow(),
        others);
  }

  /** Starts with everything, and drops the piece that loses least for its size until it fits. */
  private BitSet peel(double[] values) {
    double[] losses = new double[pieces.count()];
    BitSet held = new BitSet();
    for (int at = 0; at < values.length; at++) {
      for (int piece : needs.get(at).pieces()) {
        losses[piece] += values[at];
        held.set(piece);
      }
    }
    BitSet lost = new BitSet();
    for (long bytes = pieces.bytes(held); bytes > roomBytes; ) {
      int least =
          held.stream()
              .boxed()
              .min(Comparator.comparingDouble(piece -> losses[piece] / (1 + pieces.bytes(piece))))
              .orElseThrow();
      held.clear(least);
      bytes -= pieces.bytes(least);
      for (int user : users[least]) {
        if (!lost.get(user)) {
          lost.set(user);
          Arrays.stream(needs.get(user).pieces()).forEach(piece -> losses[piece] -= values[user]);
        }
      }
    }
    BitSet used = new BitSet();
    for (int at = lost.nextClearBit(0); at < values.length; at = lost.nextClearBit(at + 1)) {
      Arrays.stream(needs.get(at).pieces()).forEach(used::set);
    }
    return used;
  }

  /** Adds the shape that is worth most for what it still lacks, until none fits. */
  private BitSet grow(BitSet held, double[] values) {
    long[] lacking =
        needs.stream()
            .mapToLong(
                need ->
                    Arrays.stream(need.pieces())
                        .filter(piece -> !held.get(piece))
                        .mapToLong(this::weight)
                        .sum())
            .toArray();
    for (long left = roomBytes - pieces.bytes(held); ; ) {
      int best = -1;
      for (int at = 0; at < values.length; at++) {
        if (lacking[at] > 0
            && lacking[at] <= left
            && (best < 0 || values[at] * lacking[best] > values[best] * lacking[at])) {
          best = at;
        }
      }
      if (best < 0) {
        return held;
      }
      left -= lacking[best];
      for (int piece : needs.get(best).pieces()) {
        if (!held.get(piece)) {
          held.set(piece);
          Arrays.stream(users[piece]).forEach(user -> lacking[user] -= weight(piece));
        }
      }
    }
  }

  /** Spends what is left on the pieces that uncovered queries read most, and then on small ones. */
  private BitSet fill(BitSet held, List<BitSet> others) {
    double[] wanted = new double[pieces.count()];
    Arrays.fill(wanted, Double.MIN_NORMAL * roomBytes);
    for (Need need : workload.needs) {
      if (!need.isCoveredBy(held) && others.stream().noneMatch(need::isCoveredBy)) {
        Arrays.stream(need.pieces()).forEach(piece -> wanted[piece] += need.share());
      }
    }
    long left = roomBytes - pieces.bytes(held);
    int nameBytesLeft = MOST_FILLING_NAME_BYTES - unreadNameBytes(held);
    for (int piece :
        IntStream.range(0, pieces.count())
            .filter(piece -> !held.get(piece) && pieces.isPredicate(piece))
            .boxed()
            .sorted(Comparator.comparingDouble(piece -> -wanted[piece] / weight(piece)))
            .toList()) {
      long bytes =
          pieces.with(piece).filter(each -> !held.get(each)).mapToLong(pieces::bytes).sum();
      if (bytes <= left && pieces.nameBytes(piece) <= nameBytesLeft) {
        nameBytesLeft -= pieces.nameBytes(piece);
        pieces.with(piece).forEach(held::set);
        left -= bytes;
      }
    }
    return held;
  }

  /** A group that is packed again keeps what filled it before. */
  private int unreadNameBytes(BitSet held) {
    return held.stream()
        .filter(piece -> pieces.isPredicate(piece) && users[piece].length == 0)
        .map(pieces::nameBytes)
        .sum();
  }

  private double value(BitSet held, double[] values) {
    return IntStream.range(0, values.length)
        .filter(at -> needs.get(at).isCoveredBy(held))
        .mapToDouble(at -> values[at])
        .sum();
  }

  private long bytes(Need need) {
    return Arrays.stream(need.pieces()).mapToLong(this::weight).sum();
  }

  /** Never 0, so that a piece of no size can be lacking too. */
  private long weight(int piece) {
    return Math.max(1, pieces.bytes(piece));
  }
}
