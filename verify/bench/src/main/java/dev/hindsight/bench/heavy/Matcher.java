package dev.hindsight.bench.heavy;

import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.heavy.Element.Hop;
import dev.hindsight.bench.heavy.Element.Triple;
import dev.hindsight.bench.shape.Lookups;
import dev.hindsight.bench.shape.Shape.Repeat;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/** Matches triple patterns against the graph, in one query's row, and counts the entries read. */
final class Matcher {
  /** The query has read more entries than it may. */
  static final class TooHeavy extends RuntimeException {
    TooHeavy() {
      super(null, null, false, false);
    }
  }

  private final Lookups lookups;
  private final long[] row;
  private final long mostEntries;
  private long entries;

  Matcher(Graph graph, long[] row, long mostEntries) {
    this.lookups = new Lookups(graph, false);
    this.row = row;
    this.mostEntries = mostEntries;
  }

  /** One for each triple that was read, and one for each lookup that found none. */
  long entries() {
    return entries;
  }

  /**
   * Something to run for each row. It binds the pattern's unknown end to each match in turn, and
   * calls {@code next}, until that returns false.
   *
   * @param onlyNewEnds whether a repeated path may leave out what it reached from earlier rows
   */
  Runnable matching(Triple triple, long known, boolean onlyNewEnds, BooleanSupplier next) {
    if ((triple.slots() & known) == 0) {
      throw new IllegalStateException("neither end of a pattern is known: " + triple);
    }
    boolean forward = (known >>> triple.subject() & 1) != 0;
    int from = forward ? triple.subject() : triple.object();
    int to = forward ? triple.object() : triple.subject();
    boolean check = (known >>> to & 1) != 0;
    if (check && triple.repeat() == Repeat.ONCE) {
      return () -> {
        for (Hop hop : triple.hops()) {
          read();
          if (lookups.holds(
                  hop.property(), row[hop.forward() ? from : to], row[hop.forward() ? to : from])
              && !next.getAsBoolean()) {
            return;
          }
        }
      };
    }
    LongPredicate visitor =
        check
            ? term -> term != row[to] || next.getAsBoolean()
            : term -> {
              row[to] = term;
              return next.getAsBoolean();
            };
    if (triple.repeat() == Repeat.ONCE) {
      LongPredicate counted = term -> read() && visitor.test(term);
      return () -> step(triple, forward, row[from], counted);
    }
    Bag shared = new Bag(1);
    return () -> walk(triple, forward, row[from], onlyNewEnds ? shared : new Bag(1), visitor);
  }

  private void step(Triple triple, boolean forward, long start, LongPredicate visitor) {
    for (Hop hop : triple.hops()) {
      long before = entries;
      if (!lookups.each(hop.property(), hop.forward() == forward, start, visitor)) {
        return;
      }
      if (entries == before) {
        read();
      }
    }
  }

  /** A breadth-first search, which adds what it reaches to the bag. */
  private void walk(Triple path, boolean forward, long start, Bag reached, LongPredicate visitor) {
    long[] cell = {start};
    LongPredicate add =
        term -> {
          cell[0] = term;
          reached.add(cell, 1);
          return read();
        };
    int next = reached.size();
    if (path.repeat() == Repeat.ZERO_OR_MORE) {
      reached.add(cell, 1);
    } else {
      step(path, forward, start, add);
    }
    for (; next < reached.size() && visitor.test(reached.cell(next, 0)); next++) {
      step(path, forward, reached.cell(next, 0), add);
    }
  }

  private boolean read() {
    if (++entries > mostEntries) {
      throw new TooHeavy();
    }
    return true;
  }
}
