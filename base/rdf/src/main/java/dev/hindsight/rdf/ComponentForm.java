package dev.hindsight.rdf;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Writes a component of quads with no labels, so that equal forms prove an isomorphism. It works by
 * individualization and refinement, on a graph with a vertex for each quad and each blank node.
 *
 * <p>Where refinement leaves a choice, {@link #first} takes any vertex. That gives isomorphic
 * components one form if such vertices are always interchangeable, as in lists, trees and rings.
 * For the rest, {@link #canTake} tries the other choices.
 */
final class ComponentForm {
  private static final int TERMS = 4;

  /** A search gives up after so many steps, and so many more for each quad. */
  private static final long MOST_STEPS = 20_000_000;

  private static final long STEPS_PER_QUAD = 1000;

  /**
   * @param invariant equal for isomorphic components
   * @param traces of the choices that led to it
   */
  @SuppressWarnings("ArrayRecordComponent") // Only the quads are compared.
  record Form(IntBuffer quads, long invariant, long[] traces) {}

  /** A cell whose vertices are tried in turn. */
  private final class Choice {
    final int cell;
    final int mark = partition.splits();
    final int first;

    /** Listed only once the first has failed, since it seldom does. */
    int[] members = {};

    int tried;

    Choice(int cell) {
      this.cell = cell;
      first = partition.vertexAt(cell);
    }

    boolean takeNext() {
      partition.undoTo(mark);
      if (tried == 1) {
        members = Arrays.stream(partition.membersOf(cell)).filter(each -> each != first).toArray();
      }
      if (tried > members.length) {
        return false;
      }
      partition.single(tried == 0 ? first : members[tried - 1]);
      tried++;
      return true;
    }
  }

  private final List<int[]> quads;
  private final BitSet blank;

  /** Their ids, in order. Their vertices come after those of the quads. */
  private final int[] nodes;

  private final OrderedPartition partition;
  private final long invariant;
  private final int refined;

  /**
   * @param quads the ids of their terms, which are positive
   * @param blank the ids that are blank nodes
   */
  ComponentForm(List<int[]> quads, BitSet blank) {
    this.quads = quads;
    this.blank = blank;
    nodes =
        quads.stream()
            .flatMapToInt(Arrays::stream)
            .filter(blank::get)
            .sorted()
            .distinct()
            .toArray();
    long[] colours = new long[quads.size() + nodes.length];
    for (int at = 0; at < quads.size(); at++) {
      HashStream64 hash = Hashing.komihash5_0().hashStream();
      for (int id : quads.get(at)) {
        hash.putInt(blank.get(id) ? 0 : id);
      }
      colours[at] = hash.getAsLong() | 1;
    }
    partition = new OrderedPartition(edges(), colours);
    invariant = partition.trace();
    refined = partition.splits();
  }

  private int vertexOf(int node) {
    return quads.size() + Arrays.binarySearch(nodes, node);
  }

  private interface EdgeSink {
    void accept(int from, int to, int place);
  }

  private void forEachEdge(EdgeSink sink) {
    for (int quad = 0; quad < quads.size(); quad++) {
      for (int place = 0; place < TERMS; place++) {
        int id = quads.get(quad)[place];
        if (blank.get(id)) {
          sink.accept(quad, vertexOf(id), place);
          sink.accept(vertexOf(id), quad, place);
        }
      }
    }
  }

  private OrderedPartition.Edges edges() {
    int[] starts = new int[quads.size() + nodes.length + 1];
    forEachEdge((from, _, _) -> starts[from]++);
    Arrays.parallelPrefix(starts, Integer::sum);
    int[] targets = new int[starts[starts.length - 1]];
    byte[] kinds = new byte[targets.length];
    forEachEdge(
        (from, to, place) -> {
          targets[--starts[from]] = to;
          kinds[starts[from]] = (byte) place;
        });
    return new OrderedPartition.Edges(starts, targets, kinds);
  }

  Form first() {
    partition.undoTo(refined);
    LongStream.Builder traces = LongStream.builder();
    for (int cell = partition.nextShared(0); cell >= 0; cell = partition.nextShared(cell)) {
      partition.single(partition.vertexAt(cell));
      traces.add(partition.trace());
    }
    return new Form(written(), invariant, traces.build().toArray());
  }

  /** Whether some choices give it another component's form. It may give up, and say false. */
  boolean canTake(Form other, Runnable check) {
    partition.undoTo(refined);
    long mostSteps = partition.steps() + MOST_STEPS + STEPS_PER_QUAD * quads.size();
    Deque<Choice> path = new ArrayDeque<>();
    for (int cell = partition.nextShared(0); partition.steps() < mostSteps; ) {
      check.run();
      if (cell < 0 && written().equals(other.quads)) {
        return true;
      }
      if (cell >= 0 && path.size() < other.traces.length) {
        path.push(new Choice(cell));
      }
      if (!advance(path, other.traces, mostSteps)) {
        return false;
      }
      cell = partition.nextShared(path.element().cell);
    }
    return false;
  }

  /** Goes to the next choice that leaves the wanted trace, if there is one. */
  private boolean advance(Deque<Choice> path, long[] traces, long mostSteps) {
    while (!path.isEmpty() && partition.steps() < mostSteps) {
      if (!path.element().takeNext()) {
        path.pop();
      } else if (partition.trace() == traces[path.size() - 1]) {
        return true;
      }
    }
    return false;
  }

  /** For a partition whose cells have one vertex each. A node is written as a negative number. */
  private IntBuffer written() {
    IntBuffer form = IntBuffer.allocate(TERMS * quads.size());
    for (int place = 0; form.hasRemaining(); place++) {
      int vertex = partition.vertexAt(place);
      if (vertex < quads.size()) {
        for (int id : quads.get(vertex)) {
          form.put(blank.get(id) ? ~partition.placeOf(vertexOf(id)) : id);
        }
      }
    }
    return form.flip();
  }
}
