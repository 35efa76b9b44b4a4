package dev.hindsight.operators;

import org.jspecify.annotations.Nullable;

/**
 * One query's search for the best order of a join across stores. It is the {@link Lookahead} of a
 * local join, but each pattern that the scouts try costs a round, and no rows are in hand: another
 * order starts from nothing.
 */
public final class RemoteOrderSearch {
  private static final int LEAST_SCOUTS = 16;
  private static final int MOST_SCOUTS = 128;

  /**
   * All members in an order.
   *
   * @param fanOuts what the scouts saw at each
   * @param cost in index look-ups
   */
  public record Order(int[] members, double[] fanOuts, double cost) {}

  private final ConjunctionMembers members;
  private final Lookahead lookahead;
  private final ShardRun run;
  private final PatternLocations patternLocations;
  private int scouts;
  private CostedPrefix start;

  /** Prepares for a run that is about to read so many entries. */
  public RemoteOrderSearch(
      Plan.Conjunction plan, ShardRun run, PatternLocations patternLocations, long entries) {
    members = new ConjunctionMembers(plan);
    lookahead =
        new Lookahead(members, run, Batch.unit(patternLocations.slots()), new SideJoins(), 0);
    this.run = run;
    this.patternLocations = patternLocations;
    scouts = scoutsFor((double) entries);
    start = lookahead.start(new JoinSample(run, scouts, patternLocations, 0, 1), scouts);
  }

  private static int scoutsFor(double cost) {
    return Math.clamp(Lookahead.scoutsFor(cost), LEAST_SCOUTS, MOST_SCOUTS);
  }

  /**
   * Hears that an order has met a long list, which scouts may well miss.
   *
   * @param suspects the members that it may belong to; the widest is taken to have it
   */
  public void met(int[] order, long suspects, long entries) {
    CostedPrefix widest = null;
    CostedPrefix at = start;
    for (int i = 0; (suspects & ~at.placed) != 0; i++) {
      at = at.then(order[i]);
      if ((suspects >>> at.member & 1) != 0 && (widest == null || at.rows > widest.rows)) {
        widest = at;
      }
    }
    // One that they see for themselves, they may also see a way to drop.
    if (widest != null && 2 * widest.rows < entries) {
      lookahead.met(order[0], widest, entries);
    }
  }

  /** The cheapest order, or null if there are too many to weigh. It may begin as {@code first}. */
  public @Nullable Order best(int first) {
    CostedPrefix end = lookahead.cheapestStart(start, first);
    // A short list may lead to much more, which deserves a closer look.
    if (end != null && scoutsFor(end.cost) >= 2 * scouts) {
      scouts = scoutsFor(end.cost);
      start = lookahead.start(new JoinSample(run, scouts, patternLocations, 0, 1), scouts);
      end = lookahead.cheapestStart(start, first);
    }
    if (end == null) {
      return null;
    }
    int[] order = new int[members.count];
    double[] fanOuts = new double[members.count];
    int at = 0;
    for (JoinStep step = lookahead.legs(end); step != null; step = step.next(), at++) {
      order[at] = step.member();
      fanOuts[at] = step.fanOut();
    }
    return new Order(order, fanOuts, end.cost);
  }

  /** What an order costs from a member on. It is followed only until that passes {@code enough}. */
  public double costFrom(int[] order, int member, double enough) {
    CostedPrefix at = start;
    double before = Double.POSITIVE_INFINITY;
    for (int next : order) {
      before = next == member ? at.cost : before;
      at = lookahead.withHubs(at.then(next), order[0]);
      if (at.least() - before > enough) {
        break;
      }
    }
    return at.least() - before;
  }
}
