package dev.hindsight.query.plan;

import dev.hindsight.algebra.Shape;
import java.util.List;

/**
 * What the rest of a plan wants from one part of it.
 *
 * @param live the variables that it reads
 * @param distinct whether it is indifferent to how often a row comes
 * @param rows after about how many rows it will stop
 * @param forgets whether it holds no term from one batch to the next, or can spill those it holds
 * @param counted whether a row may stand for several, if it says how many
 * @param readers the sets of live variables that it needs in one row; none if it needs them all so
 */
record RowDemand(
    Slots live,
    boolean distinct,
    long rows,
    boolean forgets,
    boolean counted,
    List<Slots> readers) {
  /** The demand of a reader that takes each row as one solution. */
  RowDemand(Slots live, boolean distinct, long rows, boolean forgets) {
    this(live, distinct, rows, forgets, false, List.of());
  }

  /** The demand of a query's caller. */
  static RowDemand of(Shape shape) {
    return new RowDemand(
        Slots.of(shape.outputs()),
        !shape.readers().isEmpty(),
        Long.MAX_VALUE,
        true,
        false,
        shape.readers().stream().map(Slots::of).toList());
  }

  static RowDemand all(Slots live, boolean distinct) {
    return new RowDemand(live, distinct, Long.MAX_VALUE, false);
  }

  /** A demand for all rows, each of which may stand for several. */
  static RowDemand counting(Slots live) {
    return new RowDemand(live, false, Long.MAX_VALUE, false, true, List.of());
  }

  /** A demand for all rows with some variables, which treats repeats as this one does. */
  RowDemand ofAll(Slots variables) {
    return new RowDemand(variables, distinct, Long.MAX_VALUE, false, counted, List.of());
  }

  /** The demand on steps that others follow, which read some variables. */
  RowDemand before(Slots read) {
    return new RowDemand(
        live.plus(read),
        distinct,
        rows,
        forgets,
        counted,
        readers.stream().map(read::plus).toList());
  }

  /** The demand on a step that may run many times. */
  RowDemand repeated() {
    return new RowDemand(live, distinct, Long.MAX_VALUE, false, counted, readers);
  }

  /** This demand where each solution must have a row of its own. */
  RowDemand listed() {
    return new RowDemand(live, false, rows, forgets);
  }

  boolean allowsMerging() {
    return distinct || counted;
  }
}
