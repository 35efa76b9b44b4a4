package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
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
    if (isKnown && members.inlineRows(next) > 0) {
      return thenInline(next);
    }
    boolean isFlat = operator instanceof MatchOperator || operator instanceof FilterOperator;
    Prospect longer =
        new Prospect(this, next, members.guess(next, placed), isFlat ? 1 : NESTED_COST);
    longer.unknown |= members.fresh(next, placed);
    return longer;
  }

  private Prospect then(int next, Finding finding) {
    long most = members.needsOneMatch(next, placed) ? 1 : Long.MAX_VALUE;

    Prospect longer = new Prospect(this, next, fanOut(finding.degrees, most), 1);
    if (members.isLeaf(next, placed)) {
      longer.weigh(finding.degrees, most);
    } else {
      longer.untaken = finding;
    }
    return longer;
  }

  private Prospect thenInline(int next) {
    long[] degrees = new long[weights.length];
    int[][] values =
        scouts.through(
            members.operators[next], columns, weights, members.inlineRows(next), degrees);
    Prospect longer = new Prospect(this, next, fanOut(degrees, Long.MAX_VALUE), 1);
    if (members.fresh(next, placed) == 0) {
      longer.weigh(degrees, Long.MAX_VALUE);
    } else {
      longer.goOn(values, degrees);
    }
    return longer;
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
      goOn(untaken.extend(columns), untaken.degrees);
      untaken = null;
    }
  }

  private void goOn(int[][] longer, long[] degrees) {
    double[] heavier = Arrays.copyOf(weights, weights.length);
    boolean any = false;
    for (int scout = 0; scout < heavier.length; scout++) {
      heavier[scout] *= Scouts.isUnderWay(longer, scout) ? (double) degrees[scout] : 0;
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
