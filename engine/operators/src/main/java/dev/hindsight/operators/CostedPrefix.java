package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first members of an order, with the rows and the cost that {@link JoinSample} predict. */
final class CostedPrefix {
  // In index look-ups.
  static final double MATCH_COST = 0.5;
  static final double NESTED_COST = 3;
  private static final double HASH_COST = 0.25;

  /** Of testing a row against {@link SideKeys}, and of keeping it. */
  private static final double KEY_TEST_COST = 0.1;

  /** Of a match that an {@link Intersection} reads and tests. */
  static final double INTERSECTED_COST = 0.15;

  /** A side that begins with fewer only looks cheap, if few scouts miss the hub behind it. */
  private static final int LEAST_SIDE_MATCHES = 16;

  /** More variables are not followed back one by one, which would take exponential time. */
  private static final int MOST_COMBINED = 3;

  final @Nullable CostedPrefix previous;
  final int member;
  final long placed;

  /** The variables that every row binds by now. */
  private final long bound;

  /** The rows that go on, once equal ones have been merged. */
  double rows;

  final double fanOut;

  /** The rows that its last member gives. */
  private final double made;

  /** The rows for which the next member must run at least. */
  private double pending;

  /** The patterns with which its last member may run as an {@link Intersection}. */
  private final long rivals;

  /** With a side that is under way, as if a {@link SideJoin} will end it. */
  double cost;

  private final ConjunctionMembers members;
  private final JoinSample scouts;

  /** How many rows each scout stands for, in proportion. */
  private double[] weights;

  private int[][] columns;

  /** Matches that the scouts have yet to take. Most prospects are dropped before they need to. */
  private @Nullable SampleMatches untaken;

  /** Variables whose values the scouts do not know. */
  private long unknown;

  private @Nullable Side side;

  /** The side that its last member ends, as a {@link SideJoin}, and what that costs to build. */
  private @Nullable Side closed;

  private double closedCost;

  /** Negative until it is needed. */
  private long leaves = -1;

  /**
   * Members that share no variable with the rows before them.
   *
   * @param start the order before them
   * @param variables their own
   * @param outer those of the rows before them
   * @param mostCost past which the cross product is taken after all
   * @param crossCost the order's cost in that case
   */
  private record Side(
      CostedPrefix start, long variables, long outer, double mostCost, double crossCost) {}

  /** Starts at some rows of a batch, each of which stands for its weight in rows. */
  CostedPrefix(
      ConjunctionMembers members, JoinSample scouts, long placed, Batch sample, double[] weights) {
    this.members = members;
    this.scouts = scouts;
    this.placed = placed;
    bound = members.bound(placed);
    this.weights = weights;
    previous = null;
    member = -1;
    columns = sample.columns();
    double sum = 0;
    for (double weight : weights) {
      sum += weight;
    }
    rows = sum;
    made = sum;
    pending = sum;
    rivals = 0;
    fanOut = 1;
    cost = 0;
  }

  private CostedPrefix(CostedPrefix previous, int member, double fanOut, double costPerRow) {
    this.previous = previous;
    this.member = member;
    this.fanOut = fanOut;
    members = previous.members;
    scouts = previous.scouts;
    weights = previous.weights;
    columns = previous.columns;
    unknown = previous.unknown;
    placed = previous.placed | 1L << member;
    bound = members.bound(placed);
    made = previous.rows * fanOut;
    // A side join lists its rows.
    boolean mayBeSide =
        previous.side != null
            || (previous.rows >= SideJoin.LEAST_ROWS
                && (members.mentions(member) & previous.bound) == 0);
    Components components = mayBeSide ? null : members.components;
    // A member that binds what is read makes its whole component read.
    long component =
        components == null || members.read(1L << member, previous.placed) != 0
            ? 0
            : components.of(member, previous.placed);
    boolean isUnread =
        components != null && component != 0 && components.isUnread(component, previous.placed);
    boolean isLone =
        components != null && isUnread && components.isLonePattern(component, previous.placed);
    double joined =
        isUnread && !isLone ? previous.distinct(members.mentionsOf(component)) : previous.rows;
    double read = joined * (isLone ? Math.min(1, fanOut) : fanOut);
    rows =
        components == null
            ? made
            : Math.min(
                isLone ? read : made, scouts.inputRows() * distinct(members.live(placed), made));
    // An intersection pays for both look-ups at its first pattern, and makes rows at its second.
    boolean closes = (previous.rivals >>> member & 1) != 0;
    rivals =
        previous.side == null && scouts.areAllAtHand()
            ? members.intersected(member, previous.placed)
            : 0;
    pending = rivals != 0 ? 0 : Math.min(rows, read);
    cost =
        (previous.side == null ? previous.cost : previous.side.crossCost)
            + joined * (closes ? 0 : rivals != 0 ? 3 * costPerRow : costPerRow)
            + read * (rivals != 0 ? INTERSECTED_COST : MATCH_COST);
  }

  /** About how many different values the bound ones among some variables have together. */
  private double distinct(long variables) {
    return distinct(variables, rows);
  }

  private double distinct(long some, double most) {
    long variables = some & bound;
    if (previous == null || variables == 0) {
      // What a join is given is taken to be of the kind that its members ask about.
      long given = variables & ~members.mentionsOf(placed);
      return Math.min(
          most, members.domain(variables & ~given, placed) * members.domain(given, members.all));
    }
    long fresh = variables & members.mentions(member) & ~previous.bound;
    if (fresh == 0) {
      double possible = members.domain(variables, 1L << member);
      return Math.min(Math.min(most, possible), previous.distinct(variables));
    }
    double reached = fanOut * previous.distinct(variables | members.mentions(member));
    double possible =
        Long.bitCount(variables) > MOST_COMBINED
            ? members.domain(variables, placed)
            : members.domain(fresh, 1L << member) * previous.distinct(variables);
    return Math.min(most, Math.min(reached, possible));
  }

  /** Whether its last member binds nothing that is read, and so can only drop rows. */
  boolean onlyChecks() {
    long before = placed & ~(1L << member);
    return members.fresh(member, before) == 0
        || (members.components != null && members.components.isLonePattern(1L << member, before));
  }

  /** What any order that begins so will cost: each row will be looked up at least once more. */
  double least() {
    return placed == members.all ? cost : cost + (side == null ? pending : rows / side.start.rows);
  }

  /** The sides that this order counts on. */
  List<SideJoins.Expected> sides() {
    List<SideJoins.Expected> sides = new ArrayList<>(0);
    for (CostedPrefix at = this; at.previous != null; at = at.previous) {
      if (at.closed != null) {
        CostedPrefix first = at;
        while (first.previous != at.closed.start) {
          first = requireNonNull(first.previous);
        }
        long reads = (long) (at.closedCost / (MATCH_COST + HASH_COST));
        sides.add(new SideJoins.Expected(first.member, reads));
      }
    }
    return sides;
  }

  /** See {@link ConjunctionMembers#leaves}. */
  boolean isLeaf(int next) {
    leaves = leaves < 0 ? members.leaves(placed) : leaves;
    return (leaves >>> next & 1) != 0;
  }

  /** This prefix, where its last member is known to give so many rows. */
  CostedPrefix givingAtLeast(double least) {
    if (made >= least) {
      return this;
    }
    CostedPrefix before = requireNonNull(previous);
    CostedPrefix wider = new CostedPrefix(before, member, least / before.rows, 1);
    wider.untaken = untaken;
    wider.unknown = unknown;
    return wider;
  }

  /** This order with one more member. What scouts cannot try is as the optimizer expected. */
  CostedPrefix then(int next) {
    CostedPrefix longer = plainlyThen(next);
    if (side != null) {
      longer.followSide(side, this);
    } else if (rows >= SideJoin.LEAST_ROWS
        && (longer.fanOut >= LEAST_SIDE_MATCHES || scouts.isThorough())
        && scouts.maySideJoin(next)
        && members.operators[next] instanceof MatchOperator) {
      long outer = members.bound(placed) | members.present(new Batch(columns, 0));
      if ((members.mentions(next) & outer) == 0 && members.mentions(next) != 0) {
        longer.extendSide(new Side(this, 0, outer, longer.rows / 4, cost), this);
      }
    }
    return longer;
  }

  private void followSide(Side open, CostedPrefix before) {
    if (!members.extendsSide(member, open.variables)) {
      return;
    }
    if ((members.mentions(member) & open.outer) == 0) {
      extendSide(open, before);
      return;
    }
    if ((members.mentions(member) & before.unknown) != 0) {
      return;
    }
    if (members.operators[member] instanceof MatchOperator pattern) {
      int[][] own = members.without(before.columns, open.outer);
      closeSide(open, before, scouts.at(member, pattern, own, false).degrees);
    } else if (before.mayWalk(member)) {
      closeSide(open, before, scouts.along(members, member, before.columns).degrees);
    }
  }

  /** Its member has such degrees in the side alone, and then joins that to the rows. */
  private void closeSide(Side open, CostedPrefix before, long[] degrees) {
    double keys = before.rows / open.start.rows;
    double hashed = keys * before.fanOut(degrees, Long.MAX_VALUE);
    double own = before.cost - open.start.cost + keys + hashed * (MATCH_COST + HASH_COST);
    boolean onlyTests =
        members.needsOnlyKeys(
            open.variables | members.mentions(member), open.outer, open.start.placed, placed);
    if (own > open.mostCost || hashed > SideJoin.mostRows(scouts.batchRows(), onlyTests) / 2.0) {
      return;
    }
    closed = open;
    closedCost = own;
    if (onlyTests) {
      rows = open.start.rows * -Math.expm1(-made / open.start.rows);
      pending = rows;
      cost = open.start.cost + own + (open.start.rows + rows) * KEY_TEST_COST;
    } else {
      cost = open.start.cost + own + open.start.rows * HASH_COST + rows * MATCH_COST;
    }
  }

  /** Its member runs once, and not for each row before the side. */
  private void extendSide(Side open, CostedPrefix before) {
    double once = before.cost + (cost - open.crossCost) / open.start.rows;
    if (once - open.start.cost <= open.mostCost && placed != members.all) {
      side =
          new Side(
              open.start,
              open.variables | members.mentions(member),
              open.outer,
              open.mostCost,
              cost);
      cost = once;
    }
  }

  private CostedPrefix plainlyThen(int next) {
    takeMatches();
    Operator operator = members.operators[next];
    boolean isKnown = (members.mentions(next) & unknown) == 0;
    if (isKnown && operator instanceof MatchOperator pattern) {
      return then(next, scouts.at(next, pattern, columns, !isLeaf(next)));
    }
    if (isKnown && members.inlineRows(next) > 0) {
      return thenInline(next);
    }
    CostedPrefix walked = isKnown && mayWalk(next) ? thenWalk(next) : null;
    if (walked != null) {
      return walked;
    }
    boolean isFlat = operator instanceof MatchOperator || operator instanceof FilterOperator;
    CostedPrefix longer =
        new CostedPrefix(this, next, members.guess(next, placed), isFlat ? 1 : NESTED_COST);
    longer.unknown |= members.fresh(next, placed);
    return longer;
  }

  private CostedPrefix then(int next, SampleMatches matches) {
    long most = members.needsOneMatch(next, placed) ? 1 : Long.MAX_VALUE;

    double fanOut = fanOut(matches.degrees, most);
    if (most > 1 && scouts.isThorough() && !anyMatches(matches.degrees)) {
      // The few rows that have a match have a whole list.
      fanOut *= scouts.usualList(members, next, placed);
    }
    CostedPrefix longer = new CostedPrefix(this, next, fanOut, 1);
    if (isLeaf(next)) {
      longer.weigh(matches.degrees, most);
    } else {
      longer.untaken = matches;
    }
    return longer;
  }

  private boolean mayWalk(int next) {
    return members.walks(next)
        && scouts.isThorough()
        && (members.walkStart(next) < 0 || columns[members.walkStart(next)] != null);
  }

  /** Null if the path goes too far to tell whether it leads to the scouts' own ends. */
  private @Nullable CostedPrefix thenWalk(int next) {
    WalkSample sample = scouts.along(members, next, columns);
    int end = members.walkEnd(next);
    long[] degrees = columns[end] == null ? sample.degrees : sample.reaching(columns[end]);
    if (degrees == null) {
      return null;
    }
    CostedPrefix longer =
        new CostedPrefix(this, next, fanOut(degrees, Long.MAX_VALUE), NESTED_COST);
    if (columns[end] == null) {
      longer.goOn(new Batch(columns, 0).with(end, sample.draw()).columns(), degrees);
    } else {
      longer.weigh(degrees, Long.MAX_VALUE);
    }
    return longer;
  }

  private CostedPrefix thenInline(int next) {
    long[] degrees = new long[weights.length];
    int[][] values =
        scouts.through(
            members.operators[next], columns, weights, members.inlineRows(next), degrees);
    CostedPrefix longer = new CostedPrefix(this, next, fanOut(degrees, Long.MAX_VALUE), 1);
    if (members.fresh(next, placed) == 0) {
      longer.weigh(degrees, Long.MAX_VALUE);
    } else {
      longer.goOn(values, degrees);
    }
    return longer;
  }

  private boolean anyMatches(long[] degrees) {
    for (int scout = 0; scout < weights.length; scout++) {
      if (weights[scout] > 0 && degrees[scout] > 0) {
        return true;
      }
    }
    return false;
  }

  private double fanOut(long[] degrees, long most) {
    double before = 0;
    double after = 0;
    int alive = 0;
    for (int scout = 0; scout < weights.length; scout++) {
      before += weights[scout];
      after += weights[scout] * Math.min(most, degrees[scout]);
      alive += weights[scout] > 0 ? 1 : 0;
    }
    // That no scout found a match does not mean that no row will.
    return after > 0 ? after / before : 0.5 / (alive + 1);
  }

  /**
   * Where each row has a scout, it matters which of them a test drops: that may be the one that
   * leads to a hub. In a mere sample, those that are dropped still tell of the others.
   */
  private void weigh(long[] degrees, long most) {
    if (requireNonNull(previous).rows <= weights.length) {
      double[] after = new double[weights.length];
      boolean any = false;
      for (int scout = 0; scout < after.length; scout++) {
        after[scout] = weights[scout] * Math.min(most, degrees[scout]);
        any |= after[scout] > 0;
      }
      weights = any ? after : weights;
    }
  }

  private void takeMatches() {
    if (untaken != null) {
      int[][] longer = untaken.extend(columns);
      if (side != null && side.start.placed == requireNonNull(previous).placed) {
        scatter(longer);
      }
      goOn(longer, untaken.degrees);
      untaken = null;
    }
  }

  /** Both lists of a cross product are drawn in order, so only its diagonal would be seen. */
  private void scatter(int[][] longer) {
    int[] order = new int[weights.length];
    int stride = RowIndex.goldenStride(order.length);
    for (int scout = 0, at = member % order.length;
        scout < order.length;
        scout++, at = (at + stride) % order.length) {
      order[scout] = at;
    }
    for (int slot = 0; slot < longer.length; slot++) {
      if (longer[slot] != null && columns[slot] == null) {
        longer[slot] = Batch.gather(longer[slot], order, order.length);
      }
    }
  }

  private void goOn(int[][] longer, long[] degrees) {
    double[] heavier = weights.clone();
    for (int slot = 0; slot < longer.length; slot++) {
      int[] drawn = columns[slot] == null ? longer[slot] : null;
      for (int scout = 0; drawn != null && scout < heavier.length; scout++) {
        heavier[scout] = drawn[scout] == SampleMatches.LOST ? 0 : heavier[scout];
      }
    }
    boolean any = false;
    for (int scout = 0; scout < heavier.length; scout++) {
      heavier[scout] *= (double) degrees[scout];
      any |= heavier[scout] > 0;
    }
    if (any) {
      columns = longer;
      weights = heavier;
    } else {
      unknown |= members.fresh(member, requireNonNull(previous).placed);
    }
  }
}
