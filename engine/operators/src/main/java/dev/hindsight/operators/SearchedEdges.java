package dev.hindsight.operators;

import dev.hindsight.algebra.PathQuery;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The edges that some path searches have read, with their labels. Nodes are numbered densely, and
 * edges from 1. An edge may be held several times.
 */
final class SearchedEdges implements AutoCloseable {
  final Run run;

  /** Lists edges by their starts. */
  final Lists outgoing;

  /** Lists edges by their ends. */
  final Lists incoming;

  private final BookedInts.Booking memory;
  private final PathQuery query;
  private final int width;
  private final TupleSet nodes = TupleSet.roomy(1);
  private final BookedInts starts;
  private final BookedInts ends;
  private final BookedInts previous;
  private final List<BookedInts> labels;

  /** For batches of so many slots. */
  SearchedEdges(Run run, PathQuery query, Operator forward, Operator backward, int width) {
    this.run = run;
    this.query = query;
    this.width = width;
    memory = new BookedInts.Booking(run);
    starts = memory.list();
    ends = memory.list();
    previous = memory.list();
    labels = Stream.generate(memory::list).limit(query.labels().size()).toList();
    outgoing = new Lists(forward, query.from(), starts, ends);
    incoming = new Lists(backward, query.to(), ends, starts);
  }

  int size() {
    return starts.size();
  }

  int nodeOf(int term) {
    return nodesOf(new int[] {term}, 1)[0];
  }

  int termOf(int node) {
    return nodes.column(0)[node];
  }

  int start(int edge) {
    return starts.get(edge - 1);
  }

  int end(int edge) {
    return ends.get(edge - 1);
  }

  int label(int edge, int place) {
    return labels.get(place).get(edge - 1);
  }

  private int[] nodesOf(int[] terms, int count) {
    int[] numbers = new int[count];
    long held = nodes.bytes(0);
    nodes.expect(count).addAll(new int[][] {terms}, 0, count, numbers);
    memory.reserve(nodes.bytes(0) - held);
    return numbers;
  }

  private void add(Batch rows) {
    starts.addAll(nodesOf(rows.columns()[query.from()], rows.size()), rows.size());
    ends.addAll(nodesOf(rows.columns()[query.to()], rows.size()), rows.size());
    for (int place = 0; place < labels.size(); place++) {
      int[] column = rows.columns(new int[] {query.labels().get(place)})[0];
      labels.get(place).addAll(column, rows.size());
    }
    run.passed(rows.size());
  }

  @Override
  public void close() {
    memory.close();
  }

  /** The edges at one of their ends. A node has all of its edges here, or none. */
  final class Lists {
    private final Operator step;
    private final int given;
    private final BookedInts near;
    private final BookedInts far;
    private final BookedInts last = memory.list();
    private final BitSet known = new BitSet();

    private Lists(Operator step, int given, BookedInts near, BookedInts far) {
      this.step = step;
      this.given = given;
      this.near = near;
      this.far = far;
    }

    /** The latest of a node's edges, or 0. */
    int last(int node) {
      return last.get(node);
    }

    /** The edge that the same node had before this one, or 0. */
    int previous(int edge) {
      return previous.get(edge - 1);
    }

    int far(int edge) {
      return far.get(edge - 1);
    }

    boolean knows(int node) {
      return known.get(node);
    }

    /**
     * Reads the edges of a range of distinct nodes, a batch of them at a time. It gives up, and
     * returns false, rather than let all edges grow past so many.
     */
    boolean read(BookedInts some, int from, int to, long mostEdges) {
      for (int at = from; at < to; ) {
        int[] asked = new int[Math.min(to - at, run.batchRows())];
        int count = 0;
        for (; at < to && count < asked.length; at++) {
          asked[count] = some.get(at);
          count += knows(asked[count]) ? 0 : 1;
        }
        if (count > 0 && !read(asked, count, mostEdges)) {
          return false;
        }
      }
      return true;
    }

    private boolean read(int[] asked, int count, long mostEdges) {
      int before = size();
      Batch rows =
          new Batch(new int[width][], count)
              .with(given, Batch.gather(nodes.column(0), asked, count));
      step.run(
          run,
          rows,
          found -> {
            add(found);
            return size() <= mostEdges;
          });
      if (size() > mostEdges) {
        Stream.concat(Stream.of(starts, ends), labels.stream()).forEach(it -> it.truncate(before));
        return false;
      }
      for (int edge = before + 1; edge <= size(); edge++) {
        int node = near.get(edge - 1);
        previous.add(last.get(node));
        last.set(node, edge);
      }
      for (int at = 0; at < count; at++) {
        known.set(asked[at]);
      }
      return true;
    }
  }
}
