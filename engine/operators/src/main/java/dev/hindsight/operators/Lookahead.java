package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest way to finish a conjunction, as a shortest path through the sets of its
 * members. It grows orders from the rows in hand and from every other start at once, and always
 * extends the cheapest. So {@link JoinSample} never go where it already costs more than the best
 * way.
 */
final class Lookahead {
  private static final int LEAST_SCOUTS = 4;
  private static final int MOST_SCOUTS = 256;
  private static final int LEAST_EXTENSIONS = 64;
  private static final int MOST_EXTENSIONS = 4_096;

  // How much cheaper a way must look than going on, since samples err and changes waste some work.
  private static final double DETOUR_MARGIN = 1.15;
  private static final double RESTART_MARGIN = 1.3;

  /** A member that nothing waits for runs at once if its fan-out is below this. */
  private static final double REDUCING = 0.8;

  /** Up to this fan-out it runs where the rows are fewest, and past it last. */
  private static final double NEUTRAL = 1.25;

  /**
   * A pattern that has stopped before reading a row's matches.
   *
   * @param ofRow about how many those are
   * @param inAll the same with those of the batch's earlier rows
   * @param firstMember where the order that led here began
   */
  record Halt(
      JoinStep step,
      Batch rows,
      int row,
      long ofRow,
      long inAll,
      int firstMember,
      boolean mayRestart) {}

  /** An order, about how many look-ups it saves and takes, and the sides that it counts on. */
  record Advice(JoinStep step, double saving, double cost, List<SideJoins.Expected> sides) {}

  /** An order. One that restarts has its {@code first} member; for the rows in hand that is -1. */
  private record Way(CostedPrefix end, int first, double price) implements Comparable<Way> {
    boolean restarts() {
      return first >= 0;
    }

    @Override
    public int compareTo(Way other) {
      return Double.compare(price, other.price);
    }
  }

  /**
   * A long list that an order has met, and that scouts from the same start may well miss.
   *
   * @param rows what led to it. An order that brings fewer meets as much less of it.
   */
  private record Hub(int first, int member, long fresh, long matches, double rows) {}

  private final ConjunctionMembers members;
  private final ShardRun run;
  private final Batch input;

  private final SideJoins sides;
  private final long readsBefore;

  /**
   * The reads so far. A new start must promise to save twice as many, so that errors cannot add up.
   */
  private long sunk;

  private long startsWithHubs;

  private final int[][] state = {new int[1], new int[1]};
  private final List<Hub> hubs = new ArrayList<>();

  private final PriorityQueue<Way> open = new PriorityQueue<>();

  Lookahead(
      ConjunctionMembers members, ShardRun run, Batch input, SideJoins sides, long readsBefore) {
    this.sides = sides;
    this.readsBefore = readsBefore;
    this.members = members;
    this.run = run;
    this.input = input;
  }

  /** The best order for the rows from the halt on, or for the whole input. */
  Advice advise(Halt halt) {
    long pending = halt.inAll + (halt.rows.size() - halt.row);
    int scouts = scoutsFor((double) pending);
    sunk = run.probes() + run.entries() - readsBefore;
    met(halt);
    CostedPrefix here = begin(halt, scouts);
    Way way = search(halt.step.placed(), pending);
    // A step that is short may lead to much more, which deserves a closer look.
    if (way != null && scoutsFor(way.price) >= 3 * scouts) {
      here = begin(halt, scoutsFor(way.price));
      way = search(halt.step.placed(), (long) way.price);
    }
    if (way == null) {
      return new Advice(halt.step, 0, Double.POSITIVE_INFINITY, List.of());
    }
    // The order under way is followed only until it has clearly lost.
    double bar = DETOUR_MARGIN * way.price;
    CostedPrefix onward = here;
    for (JoinStep leg = halt.step;
        leg != null && onward.least() <= bar + LookaheadThreshold.WORTHWHILE_SAVING;
        leg = leg.next()) {
      onward = onward.then(leg.member());
    }
    CostedPrefix best = onward.least() <= bar ? onward : way.end;
    return new Advice(legs(best), onward.least() - best.least(), best.cost, best.sides());
  }

  /** The scouts of a join that has no rows in hand. */
  CostedPrefix start(JoinSample scouts, int count) {
    return sample(scouts, count, 0, input, 0, 0);
  }

  /** Notes that an order from {@code first} has so many matches where it ends. */
  void met(int first, CostedPrefix end, long matches) {
    CostedPrefix before = requireNonNull(end.previous);
    met(new Hub(first, end.member, members.fresh(end.member, before.placed), matches, before.rows));
  }

  /** Notes the long list at which a run has halted. */
  void met(Halt halt) {
    int member = halt.step.member();
    long fresh = members.fresh(member, halt.step.placed());
    met(new Hub(halt.firstMember, member, fresh, halt.inAll, Double.MIN_NORMAL));
  }

  private void met(Hub hub) {
    hubs.add(hub);
    startsWithHubs |= 1L << hub.first;
  }

  /** The cheapest whole order that begins at a constant or as {@code first}, if one is found. */
  @Nullable CostedPrefix cheapestStart(CostedPrefix start, int first) {
    open.clear();
    for (long firsts = members.ready(0); firsts != 0; firsts &= firsts - 1) {
      int member = Long.numberOfTrailingZeros(firsts);
      if (member == first
          || members.inlineRows(member) > 0
          || (members.operators[member] instanceof MatchOperator pattern && pattern.isAnchored())) {
        offer(start.then(member), member);
      }
    }
    Way way = search(0, MOST_EXTENSIONS / 16);
    return way == null ? null : way.end;
  }

  static int scoutsFor(double cost) {
    // A search for a dear join also weighs more orders, so its scouts must grow more slowly.
    double wanted = Math.min(Math.sqrt(cost) / 2, 2 * Math.cbrt(cost));
    return Math.clamp((long) wanted, LEAST_SCOUTS, MOST_SCOUTS);
  }

  /** The cheapest whole order, or null if there are more than the stake is worth. */
  private @Nullable Way search(long inHand, long stake) {
    TupleSet settled = new TupleSet(2).expect(LEAST_EXTENSIONS / 4);
    // A new start that leads to the rows in hand is no better for having missed their hubs.
    if (inHand != 0) {
      settle(settled, inHand, true);
    }
    long present = members.present(input);
    while (settled.size() < Math.clamp(stake, LEAST_EXTENSIONS, MOST_EXTENSIONS)) {
      Way way = open.remove();
      if (way.end.placed == members.all) {
        return way;
      }
      if (settle(settled, way.end.placed, way.restarts())) {
        run.spend(members.count);
        extend(way, present);
      }
    }
    return null;
  }

  private boolean settle(TupleSet settled, long placed, boolean restarts) {
    state[0][0] = (int) placed;
    state[1][0] = restarts ? 1 : 0;
    return settled.addIfNew(state, 0);
  }

  /** Offers the first step of every way, and returns the rows in hand. */
  private CostedPrefix begin(Halt halt, int count) {
    open.clear();
    JoinSample scouts = new JoinSample(run, count, null, ~sides.dear(), input.size());
    JoinStep leg = halt.step;
    // A row that brings most of the matches must not be missed, nor be taken for the usual one.
    int onHub = 2 * halt.ofRow > halt.inAll ? count / 2 : 0;
    CostedPrefix here = sample(scouts, count, leg.placed(), halt.rows, halt.row, onHub);
    long nexts =
        leg.placed() == 0
            ? members.ready(0)
            : sensible(leg.placed(), members.present(halt.rows), !halt.mayRestart);
    for (; nexts != 0; nexts &= nexts - 1) {
      offer(here.then(Long.numberOfTrailingZeros(nexts)), -1);
    }
    if (halt.mayRestart) {
      CostedPrefix start = start(scouts, count);
      for (long firsts = members.ready(0); firsts != 0; firsts &= firsts - 1) {
        int member = Long.numberOfTrailingZeros(firsts);
        // Scouts see nothing past a union, so only experience speaks for that.
        if (members.operators[member] instanceof MatchOperator
            || (members.walks(member) && scouts.isThorough())
            || members.inlineRows(member) > 0
            || (startsWithHubs >>> member & 1) != 0) {
          offer(start.then(member), member);
        }
      }
    }
    return here;
  }

  /** Sends some scouts to the row {@code from}, and spreads the others over the rest. */
  private CostedPrefix sample(
      JoinSample scouts, int count, long placed, Batch rows, int from, int onHub) {
    int onFirst = rows.size() - from == 1 ? count : onHub;
    int first = onFirst == 0 ? from : from + 1;
    double stride = (double) (rows.size() - first) / Math.max(1, count - onFirst);
    int[] picked = new int[count];
    double[] weights = new double[count];
    for (int at = 0; at < count; at++) {
      picked[at] = at < onFirst ? from : first + (int) ((at - onFirst + 0.5) * stride);
      weights[at] = at < onFirst ? 1.0 / onFirst : stride;
    }
    return new CostedPrefix(members, scouts, placed, rows.select(picked, count), weights);
  }

  private void offer(CostedPrefix sampled, int first) {
    CostedPrefix end = first >= 0 ? withHubs(sampled, first) : sampled;
    open.add(
        new Way(end, first, first >= 0 ? RESTART_MARGIN * end.least() + 2 * sunk : end.least()));
  }

  /** What scouts saw of an order from {@code first}, with the hubs that runs have met. */
  CostedPrefix withHubs(CostedPrefix sampled, int first) {
    CostedPrefix end = sampled;
    CostedPrefix before = requireNonNull(sampled.previous);
    for (Hub hub : hubs) {
      if (hub.first == first
          && hub.member == end.member
          && hub.fresh == members.fresh(end.member, before.placed)) {
        end = end.givingAtLeast(hub.matches * Math.min(1, before.rows / hub.rows));
      }
    }
    return end;
  }

  /** Leaves have their obvious places, so only the other members make orders branch. */
  private void extend(Way way, long present) {
    CostedPrefix end = way.end;
    long branching = 0;
    CostedPrefix leaf = null;
    for (long rest = sensible(end.placed, present, true); rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      if (end.isLeaf(member)) {
        CostedPrefix longer = end.then(member);
        leaf = leaf == null || urgency(longer) > urgency(leaf) ? longer : leaf;
      } else {
        branching |= 1L << member;
      }
    }
    if (leaf != null && (branching == 0 || urgency(leaf) > 0)) {
      offer(leaf, way.first);
      return;
    }
    for (; branching != 0; branching &= branching - 1) {
      offer(end.then(Long.numberOfTrailingZeros(branching)), way.first);
    }
  }

  /** Positive for a leaf that is likely to drop rows, or can do nothing else. */
  private double urgency(CostedPrefix leaf) {
    return leaf.onlyChecks() ? NEUTRAL - Math.min(1, leaf.fanOut) : REDUCING - leaf.fanOut;
  }

  /**
   * The members that are ready, but for patterns that share no variable with the rows, as long as
   * others do.
   *
   * @param anyAnchored whether a pattern with a constant will do all the same
   */
  private long sensible(long placed, long present, boolean anyAnchored) {
    long ready = members.ready(placed);
    long bound = members.bound(placed) | present;
    long joining = 0;
    long anchored = 0;
    for (long rest = ready; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      if (!(members.operators[member] instanceof MatchOperator pattern)
          || (members.mentions(member) & bound) != 0) {
        joining |= 1L << member;
      } else if (pattern.isAnchored()) {
        anchored |= 1L << member;
      }
    }
    long sensible = joining | (anyAnchored || joining == 0 ? anchored : 0);
    return sensible == 0 ? ready : sensible;
  }

  /** The order, with each leaf that only adds a value moved to where the rows are fewest. */
  JoinStep legs(CostedPrefix end) {
    List<CostedPrefix> steps = new ArrayList<>();
    for (CostedPrefix at = end; at.previous != null; at = at.previous) {
      steps.addFirst(at);
    }
    List<CostedPrefix> order = new ArrayList<>();
    long moved = 0;
    for (CostedPrefix step : steps) {
      CostedPrefix follows = narrowest(step, moved);
      moved |= follows == null ? 0 : 1L << step.member;
      order.add(follows == null ? order.size() : order.indexOf(follows) + 1, step);
    }
    int[] inTurn = new int[order.size()];
    double[] fanOuts = new double[inTurn.length];
    for (int at = 0; at < inTurn.length; at++) {
      inTurn[at] = order.get(at).member;
      fanOuts[at] = order.get(at).fanOut;
    }
    return JoinStep.of(members, inTurn, fanOuts);
  }

  /** The earlier step that this one should follow directly, if any, of those not moved. */
  private @Nullable CostedPrefix narrowest(CostedPrefix step, long moved) {
    CostedPrefix before = step.previous;
    if (before == null || step.fanOut > NEUTRAL || !before.isLeaf(step.member)) {
      return null;
    }
    long fresh = members.fresh(step.member, before.placed);
    CostedPrefix narrowest = null;
    for (CostedPrefix at = before.previous;
        at != null
            && at.previous != null
            && members.fresh(step.member, at.placed) == fresh
            && members.isReady(step.member, at.placed);
        at = at.previous) {
      if ((moved >>> at.member & 1) == 0
          && NEUTRAL * at.rows < (narrowest == null ? before : narrowest).rows) {
        narrowest = at;
      }
    }
    return narrowest;
  }
}
