package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The first members of an order, with the rows and the cost that {@link Scouts} predict. */
final class Prospect {
  // In index look-ups.
  private static final double MATCH_COST = 0.5;
  private static final double NESTED_COST = 3;

  final @Nullable Prospect previous;
  final int member;
  final long placed;
  final double rows;
  final double fanOut;
  final double cost;

  private final ConjunctionMembers members;
  private final Scouts scouts;

  /** How many rows each scout stands for, in proportion. */
  private double[] weights;

  private int[][] columns;

  /** Matches that the scouts have yet to take. Most prospects are dropped before they need to. */
  private @Nullable Finding untaken;

  /** Variables whose values the scouts do not know. */
  private long unknown;

  /** Starts at some rows of a batch, each of which stands for its weight in rows. */
  Prospect(ConjunctionMembers members, Scouts scouts, long placed, Batch sample, double[] weights) {
    this.members = members;
    this.scouts = scouts;
    this.placed = placed;
    this.weights = weights;
    previous = null;
    member = -1;
    columns = sample.columns();
    double sum = 0;
    for (double weight : weights) {
      sum += weight;
    }
    rows = sum;
    fanOut = 1;
    cost = 0;
  }

  private Prospect(Prospect previous, int member, double fanOut, double costPerRow) {
    this.previous = previous;
    this.member = member;
    this.fanOut = fanOut;
    members = previous.members;
    scouts = previous.scouts;
    weights = previous.weights;
    columns = previous.columns;
    unknown = previous.unknown;
    placed = previous.placed | 1L << member;
    rows = previous.rows * fanOut;
    cost = previous.cost + previous.rows * costPerRow + rows * MATCH_COST;
  }

  /** What any order that begins so will cost: each row will be looked up at least once more. */
  double least() {
    return placed == members.all ? cost : cost + rows;
  }

  /** The same, where its last member is known to give so many rows. */
  Prospect givingAtLeast(double least) {
    if (rows >= least) {
      return this;
    }
    Prospect before = requireNonNull(previous);
    Prospect wider = new Prospect(before, member, least / before.rows, 1);
    wider.untaken = untaken;
    wider.unknown = unknown;
    return wider;
  }

  /** This order with one more member. What scouts cannot try is as the planner expected. */
  Prospect then(int next) {
    takeMatches();
    Operator operator = members.operators[next];
    boolean isKnown = (members.mentions(next) & unknown) == 0;
    if (isKnown && operator instanceof MatchOperator pattern) {
      return then(next, scouts.at(next, pattern, columns, !members.isLeaf(next, placed)));
    }
    if (isKnown && operator instanceof FilterOperator) {
      BitSet passing = scouts.passing(operator, columns, weights);
      long alive = Arrays.stream(weights).filter(weight -> weight > 0).count();
      Prospect fewer = new Prospect(this, next, (passing.cardinality() + 0.5) / (alive + 1), 1);
      if (!passing.isEmpty()) {
        fewer.weigh(scout -> passing.get(scout) ? 1 : 0);
      }
      return fewer;
    }
    boolean isFlat = operator instanceof MatchOperator || operator instanceof FilterOperator;
    Prospect longer =
        new Prospect(this, next, members.guess(next, placed), isFlat ? 1 : NESTED_COST);
    longer.unknown |= members.fresh(next, placed);
    return longer;
  }

  private Prospect then(int next, Finding finding) {
    long most = members.needsOneMatch(next, placed) ? 1 : Long.MAX_VALUE;
    double before = 0;
    double after = 0;
    int alive = 0;
    for (int scout = 0; scout < weights.length; scout++) {
      before += weights[scout];
      after += weights[scout] * Math.min(most, finding.degrees[scout]);
      alive += weights[scout] > 0 ? 1 : 0;
    }
    // That no scout found a match does not mean that no row will.
    Prospect longer = new Prospect(this, next, after > 0 ? after / before : 0.5 / (alive + 1), 1);
    if (!members.isLeaf(next, placed)) {
      longer.untaken = finding;
    } else if (after > 0) {
      longer.weigh(scout -> Math.min(most, finding.degrees[scout]));
    }
    return longer;
  }

  /**
   * Where each row has a scout, it matters which of them a test drops: that may be the one that
   * leads to a hub. In a mere sample, those that are dropped still tell of the others.
   */
  private void weigh(IntToLongFunction matches) {
    if (requireNonNull(previous).rows <= weights.length) {
      double[] before = weights;
      weights = new double[before.length];
      Arrays.setAll(weights, scout -> before[scout] * matches.applyAsLong(scout));
    }
  }

  private void takeMatches() {
    if (untaken == null) {
      return;
    }
    int[][] longer = untaken.extend(columns);
    double[] heavier = Arrays.copyOf(weights, weights.length);
    boolean any = false;
    for (int scout = 0; scout < heavier.length; scout++) {
      heavier[scout] *= Scouts.isUnderWay(longer, scout) ? (double) untaken.degrees[scout] : 0;
      any |= heavier[scout] > 0;
    }
    if (any) {
      columns = longer;
      weights = heavier;
    } else {
      unknown |= members.fresh(member, requireNonNull(previous).placed);
    }
    untaken = null;
  }
}
