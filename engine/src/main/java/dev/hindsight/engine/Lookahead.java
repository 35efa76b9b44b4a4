package dev.hindsight.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest way to finish a conjunction, as a shortest path through the sets of its
 * members. It grows orders from the rows in hand and from every other start at once, and always
 * extends the cheapest. So {@link Scouts} never go where it already costs more than the best way.
 */
final class Lookahead {
  private static final int LEAST_SCOUTS = 4;
  private static final int MOST_SCOUTS = 64;
  private static final int LEAST_EXTENSIONS = 64;
  private static final int MOST_EXTENSIONS = 4_096;

  // How much cheaper a way must look than going on, since samples err and changes waste some work.
  private static final double DETOUR_MARGIN = 1.15;
  private static final double RESTART_MARGIN = 2.5;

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
      Leg leg, Batch rows, int row, long ofRow, long inAll, int firstMember, boolean mayRestart) {}

  /** An order, which is known to cost at least {@code floor}. */
  private record Way(
      Prospect end, int first, boolean restarts, double margin, double floor, double price) {}

  private final Members members;
  private final ShardRun run;
  private final Batch input;

  /** By first member, what an order that was given up would have cost at least. */
  private final double[] floors;

  private final PriorityQueue<Way> open =
      new PriorityQueue<>(Comparator.comparingDouble(Way::price));

  Lookahead(Members members, ShardRun run, Batch input) {
    this.members = members;
    this.run = run;
    this.input = input;
    floors = new double[members.count];
  }

  /** The best order for the rows from the halt on, or for the whole input. */
  Leg best(Halt halt) {
    long pending = halt.inAll + (halt.rows.size() - halt.row);
    open.clear();
    begin(halt, Math.clamp((long) Math.sqrt((double) pending) / 2, LEAST_SCOUTS, MOST_SCOUTS));
    Set<Long> settled = new HashSet<>();
    long present = members.present(input);
    int extensions = Math.clamp(pending, LEAST_EXTENSIONS, MOST_EXTENSIONS);
    while (settled.size() < extensions) {
      Way way = open.remove();
      Prospect end = way.end;
      if (end.placed == members.all) {
        if (way.restarts) {
          floors[halt.firstMember] = Math.max(way.price, (double) pending);
        }
        return legs(end);
      }
      if (settled.add(way.restarts ? ~end.placed : end.placed)) {
        run.spend(members.count);
        for (Prospect longer : extensions(end, present)) {
          offer(longer, way.first, way.restarts, way.margin, way.floor);
        }
      }
    }
    return halt.leg;
  }

  private void begin(Halt halt, int count) {
    Scouts scouts = new Scouts(run, count);
    Leg leg = halt.leg;
    // A row that brings most of the matches must not be missed, nor be taken for the usual one.
    int onHub = 2 * halt.ofRow > halt.inAll ? count / 2 : 0;
    Prospect here = sample(scouts, count, leg.placed(), halt.rows, halt.row, onHub);
    offer(here.then(leg.member()), leg.member(), false, 1, 0);
    long others = members.ready(leg.placed()) & ~(1L << leg.member());
    if (leg.placed() != 0) {
      others &= joining(leg.placed(), members.present(halt.rows));
    }
    for (; others != 0; others &= others - 1) {
      int member = Long.numberOfTrailingZeros(others);
      offer(here.then(member), member, false, DETOUR_MARGIN, 0);
    }
    if (halt.mayRestart) {
      Prospect start = sample(scouts, count, 0, input, 0, 0);
      long firsts = members.ready(0) & ~(Long.bitCount(leg.placed()) == 1 ? leg.placed() : 0);
      for (; firsts != 0; firsts &= firsts - 1) {
        int member = Long.numberOfTrailingZeros(firsts);
        // Scouts see nothing past a member that is no pattern, so only experience speaks for that.
        if (members.operators[member] instanceof MatchOperator || floors[member] > 0) {
          offer(start.then(member), member, true, RESTART_MARGIN, floors[member]);
        }
      }
    }
  }

  /** Sends some scouts to the row {@code from}, and spreads the others over the rest. */
  private Prospect sample(Scouts scouts, int count, long placed, Batch rows, int from, int onHub) {
    int onFirst = rows.size() - from == 1 ? count : onHub;
    int first = onFirst == 0 ? from : from + 1;
    double stride = (double) (rows.size() - first) / Math.max(1, count - onFirst);
    int[] picked = new int[count];
    double[] weights = new double[count];
    Arrays.setAll(
        picked, at -> at < onFirst ? from : first + (int) ((at - onFirst + 0.5) * stride));
    Arrays.setAll(weights, at -> at < onFirst ? 1.0 / onFirst : stride);
    return new Prospect(members, scouts, placed, rows.select(picked, count), weights);
  }

  /** Each row of an unfinished order will be looked up at least once more. */
  private void offer(Prospect end, int first, boolean restarts, double margin, double floor) {
    double cost = end.cost + (end.placed == members.all ? 0 : end.rows);
    open.add(new Way(end, first, restarts, margin, floor, margin * Math.max(floor, cost)));
  }

  /** Leaves have their obvious places, so only the other members make orders branch. */
  private List<Prospect> extensions(Prospect end, long present) {
    long ready = members.ready(end.placed);
    long joining = ready & joining(end.placed, present);
    long branching = 0;
    Prospect leaf = null;
    for (long rest = joining == 0 ? ready : joining; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      if (members.isLeaf(member, end.placed)) {
        Prospect longer = end.then(member);
        leaf = leaf == null || urgency(longer) > urgency(leaf) ? longer : leaf;
      } else {
        branching |= 1L << member;
      }
    }
    if (leaf != null && (branching == 0 || urgency(leaf) > 0)) {
      return List.of(leaf);
    }
    List<Prospect> longer = new ArrayList<>();
    for (; branching != 0; branching &= branching - 1) {
      longer.add(end.then(Long.numberOfTrailingZeros(branching)));
    }
    return longer;
  }

  /** Positive for a leaf that is likely to drop rows, or can do nothing else. */
  private double urgency(Prospect leaf) {
    boolean onlyChecks = members.fresh(leaf.member, leaf.placed & ~(1L << leaf.member)) == 0;
    return (onlyChecks ? NEUTRAL : REDUCING) - leaf.fanOut;
  }

  /** All members but the patterns that would be scanned whole for each row. */
  private long joining(long placed, long present) {
    long bound = members.bound(placed) | present;
    long joining = 0;
    for (int member = 0; member < members.count; member++) {
      if (!(members.operators[member] instanceof MatchOperator pattern)
          || pattern.isAnchored()
          || (members.mentions(member) & bound) != 0) {
        joining |= 1L << member;
      }
    }
    return joining;
  }

  /** The order, with each leaf that only adds a value moved to where the rows are fewest. */
  private Leg legs(Prospect end) {
    List<Prospect> steps = new ArrayList<>();
    for (Prospect at = end; at.previous != null; at = at.previous) {
      steps.addFirst(at);
    }
    List<Prospect> order = new ArrayList<>();
    for (Prospect step : steps) {
      Prospect follows = narrowest(step);
      order.add(follows == null ? order.size() : order.indexOf(follows) + 1, step);
    }
    return Leg.of(
        members,
        order.stream().mapToInt(step -> step.member).toArray(),
        order.stream().mapToDouble(step -> step.fanOut).toArray());
  }

  /** The earlier step that this one should follow directly, if any. */
  private @Nullable Prospect narrowest(Prospect step) {
    Prospect before = step.previous;
    if (before == null || step.fanOut > NEUTRAL || !members.isLeaf(step.member, before.placed)) {
      return null;
    }
    long fresh = members.fresh(step.member, before.placed);
    Prospect narrowest = null;
    for (Prospect at = before.previous;
        at != null
            && at.previous != null
            && members.fresh(step.member, at.placed) == fresh
            && (members.ready(at.placed) >>> step.member & 1) != 0;
        at = at.previous) {
      if (NEUTRAL * at.rows < (narrowest == null ? before : narrowest).rows) {
        narrowest = at;
      }
    }
    return narrowest;
  }
}
