package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parts the members that have yet to run into those that unbound variables link, and works out the
 * {@link Factoring} of an order from that.
 */
record Components(ConjunctionMembers members) {
  /** A member with a higher fan-out multiplies rows. */
  static final double MULTIPLYING = 1.25;

  /** A branch with a higher fan-out has several values for some rows. */
  private static final double MANY_VALUED = 1.05;

  /** In look-ups for a row. Dearer work is better done once than shared among cores. */
  private static final double DEAR = 8;

  private static final double MOST_WORTH = 1e6;

  /** The members that a member is linked to, and itself. */
  long of(int member, long placed) {
    long unbound = ~members.bound(placed);
    long component = 1L << member;
    for (long before = 0; before != component; ) {
      before = component;
      long variables = members.mentionsOf(component) & unbound;
      for (long rest = members.all & ~placed; rest != 0; rest &= rest - 1) {
        int other = Long.numberOfTrailingZeros(rest);
        long own = 1L << other | (members.after(other) & ~placed);
        component |= (own & component) != 0 || (members.mentions(other) & variables) != 0 ? own : 0;
      }
    }
    return component;
  }

  /** Whether it only matters how many solutions a component has for each row. */
  boolean isUnread(long component, long placed) {
    return members.read(component, placed) == 0 && (component & members.pinned) == 0;
  }

  /** Reorders members, so that an unread branch is finished once it has begun to multiply rows. */
  void gather(int[] order, double[] fanOuts, long first) {
    long placed = first;
    for (int at = 0; at < order.length; placed |= 1L << order[at++]) {
      long component =
          fanOut(order[at], fanOuts[at], placed) > MULTIPLYING ? of(order[at], placed) : 0;
      if (component == 0 || !isUnread(component, placed)) {
        continue;
      }
      for (int from = at + 1, to = from; from < order.length; from++) {
        int member = order[from];
        double fanOut = fanOuts[from];
        if ((component >>> member & 1) != 0) {
          System.arraycopy(order, to, order, to + 1, from - to);
          System.arraycopy(fanOuts, to, fanOuts, to + 1, from - to);
          order[to] = member;
          fanOuts[to++] = fanOut;
        }
      }
    }
  }

  /** The factoring at one place of an order, or null if there is none. */
  @Nullable Factoring at(int at, int[] order, double[] fanOuts, long placed) {
    boolean merges =
        at > 0
            && leavesRepeats(order[at - 1], fanOuts[at - 1], placed & ~(1L << order[at - 1]))
            && readsIndexForReader(placed);
    Factoring.Unread unread = unread(at, order, fanOuts, placed);
    Factoring.Apart apart = unread == null ? apart(at, order, fanOuts, placed) : null;
    if (!merges && unread == null && apart == null) {
      return null;
    }
    double worth = worth(at, order.length, order, fanOuts, placed);
    boolean keysRepeat =
        unread != null && (members.bound(placed) & ~members.mentionsOf(unread.branch().mask)) != 0;
    return new Factoring(
        merges,
        worth,
        unread,
        apart,
        (merges && worth >= DEAR) || (unread != null && keysRepeat && unread.worth() >= DEAR));
  }

  /**
   * Whether rows that differed before a member, or its matches for one row, may be equal after it.
   */
  private boolean leavesRepeats(int member, double sampled, long placed) {
    long dead = members.mentions(member) & ~members.live(placed | 1L << member);
    if ((dead & (members.bound(placed) | members.mentionsOf(placed))) != 0) {
      return true;
    }
    boolean givesOneRow = isLonePattern(of(member, placed), placed);
    return dead != 0
        && !givesOneRow
        && ((dead & members.bound(placed | 1L << member)) != 0
            || fanOut(member, sampled, placed) > 1);
  }

  /** Whether a component is one unread pattern, which needs its first match or its length alone. */
  boolean isLonePattern(long component, long placed) {
    return Long.bitCount(component) == 1
        && members.operators[Long.numberOfTrailingZeros(component)] instanceof MatchOperator pattern
        && !pattern.repeatsVariable()
        && isUnread(component, placed);
  }

  /** Unread branches are worked out once for each key anyway, so only others gain from a merge. */
  private boolean readsIndexForReader(long placed) {
    for (long rest = members.all & ~placed & ~members.inline; rest != 0; ) {
      long component = of(Long.numberOfTrailingZeros(rest), placed);
      if (!isUnread(component, placed)) {
        return true;
      }
      rest &= ~component;
    }
    return false;
  }

  private Factoring.@Nullable Unread unread(int at, int[] order, double[] fanOuts, long placed) {
    long component = of(order[at], placed);
    int end = at + Long.bitCount(component);
    boolean isLone = isLonePattern(component, placed);
    if (!isUnread(component, placed)
        || (component & ~members.inline) == 0
        || (isLone && (!members.isCounted() || members.fresh(order[at], placed) == 0))) {
      return null;
    }
    for (int later = at; later < end; later++) {
      if ((component >>> order[later] & 1) == 0) {
        return null;
      }
    }
    long keys =
        members.mentionsOf(component) & (members.bound(placed) | members.mentionsOf(placed));
    if (keys != 0 && (members.mentions(order[at]) & keys) == 0) {
      // It begins at its far end, so it is the same for all keys: a side join reads it once.
      return null;
    }
    return new Factoring.Unread(
        new Branch(members, component, placed, order, fanOuts),
        isLone ? 1 : worth(at, end, order, fanOuts, placed),
        isLone,
        (keys & ~members.live(placed | component)) != 0);
  }

  /** The remaining members as branches, if a {@link Zip} of them may give fewer rows. */
  private Factoring.@Nullable Apart apart(int at, int[] order, double[] fanOuts, long placed) {
    if (members.readers.length < 2
        || (members.pinned & ~placed) != 0
        || members.inlineRows(order[at]) > 0) {
      return null;
    }
    boolean firstIsManyValued = false;
    List<Branch> branches = new ArrayList<>();
    int manyValued = 0;
    long taken = placed;
    for (int first = at; first < order.length; first++) {
      if ((taken >>> order[first] & 1) == 0) {
        long branch = readTogether(of(order[first], placed), placed);
        double rows = 1;
        double most = 0;
        long before = placed;
        for (int own = first; own < order.length; before |= 1L << order[own++]) {
          rows *= (branch >>> order[own] & 1) == 0 ? 1 : fanOut(order[own], fanOuts[own], before);
          most = Math.max(most, rows);
        }
        manyValued += most > MANY_VALUED && !isUnread(branch, placed) ? 1 : 0;
        firstIsManyValued |= first == at && manyValued > 0;
        branches.add(new Branch(members, branch, placed, order, fanOuts));
        taken |= branch;
      }
    }
    boolean areManyValued = firstIsManyValued && manyValued > 1;
    int[] ownSlots = ownSlots(placed);
    return areManyValued || ownSlots.length > 0
        ? new Factoring.Apart(List.copyOf(branches), areManyValued, ownSlots)
        : null;
  }

  /**
   * The slots of readers that need nothing from the remaining members, but for those that are
   * shared.
   */
  private int[] ownSlots(long placed) {
    long rest = members.all & ~placed;
    BitSet own = new BitSet();
    BitSet shared = new BitSet();
    Arrays.stream(members.slotsOf(members.mentionsOf(rest))).forEach(shared::set);
    for (int reader = 0; reader < members.readers.length; reader++) {
      BitSet its = (members.readers[reader] & members.read(rest, placed)) == 0 ? own : shared;
      Arrays.stream(members.merging().readers().get(reader)).forEach(its::set);
    }
    own.andNot(shared);
    return own.stream().toArray();
  }

  /** A component, and all that some reader needs in the same row with it. */
  private long readTogether(long component, long placed) {
    long branch = component;
    for (long before = 0; before != branch; ) {
      before = branch;
      long variables = 0;
      for (long reader : members.readers) {
        variables |= (reader & members.read(branch, placed)) != 0 ? reader : 0;
      }
      for (long rest = members.all & ~placed & ~branch; rest != 0; rest &= rest - 1) {
        int other = Long.numberOfTrailingZeros(rest);
        branch |= (members.fresh(other, placed) & variables) != 0 ? of(other, placed) : 0;
      }
    }
    return branch;
  }

  /** About how many look-ups a row costs from one place of an order up to another. */
  private double worth(int from, int to, int[] order, double[] fanOuts, long first) {
    double worth = 0;
    double rows = 1;
    long placed = first;
    for (int at = from; at < to && worth < MOST_WORTH; placed |= 1L << order[at++]) {
      int member = order[at];
      boolean closes =
          at > from
              && (members.intersected(order[at - 1], placed & ~(1L << order[at - 1])) >>> member
                      & 1)
                  != 0;
      worth +=
          (closes ? CostedPrefix.INTERSECTED_COST * rows : rows)
              * (members.operators[member] instanceof MatchOperator
                      || members.inlineRows(member) > 0
                  ? 1
                  : CostedPrefix.NESTED_COST);
      rows *= fanOut(member, fanOuts[at], placed);
      worth += rows * CostedPrefix.MATCH_COST;
    }
    return worth;
  }

  private double fanOut(int member, double sampled, long placed) {
    return sampled > 0 ? sampled : members.guess(member, placed);
  }
}
