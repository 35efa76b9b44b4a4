package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Walks random graphs that are large enough for all lanes, several instalments and many batches,
 * and compares the rows with those of one plain search for each start. Nodes are bare numbers.
 */
class RandomPathsTest extends OnSmallShard {
  private static final int START = 0;
  private static final int END = 1;
  private static final int FROM = 2;
  private static final int TO = 3;
  private static final int OTHER = 4;
  private static final int COUNT = 5;
  private static final int SLOTS = COUNT + 2;
  private static final int GRAPHS = 60;

  @Test
  void eachRowGetsEachOfItsEndsOnce() {
    for (int seed = 0; seed < GRAPHS; seed++) {
      Case drawn = new Case(seed);
      assertEquals(
          sorted(drawn.expectedEnds()),
          sorted(drawn.run(drawn.path(false), false, END)),
          "seed " + seed);
    }
  }

  @Test
  void mergedStartsGiveTheSameSetOfRows() {
    for (int seed = 0; seed < GRAPHS; seed++) {
      Case drawn = new Case(seed);
      drawn.mergeInto(seed % 3 == 0 ? 1 : seed % 3 == 1 ? 3 : 100);
      assertEquals(
          new TreeSet<>(drawn.expectedEnds()),
          new TreeSet<>(drawn.run(drawn.path(true), false, END)),
          "seed " + seed);
    }
  }

  @Test
  void aLaterBatchOfMergedStartsLeavesOutWhatAnEarlierOneGave() {
    for (int seed = 0; seed < GRAPHS; seed++) {
      Case drawn = new Case(seed);
      drawn.mergeInto(1);
      List<Long> rows = drawn.run(drawn.path(true), false, END);
      assertEquals(new TreeSet<>(rows).size(), rows.size(), "seed " + seed);
    }
  }

  @Test
  void rowsThatKnowBothEndsPassIfThoseAreConnected() {
    for (int seed = 0; seed < GRAPHS; seed++) {
      Case drawn = new Case(seed);
      assertEquals(
          drawn.rowsWhere(row -> drawn.reach(drawn.starts[row]).get(drawn.ends[row])),
          sorted(drawn.run(drawn.path(false), true, START)),
          "seed " + seed);
    }
  }

  @Test
  void rowsPassIfTheyLeadToAGoal() {
    for (int seed = 0; seed < GRAPHS; seed++) {
      Case drawn = new Case(seed);
      int every = 2 + seed * seed / 8;
      Operator goal =
          (_, rows, sink) -> rows.where(row -> rows.value(END, row) % every == 0).pushTo(sink);
      if (drawn.transitive) {
        assertEquals(
            drawn.rowsWhere(
                row -> drawn.reach(drawn.starts[row]).stream().anyMatch(end -> end % every == 0)),
            sorted(
                drawn.run(
                    new Plan.Reaches(drawn.path(false), new Plan.External(goal)), false, START)),
            "seed " + seed);
      }
    }
  }

  @Test
  void countsAreThoseOfTheListedPairs() {
    for (int seed = 0; seed < GRAPHS; seed++) {
      Case drawn = new Case(seed);
      drawn.mergeInto(1 + seed % 4);
      if (drawn.transitive) {
        assertEquals(
            sorted(drawn.expectedEnds()),
            sorted(drawn.run(new Plan.PathCount(drawn.path(false), true, COUNT), false, END)),
            "seed " + seed);
        assertEquals(
            sorted(
                drawn.expectedEnds().stream()
                    .map(row -> row >>> Integer.SIZE << Integer.SIZE)
                    .toList()),
            sorted(drawn.run(new Plan.PathCount(drawn.path(false), false, COUNT), false, END)),
            "seed " + seed);
      }
    }
  }

  private static List<Long> sorted(List<Long> rows) {
    return rows.stream().sorted().toList();
  }

  private static long pair(int other, int node) {
    return (long) other << Integer.SIZE | node;
  }

  /** A graph, a kind of path and some rows. */
  private final class Case {
    private final Random random;
    private final int nodes;
    private final int batchRows;
    private final boolean reflexive;
    private final boolean transitive;
    private final List<List<Integer>> successors = new ArrayList<>();
    private final List<List<Integer>> predecessors = new ArrayList<>();
    private final int[] starts;
    private final int[] ends;
    private int[] others;

    Case(int seed) {
      random = new Random(31L * seed);
      nodes = 20 + random.nextInt(600);
      batchRows = new int[] {1, 5, 16, 150, 1024}[seed % 5];
      reflexive = random.nextBoolean();
      transitive = random.nextInt(5) > 0;
      for (int node = 0; node <= nodes; node++) {
        successors.add(new ArrayList<>());
        predecessors.add(new ArrayList<>());
      }
      // Few edges lead back in some graphs, so that those have many components.
      double backwards = new double[] {0, 0.02, 0.5}[random.nextInt(3)];
      for (int left = random.nextInt(1, 9) * nodes; left > 0; left -= 1 + random.nextInt(2)) {
        int first = node();
        int second = node();
        boolean turned = first < second == random.nextDouble() < backwards;
        successors.get(turned ? second : first).add(turned ? first : second);
        predecessors.get(turned ? first : second).add(turned ? second : first);
      }
      starts = IntStream.generate(this::node).limit(1 + random.nextInt(200)).toArray();
      int kind = random.nextInt(3);
      ends =
          IntStream.of(starts)
              .map(it -> kind == 0 ? it : kind == 1 ? node() : 1 + it % 3)
              .toArray();
      others = IntStream.rangeClosed(1, starts.length).toArray();
    }

    private int node() {
      return 1 + random.nextInt(nodes);
    }

    void mergeInto(int groups) {
      others = random.ints(starts.length, 1, 1 + groups).toArray();
    }

    Plan.Closure path(boolean merges) {
      return new Plan.Closure(
          START,
          END,
          step(FROM, TO, successors),
          FROM,
          TO,
          reflexive,
          transitive,
          slots(),
          nodes % 3 == 0 ? null : step(TO, FROM, predecessors),
          merges);
    }

    private static Plan step(int given, int found, List<List<Integer>> edges) {
      return new Plan.External(
          (run, rows, sink) ->
              new Pairs(run, rows, 0, sink, (left, far, size) -> left.with(found, far.clone()))
                  .addAll(
                      row -> {
                        var rest = edges.get(rows.value(given, row)).iterator();
                        return () -> rest.hasNext() ? rest.next() : -1;
                      }));
    }

    BitSet reach(int start) {
      BitSet reached = new BitSet();
      Deque<Integer> queue = new ArrayDeque<>(successors.get(start));
      while (!queue.isEmpty()) {
        int node = queue.remove();
        if (!reached.get(node) && transitive) {
          queue.addAll(successors.get(node));
        }
        reached.set(node);
      }
      reached.set(start, reflexive || reached.get(start));
      return reached;
    }

    List<Long> expectedEnds() {
      return IntStream.range(0, starts.length)
          .boxed()
          .flatMap(row -> reach(starts[row]).stream().mapToObj(end -> pair(others[row], end)))
          .toList();
    }

    List<Long> rowsWhere(IntFunction<Boolean> test) {
      return IntStream.range(0, starts.length)
          .filter(test::apply)
          .mapToObj(row -> pair(others[row], starts[row]))
          .toList();
    }

    /** Gives the plan the rows in batches, all on their way to one destination. */
    List<Long> run(Plan plan, boolean withEnds, int shown) {
      Batch all =
          new Batch(new int[SLOTS][], starts.length).with(START, starts).with(OTHER, others);
      Batch input = withEnds ? all.with(END, ends) : all;
      Operator batches =
          (_, _, sink) ->
              IntStream.range(0, Math.ceilDiv(input.size(), batchRows))
                  .mapToObj(
                      at ->
                          input.range(at * batchRows, Math.min(input.size(), (at + 1) * batchRows)))
                  .allMatch(sink::accept);
      Plan sequence =
          new Plan.Sequence(
              List.of(
                  Plan.Stage.uncounted(new Plan.External(batches)), Plan.Stage.uncounted(plan)));
      List<Long> output = new ArrayList<>();
      assertTrue(
          Operators.compile(sequence)
              .run(
                  new TestRun(batchRows, Long.MAX_VALUE),
                  Batch.unit(SLOTS),
                  rows -> {
                    long[] counts = RowCounts.of(rows, COUNT);
                    for (int row = 0; row < rows.size(); row++) {
                      output.addAll(
                          Collections.nCopies(
                              (int) counts[row],
                              pair(rows.value(OTHER, row), rows.value(shown, row))));
                    }
                    return true;
                  }));
      return output;
    }
  }
}
