package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shortcuts that a plan's operators are set to take, read off the plan without running it. A
 * run leaves one out where its rows are too few to gain by it, and may take others in a new order.
 */
public final class Foresight {
  private Foresight() {}

  /** For each member, in the planned order. */
  public static List<Set<Shortcut>> of(Plan.Conjunction join) {
    return of(new ConjunctionMembers(join));
  }

  /** For each stage. */
  public static List<Set<Shortcut>> of(Plan.Pipeline join) {
    return of(new ConjunctionMembers(join.stages(), true, join.pinned()));
  }

  /** The shortcuts of one walk or modifier, without those of the plans that feed it. */
  public static Set<Shortcut> ofStep(Plan plan) {
    return switch (plan) {
      case Plan.Closure path when path.merges() -> Set.of(Shortcut.MERGED_STARTS);
      case Plan.Reaches _ -> Set.of(Shortcut.PATH_TO_GOALS);
      case Plan.PathCount _ -> Set.of(Shortcut.COUNTED_PATH);
      case Plan.Cutoff _ -> Set.of(Shortcut.CUTOFF);
      case Plan.Group group when ObjectCounts.inputOf(group) != null ->
          Set.of(Shortcut.OBJECT_COUNTS);
      default -> Set.of();
    };
  }

  private static List<Set<Shortcut>> of(ConjunctionMembers members) {
    List<Set<Shortcut>> all = new ArrayList<>();
    IntStream.range(0, members.count).forEach(_ -> all.add(EnumSet.noneOf(Shortcut.class)));
    int[] order = IntStream.range(0, members.count).toArray();
    JoinStep before = null;
    for (JoinStep step = JoinStep.of(members, order, new double[order.length]);
        step != null;
        before = step, step = step.next()) {
      if (step.factoring() != null) {
        note(members, before, step, all);
      }
      if (!members.isFixed) {
        noteJoinMethod(members, step, all);
      }
    }
    return all;
  }

  private static void note(
      ConjunctionMembers members,
      @Nullable JoinStep before,
      JoinStep step,
      List<Set<Shortcut>> all) {
    Factoring factoring = requireNonNull(step.factoring());
    if (factoring.merges() && before != null) {
      all.get(before.member()).add(Shortcut.MERGED_ROWS);
    }
    Factoring.Unread unread = factoring.unread();
    if (unread != null) {
      Shortcut branch = members.isCounted() ? Shortcut.COUNTED_BRANCH : Shortcut.TESTED_BRANCH;
      add(all, unread.branch().mask, unread.isLengthOfList() ? Shortcut.LIST_LENGTHS : branch);
    }
    if (factoring.apart() != null && factoring.apart().areManyValued()) {
      factoring.apart().branches().forEach(it -> add(all, it.mask, Shortcut.ZIPPED_BRANCHES));
    }
  }

  private static void noteJoinMethod(
      ConjunctionMembers members, JoinStep step, List<Set<Shortcut>> all) {
    JoinStep next = step.next();
    if (next != null
        && (members.intersected(step.member(), step.placed()) >>> next.member() & 1) != 0
        && Intersection.pays(members, step)) {
      add(all, 1L << step.member() | 1L << next.member(), Shortcut.INTERSECTION);
    }
    long outer = members.bound(step.placed()) & members.live(step.placed());
    List<JoinStep> legs = SideJoin.legsFrom(members, step, outer);
    long side = legs.stream().mapToLong(leg -> 1L << leg.member()).sum();
    boolean onlyKeys =
        members.needsOnlyKeys(members.mentionsOf(side), outer, step.placed(), step.placed() | side);
    add(all, side, onlyKeys ? Shortcut.SIDE_KEYS : Shortcut.SIDE_JOIN);
  }

  private static void add(List<Set<Shortcut>> all, long members, Shortcut shortcut) {
    for (long rest = members; rest != 0; rest &= rest - 1) {
      all.get(Long.numberOfTrailingZeros(rest)).add(shortcut);
    }
  }
}
