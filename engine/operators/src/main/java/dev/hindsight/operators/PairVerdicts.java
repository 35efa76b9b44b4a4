package dev.hindsight.operators;

import java.util.Arrays;

/**
 * Remembers for the pairs of a start and an end that large batches bring whether a path connects
 * them. A join often brings the same few pairs again and again, and then each costs one look-up.
 */
final class PairVerdicts {
  private static final int REMEMBERED_BATCHES = 8;

  /** About what a row costs in a search of known edges. */
  private static final double SEARCH_LOOK_UPS = 2;

  private static final byte CONNECTED = 1;
  private static final byte APART = 2;

  private final PathGraph graph;
  private final KnownPaths known;
  private final Run run;
  private final int[] slots;
  private final Payoff payoff = new Payoff();
  private TupleSet pairs;

  /** By pair; 0 if it has none yet. */
  private byte[] verdicts = {};

  PairVerdicts(PathGraph graph) {
    this.graph = graph;
    known = new KnownPaths(graph);
    run = graph.run;
    Plan.Closure plan = graph.plan;
    slots = Arrays.copyOf(plan.carried(), plan.carried().length + 2);
    slots[slots.length - 2] = plan.start();
    slots[slots.length - 1] = plan.end();
    pairs = new TupleSet(slots.length);
  }

  /** Passes on the rows that have a path from their start to their end. */
  boolean filter(Batch rows, Sink sink) {
    if (!graph.isLarge(rows) || payoff.skip(rows.size()) > 0) {
      return new PathSearch(graph, known, rows, sink, (_, _) -> {}).complete();
    }
    int[] numbers = numbersOf(rows);
    int[] connected = new int[rows.size()];
    int[] unknown = new int[rows.size()];
    int connectedCount = 0;
    int unknownCount = 0;
    for (int row = 0; row < numbers.length; row++) {
      connected[connectedCount] = row;
      unknown[unknownCount] = row;
      connectedCount += verdicts[numbers[row]] == CONNECTED ? 1 : 0;
      unknownCount += verdicts[numbers[row]] == 0 ? 1 : 0;
    }
    PathSearch.Listener noting =
        (at, isConnected) -> verdicts[numbers[unknown[at]]] = isConnected ? CONNECTED : APART;
    return rows.keep(connected, connectedCount).pushTo(sink)
        && (unknownCount == 0
            || new PathSearch(graph, known, rows.keep(unknown, unknownCount), sink, noting)
                .complete());
  }

  private int[] numbersOf(Batch rows) {
    if (pairs.size() > REMEMBERED_BATCHES * run.batchRows()) {
      run.release(JoinTable.bytes(slots.length, pairs.size()));
      pairs = new TupleSet(slots.length);
      Arrays.fill(verdicts, (byte) 0);
    }
    int before = pairs.size();
    int[] numbers = new int[rows.size()];
    pairs.expect(numbers.length).addAll(rows.columns(slots), 0, numbers.length, numbers);
    run.reserve(JoinTable.bytes(slots.length, pairs.size() - before));
    payoff.found(
        numbers.length - (pairs.size() - before), numbers.length, SEARCH_LOOK_UPS, pairs.size());
    if (verdicts.length < pairs.size()) {
      verdicts = Arrays.copyOf(verdicts, 2 * pairs.size());
    }
    return numbers;
  }
}
