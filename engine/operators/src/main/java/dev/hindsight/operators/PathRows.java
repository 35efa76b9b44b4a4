package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.Arrays;

/** Turns the paths of one search into solutions, and joins them to the rows that asked for it. */
final class PathRows {
  private final SearchedEdges edges;
  private final Algebra.PathSearch search;
  private final PathQuery query;
  private final Batch input;
  private final Sink sink;

  /** The ends that are variables, and then the outputs. */
  private final int[] slots;

  private int[][] columns;
  private int capacity;
  private int size;

  /** The ids of small numbers, which most rows repeat. */
  private final int[] numbers = new int[64];

  PathRows(SearchedEdges edges, Algebra.PathSearch search, Batch input, Sink sink) {
    this.edges = edges;
    this.search = search;
    this.input = input;
    this.sink = sink;
    query = search.query();
    slots = search.slots().toArray();
    columns = new int[slots.length][0];
  }

  /** The ends are those that the search was given. */
  boolean addAll(FoundPaths paths, int source, int destination, BookedInts.Booking memory) {
    boolean numbersByPair =
        source == PathFinder.ANY ? query.givenSource() : query.givenDestination();
    // By the node at the end that was open: the length of its shortest paths, and their number.
    BookedInts shortest = memory.list();
    BookedInts counts = memory.list();
    for (int length = 1; length <= paths.longest(); length++) {
      BookedInts steps = paths.ofLength(length);
      for (int at = 0; at < steps.size(); at += length) {
        int first = PathSteps.tail(edges, steps.get(at));
        int last = PathSteps.head(edges, steps.get(at + length - 1));
        int far = source == PathFinder.ANY ? first : destination == PathFinder.ANY ? last : 0;
        boolean isFirst = shortest.get(far) == 0;
        if (isFirst) {
          shortest.set(far, length);
        }
        if (query.kind() == PathQuery.Kind.DISTANCE) {
          if (isFirst && !addDistance(first, last, length)) {
            return false;
          }
        } else if (query.kind() == PathQuery.Kind.ALL || shortest.get(far) == length) {
          int series = numbersByPair ? far : 0;
          int index = number(counts.get(series));
          counts.set(series, counts.get(series) + 1);
          for (int place = 0; place < length; place++) {
            if (!add(first, last, length, index, place, Math.abs(steps.get(at + place)))) {
              return false;
            }
          }
        }
      }
    }
    return true;
  }

  boolean addDistance(int source, int destination, int length) {
    return add(source, destination, length, Terms.UNBOUND, 0, 0);
  }

  private boolean add(int source, int destination, int length, int index, int place, int edge) {
    if (size == capacity) {
      capacity = Math.max(8, 2 * capacity);
      Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], capacity));
    }
    int column = 0;
    if (search.source() instanceof Operand.Variable) {
      columns[column++][size] = edges.termOf(source);
    }
    if (search.destination() instanceof Operand.Variable) {
      columns[column++][size] = edges.termOf(destination);
    }
    for (PathQuery.Output output : query.outputs()) {
      columns[column++][size] =
          switch (output.field()) {
            case START -> edges.termOf(edges.start(edge));
            case END -> edges.termOf(edges.end(edge));
            case LABEL -> edges.label(edge, output.label());
            case PATH_INDEX -> index;
            case EDGE_INDEX -> number(place);
            case LENGTH -> number(length);
          };
    }
    return ++size < edges.run.batchRows() || flush();
  }

  private int number(int value) {
    if (value < numbers.length && numbers[value] != Terms.UNBOUND) {
      return numbers[value];
    }
    int id = edges.run.terms().intern(Term.integer(value));
    if (value < numbers.length) {
      numbers[value] = id;
    }
    return id;
  }

  boolean flush() {
    JoinTable table = new JoinTable(slots);
    table.addAll(columns, size);
    edges.run.passed(size);
    columns = new int[slots.length][0];
    capacity = 0;
    size = 0;
    return table.join(edges.run, input, sink);
  }
}
