package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Terms;
import java.util.stream.IntStream;

/**
 * Joins its input to the paths between the ends that each row gives. The searches of one batch
 * share the edges that they read.
 */
public final class PathSearchOperator implements Operator {
  /** With more edges than this many batches hold, the next search starts afresh. */
  private static final int SHARED_BATCHES = 64;

  private final Algebra.PathSearch search;
  private final PathQuery query;
  private final Operator forward;
  private final Operator backward;
  private final int[] givenEnds;

  /** The plans give the edges of rows that bind their starts, and their ends. */
  public PathSearchOperator(Algebra.PathSearch search, Plan forward, Plan backward) {
    this.search = search;
    query = search.query();
    this.forward = Operators.compile(forward);
    this.backward = Operators.compile(backward);
    givenEnds =
        IntStream.concat(
                query.givenSource() ? search.source().slots() : IntStream.empty(),
                query.givenDestination() ? search.destination().slots() : IntStream.empty())
            .toArray();
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Buffer buffer = new Buffer(run, sink);
    SearchedEdges edges = null;
    try {
      for (Batch rows : input.partition(givenEnds)) {
        if (edges != null && edges.size() > SHARED_BATCHES * run.batchRows()) {
          edges.close();
          edges = null;
        }
        if (edges == null) {
          edges = new SearchedEdges(run, query, forward, backward, input.columns().length);
        }
        if (!search(edges, rows, buffer)) {
          return false;
        }
      }
      return buffer.flush();
    } finally {
      if (edges != null) {
        edges.close();
      }
    }
  }

  /** For rows that give the same ends. */
  private boolean search(SearchedEdges edges, Batch rows, Sink sink) {
    int source = query.givenSource() ? node(edges, search.source(), rows) : PathFinder.ANY;
    int destination =
        query.givenDestination() ? node(edges, search.destination(), rows) : PathFinder.ANY;
    if (source == PathFinder.ANY && destination == PathFinder.ANY) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "path:search got a row that binds neither its path:sourceNode nor its path:destinationNode");
    }
    try (BookedInts.Booking memory = new BookedInts.Booking(edges.run)) {
      PathFinder finder = new PathFinder(edges, query, source, destination, memory);
      PathRows found = new PathRows(edges, search, rows, sink);
      boolean wanted =
          (query.kind() == PathQuery.Kind.DISTANCE && query.minLength() == 1)
              ? finder.distances(found::addDistance)
              : found.addAll(finder.paths(), source, destination, memory);
      return wanted && found.flush();
    }
  }

  private static int node(SearchedEdges edges, Operand end, Batch rows) {
    int term =
        end instanceof Operand.Variable(int slot) ? rows.value(slot, 0) : edges.run.constant(end);
    return term == Terms.UNBOUND ? PathFinder.ANY : edges.nodeOf(term);
  }
}
