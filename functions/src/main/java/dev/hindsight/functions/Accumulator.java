package dev.hindsight.functions;

import dev.hindsight.algebra.Aggregate;
import java.util.function.Supplier;

/** The state of one aggregate in every group of one run. Groups are numbered densely from 0. */
@SuppressWarnings("DoNotCallSuggester")
public interface Accumulator {
  /** Compiles an aggregate. The supplier is shared; each run takes its own accumulator from it. */
  static Supplier<Accumulator> compile(Aggregate aggregate) {
    throw new UnsupportedOperationException();
  }

  void add(Scope scope, int[][] columns, int row, int group);

  /**
   * A term's id, or {@link Terms#UNBOUND}. A group that got no row has the empty group's result.
   */
  int result(Scope scope, int group);

  long bytesUsed();
}
