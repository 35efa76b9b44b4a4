package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;

/** Writes the answer to a SELECT or an ASK. */
interface SolutionWriter {
  void start(Output out);

  /** Writes one row of some columns of ids, and reads their terms into the slice. */
  void row(Output out, int[][] columns, int row, Terms terms, Slice term, boolean first);

  void end(Output out);

  /** Writes the whole answer to an ASK. */
  void truth(Output out, boolean value);
}
