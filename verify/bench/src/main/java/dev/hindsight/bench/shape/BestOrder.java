package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.shape.Shape.Triple;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one query reads when its patterns are joined in the best order for its own constants: a
 * look-up for each row that reaches a pattern, and an index entry for each match. It is the
 * shortest path through the sets of patterns, on the model's real rows.
 */
public final class BestOrder {
  /** Index look-ups, and the entries that they gave. */
  public record Reads(long lookups, long entries) {
    public long total() {
      return lookups + entries;
    }

    public Reads plus(Reads other) {
      return new Reads(lookups + other.lookups, entries + other.entries);
    }
  }

  /** A set of patterns, whose rows are those of {@code before} joined to {@code last}. */
  private record Path(int placed, Reads reads, List<long[]> before, Triple last) {}

  private record Joined(Reads reads, List<long[]> rows) {}

  private final Lookups lookups;
  private final Shape shape;

  private BestOrder(Graph graph, boolean withBulk, Shape shape) {
    this.lookups = new Lookups(graph, withBulk);
    this.shape = shape;
  }

  /** The reads for a row of constants. Groups outside the core each run on the core's rows. */
  public static Reads of(Graph graph, boolean withBulk, Shape shape, long[] constants) {
    BestOrder search = new BestOrder(graph, withBulk, shape);
    int[] values = shape.values();
    List<long[]> start =
        values.length == 0
            ? List.of(constants)
            : IntStream.range(1, values.length)
                .mapToObj(i -> with(constants, values[0], constants[values[i]]))
                .toList();
    Joined core = search.join(shape.core(), start);
    return Stream.of(shape.union(), List.of(shape.absent()), shape.optionals())
        .flatMap(List::stream)
        .map(group -> search.join(group, core.rows).reads)
        .reduce(core.reads, Reads::plus);
  }

  private Joined join(List<Triple> group, List<long[]> start) {
    var open = new PriorityQueue<Path>(Comparator.comparingLong(path -> path.reads.total()));
    Set<Integer> settled = new HashSet<>();
    Joined reached = new Joined(new Reads(0, 0), start);
    for (int placed = 0; Integer.bitCount(placed) < group.size() && !reached.rows.isEmpty(); ) {
      for (int i = 0; i < group.size(); i++) {
        long matches = (placed >>> i & 1) == 0 ? matches(group.get(i), reached.rows) : -1;
        if (matches >= 0) {
          Reads reads = reached.reads.plus(new Reads(reached.rows.size(), matches));
          open.add(new Path(placed | 1 << i, reads, reached.rows, group.get(i)));
        }
      }
      Path next = open.remove();
      while (!settled.add(next.placed)) {
        next = open.remove();
      }
      placed = next.placed;
      reached = new Joined(next.reads, extend(next.before, next.last));
    }
    return reached;
  }

  /** Negative if the model cannot list them. */
  private long matches(Triple triple, List<long[]> rows) {
    long matches = 0;
    for (long[] row : rows) {
      long subject = row[triple.subject()];
      long object = row[triple.object()];
      if (subject != 0 && object != 0) {
        matches += lookups.holds(triple, subject, object) ? 1 : 0;
        continue;
      }
      int size =
          subject == object
              ? Lookups.UNUSABLE
              : lookups.size(triple, subject != 0, subject | object);
      if (size == Lookups.UNUSABLE) {
        return -1;
      }
      matches += size;
    }
    return matches;
  }

  private List<long[]> extend(List<long[]> rows, Triple triple) {
    List<long[]> extended = new ArrayList<>();
    for (long[] row : rows) {
      long subject = row[triple.subject()];
      long object = row[triple.object()];
      if (subject == 0 || object == 0) {
        int slot = subject == 0 ? triple.subject() : triple.object();
        lookups.each(
            triple,
            subject != 0,
            subject | object,
            term -> !shape.passes(row, slot, term) || extended.add(with(row, slot, term)));
      } else if (lookups.holds(triple, subject, object)) {
        extended.add(row);
      }
    }
    return extended;
  }

  private static long[] with(long[] row, int slot, long term) {
    long[] copy = row.clone();
    copy[slot] = term;
    return copy;
  }
}
