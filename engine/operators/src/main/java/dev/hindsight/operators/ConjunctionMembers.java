package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members of a conjunction, and the orders in which they may run. A set of members is a mask,
 * and so is a set of variables, each by its place in {@link #slots}.
 */
final class ConjunctionMembers {
  private static final double UNKNOWN_FAN_OUT = 8;

  /** Of a path that was planned to test its end, and would have to list its ends instead. */
  private static final double UNKNOWN_REACH = 1e5;

  final int count;
  final long all;
  final Operator[] operators;

  /** Whether they keep their order. */
  final boolean isFixed;

  /** The members that are never part of a {@link Branch}. */
  final long pinned;

  /** The members that read no index. */
  final long inline;

  /** The members that walk a path from a constant or one variable, to one other variable. */
  final long walks;

  /** The sets of variables that are needed in one row. */
  final long[] readers;

  /** Null if every solution must be listed. */
  final @Nullable Components components;

  private final Plan.Conjunction plan;
  private final int[] slots;
  private final long given;
  private final long kept;
  private final long[] mentions;
  private final long[] binds;
  private final long[] needs;
  private final long[] after;

  /** Of a pattern, the variables that are its subject or object. Of any other member, none. */
  private final long[] ends;

  private final double[] domains;

  // The unions of those, for any set of members.
  private final Unions allMentions;
  private final Unions allBinds;

  ConjunctionMembers(Plan.Conjunction plan) {
    this(plan, false, 0);
  }

  ConjunctionMembers(Plan.Conjunction plan, boolean isFixed, long pinned) {
    this.isFixed = isFixed;
    this.pinned = pinned;
    this.plan = plan;
    List<Plan.Member> members = plan.members();
    count = members.size();
    slots = mentionedBy(members);
    if (count == 0
        || count > Plan.Conjunction.MAX_MEMBERS
        || slots.length > Plan.Conjunction.MAX_VARIABLES) {
      throw Decoder.malformed("the size of a conjunction");
    }
    all = (1L << count) - 1;
    List<Plan> plans = members.stream().map(Plan.Member::plan).toList();
    operators = Operators.compileInTurn(plans);
    for (Operator operator : operators) {
      if (operator instanceof MatchOperator pattern) {
        pattern.filteredBy(plans);
      }
    }
    given = mask(plan.given());
    kept = mask(plan.kept());
    mentions = new long[count];
    binds = new long[count];
    needs = new long[count];
    after = new long[count];
    ends = new long[count];
    for (int at = 0; at < count; at++) {
      Plan.Member member = members.get(at);
      mentions[at] = mask(member.mentions());
      binds[at] = mask(member.binds());
      needs[at] = mask(member.needs());
      after[at] = member.after();
      if (operators[at] instanceof MatchOperator pattern) {
        ends[at] = mask(new int[] {pattern.slot(0), pattern.slot(2)});
      }
    }
    allMentions = new Unions(mentions);
    allBinds = new Unions(binds);
    long readingNoIndex = 0;
    for (int at = 0; at < count; at++) {
      readingNoIndex |= inlineRows(at) > 0 ? 1L << at : 0;
    }
    inline = readingNoIndex;
    long walking = 0;
    for (int at = 0; at < count; at++) {
      walking |= isWalk(at) ? 1L << at : 0;
    }
    walks = walking;
    Plan.Merging merging = plan.merging();
    components = merging == null ? null : new Components(this);
    readers =
        merging == null ? new long[0] : merging.readers().stream().mapToLong(this::mask).toArray();
    domains = merging == null ? new double[0] : merging.domains();
  }

  /** In order, each once. */
  private static int[] mentionedBy(List<Plan.Member> members) {
    int length = 0;
    for (Plan.Member member : members) {
      length += member.mentions().length;
    }
    int[] all = new int[length];
    for (Plan.Member member : members) {
      length -= member.mentions().length;
      System.arraycopy(member.mentions(), 0, all, length, member.mentions().length);
    }
    Arrays.sort(all);
    for (int slot : all) {
      if (length == 0 || all[length - 1] != slot) {
        all[length++] = slot;
      }
    }
    return Arrays.copyOf(all, length);
  }

  private Plan.Member get(int member) {
    return plan.members().get(member);
  }

  private boolean isWalk(int member) {
    return get(member).plan() instanceof Plan.Sequence(var stages)
        && !isFixed
        && Long.bitCount(needs[member]) <= 1
        && Long.bitCount(mentions[member] & ~needs[member]) == 1
        && stages.stream()
            .anyMatch(it -> it.plan() instanceof Plan.Closure path && path.carried().length == 0);
  }

  boolean walks(int member) {
    return (walks >>> member & 1) != 0;
  }

  /** The slot at which one of the {@link #walks} starts, or {@link MatchOperator#NO_SLOT}. */
  int walkStart(int member) {
    return needs[member] == 0 ? MatchOperator.NO_SLOT : slotsOf(needs[member])[0];
  }

  int walkEnd(int member) {
    return slotsOf(mentions[member] & ~needs[member])[0];
  }

  /** The most rows that a member which reads no index gives for a row; 0 for any other member. */
  int inlineRows(int member) {
    return switch (get(member).plan()) {
      case Plan.Filter _, Plan.Bind _ -> 1;
      case Plan.Values values -> values.rows().size();
      default -> 0;
    };
  }

  long mentions(int member) {
    return mentions[member];
  }

  long mentionsOf(long members) {
    return allMentions.of(members);
  }

  /** The members that must run before one. */
  long after(int member) {
    return after[member];
  }

  /** The variables that some members may bind for a reader, once others have run. */
  long read(long members, long placed) {
    return mentionsOf(members) & ~bound(placed) & kept;
  }

  /** It is there if there are {@link #components}. */
  Plan.Merging merging() {
    return requireNonNull(plan.merging());
  }

  /** Whether a step may give one row with a count, in place of equal ones. */
  boolean mayCount() {
    return mayMerge() && isCounted();
  }

  boolean mayDropRepeats() {
    return mayMerge() && !isCounted();
  }

  private boolean mayMerge() {
    return components != null && merging().leastRows() != Integer.MAX_VALUE;
  }

  /**
   * Whether a side that ends with some members placed only needs its keys: nothing reads its own
   * variables, and the rows before it bind the others.
   *
   * @param outer the variables that some of those rows bind
   */
  boolean needsOnlyKeys(long side, long outer, long before, long placed) {
    return mayMerge()
        && (side & ~outer & live(placed)) == 0
        && (side & outer & ~bound(before)) == 0;
  }

  boolean isCounted() {
    return merging().counted();
  }

  /** About how many values some variables can have together in rows that match some members. */
  double domain(long variables, long matched) {
    double product = 1;
    for (long rest = variables; rest != 0; rest &= rest - 1) {
      int slot = slots[Long.numberOfTrailingZeros(rest)];
      double least = Double.POSITIVE_INFINITY;
      for (long some = matched; some != 0; some &= some - 1) {
        int member = Long.numberOfTrailingZeros(some);
        if (2 * member + 1 < domains.length && operators[member] instanceof MatchOperator pattern) {
          least = pattern.slot(0) == slot ? Math.min(least, domains[2 * member]) : least;
          least = pattern.slot(2) == slot ? Math.min(least, domains[2 * member + 1]) : least;
        }
      }
      product *= least;
    }
    return product;
  }

  /** The variables that every row binds once some members have run. */
  long bound(long placed) {
    return given | allBinds.of(placed);
  }

  /** The variables that some rows of a batch bind. */
  long present(Batch batch) {
    long present = 0;
    for (int variable = 0; variable < slots.length; variable++) {
      present |= batch.column(slots[variable]) == null ? 0 : 1L << variable;
    }
    return present;
  }

  /** The members that may run next. */
  long ready(long placed) {
    long ready = 0;
    long bound = bound(placed);
    for (long rest = all & ~placed; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      ready |= ((after[member] & ~placed) | (needs[member] & ~bound)) == 0 ? 1L << member : 0;
    }
    return ready;
  }

  boolean isReady(int member, long placed) {
    return (after[member] & ~placed) == 0
        && (needs[member] == 0 || (needs[member] & ~bound(placed)) == 0);
  }

  /** The members from whose running next no other gains anything, but fewer rows. */
  long leaves(long placed) {
    long once = 0;
    long shared = 0;
    long awaited = 0;
    for (long rest = all & ~placed; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      shared |= once & mentions[member];
      once |= mentions[member];
      awaited |= after[member];
    }
    shared &= ~bound(placed);
    long leaves = 0;
    for (long rest = all & ~placed & ~awaited; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      leaves |= (mentions[member] & shared) == 0 ? 1L << member : 0;
    }
    return leaves;
  }

  /**
   * The patterns that close a cycle with this one, if it runs next: like it, they lead from what is
   * bound to one of its new variables.
   */
  long rivals(int member, long placed) {
    long bound = bound(placed);
    long fresh = (ends[member] & bound) == 0 ? 0 : mentions[member] & ~bound;
    long rivals = 0;
    for (long rest = fresh == 0 ? 0 : all & ~placed & ~(1L << member);
        rest != 0;
        rest &= rest - 1) {
      int other = Long.numberOfTrailingZeros(rest);
      if ((mentions[other] & fresh) != 0
          && (ends[other] & bound) != 0
          && ((after[other] & ~placed) | (needs[other] & ~bound)) == 0) {
        rivals |= 1L << other;
      }
    }
    return rivals;
  }

  /** Those of a member's {@link #rivals} with which it can run as an {@link Intersection}. */
  long intersected(int member, long placed) {
    long partners = 0;
    for (long rest = isPlain(member) ? rivals(member, placed) : 0; rest != 0; rest &= rest - 1) {
      int other = Long.numberOfTrailingZeros(rest);
      partners |= isPlain(other) ? 1L << other : 0;
    }
    return partners;
  }

  private boolean isPlain(int member) {
    return operators[member] instanceof MatchOperator pattern && pattern.isPlain();
  }

  /**
   * Rearranges an order of the last members, with their fan-outs, so that each pattern that has
   * {@link #rivals} is followed by one. The two then run as an {@link Intersection}.
   */
  void closeCyclesAtOnce(int[] order, double[] fanOuts) {
    long placed = all;
    for (int member : order) {
      placed &= ~(1L << member);
    }
    for (int at = 0; at + 2 < order.length; placed |= 1L << order[at++]) {
      long rivals = intersected(order[at], placed);
      for (int later = at + 1; rivals != 0 && later < order.length; later++) {
        int member = order[later];
        if ((rivals >>> member & 1) != 0) {
          double fanOut = fanOuts[later];
          System.arraycopy(order, at + 1, order, at + 2, later - at - 1);
          System.arraycopy(fanOuts, at + 1, fanOuts, at + 2, later - at - 1);
          order[at + 1] = member;
          fanOuts[at + 1] = fanOut;
          break;
        }
      }
    }
  }

  /**
   * Whether it can follow members with these variables, with no others bound and for all rows at
   * once.
   */
  boolean extendsSide(int member, long side) {
    if (walks(member)) {
      return needs[member] != 0 && (needs[member] & ~side) == 0;
    }
    return operators[member] instanceof MatchOperator
        ? (ends[member] & side) != 0
        : (mentions[member] & ~side) == 0
            && get(member).plan() instanceof Plan.Filter(var condition)
            && condition.isDeterministic();
  }

  /** The columns of all but some variables. */
  @SuppressWarnings("NullAway") // Columns may be missing.
  int[][] without(int[][] columns, long variables) {
    int[][] rest = columns.clone();
    for (long left = variables; left != 0; left &= left - 1) {
      rest[slots[Long.numberOfTrailingZeros(left)]] = null;
    }
    return rest;
  }

  /** The variables of a member that are not yet certain. */
  long fresh(int member, long placed) {
    return mentions[member] & ~bound(placed);
  }

  /** Whether one match for each row is enough, if the member runs next. */
  boolean needsOneMatch(int member, long placed) {
    return plan.distinct() && (fresh(member, placed) & live(placed | 1L << member)) == 0;
  }

  /** The slots that nothing reads after the member, if it runs next. */
  int[] dead(int member, long placed) {
    return slotsOf(mentions[member] & ~live(placed | 1L << member));
  }

  int[] slotsOf(long variables) {
    long rest = variables;
    int[] own = new int[Long.bitCount(rest)];
    for (int i = 0; i < own.length; i++, rest &= rest - 1) {
      own[i] = slots[Long.numberOfTrailingZeros(rest)];
    }
    return own;
  }

  /** Whether its counts are of the rows that really passed, and not of those that history needs. */
  boolean countsAnywhere() {
    return get(0).isCountedAnywhere();
  }

  /** The member's counter, if it is counted in this place. */
  int counter(int member, long placed) {
    if (get(member).isCountedAnywhere()) {
      return Plan.Member.anywhere(get(member).item());
    }
    return isAsPlanned(member, placed) ? get(member).item() : Plan.Stage.UNCOUNTED;
  }

  /** The member's fan-out if it runs next, for want of a sample. */
  double guess(int member, long placed) {
    double planned = get(member).fanOut();
    if (isAsPlanned(member, placed)) {
      return planned;
    }
    return fresh(member, placed) == 0
        ? Math.min(planned, 1)
        : Math.max(planned, walks(member) ? UNKNOWN_REACH : UNKNOWN_FAN_OUT);
  }

  private boolean isAsPlanned(int member, long placed) {
    return fresh(member, placed) == fresh(member, (1L << member) - 1);
  }

  /** The variables that are still needed once some members have run. */
  long live(long placed) {
    return kept | allMentions.of(all & ~placed);
  }

  private long mask(int[] some) {
    long mask = 0;
    for (int slot : some) {
      int variable = Arrays.binarySearch(slots, slot);
      mask |= variable < 0 ? 0 : 1L << variable;
    }
    return mask;
  }

  /** The union of some members' masks, from a table for each four members. */
  private static final class Unions {
    private final long[] table;

    Unions(long[] byMember) {
      table = new long[16 * Math.max(2, Math.ceilDiv(byMember.length, 4))];
      for (int at = 0; at < table.length; at++) {
        int member = at / 16 * 4 + Integer.numberOfTrailingZeros(at % 16);
        table[at] =
            at % 16 == 0 || member >= byMember.length ? 0 : table[at & (at - 1)] | byMember[member];
      }
    }

    long of(long members) {
      // Most joins have up to eight members, and a loop would cost them more than its reads.
      long union = table[(int) members & 15] | table[16 + ((int) members >>> 4 & 15)];
      long rest = members >>> 8;
      for (int at = 32; rest != 0 && at < table.length; at += 16, rest >>>= 4) {
        union |= table[at + ((int) rest & 15)];
      }
      return union;
    }
  }
}
