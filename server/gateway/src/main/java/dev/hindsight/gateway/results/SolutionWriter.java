package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import org.jspecify.annotations.Nullable;

/** Writes the answer to a SELECT or an ASK. It keeps no row between calls. */
interface SolutionWriter {
  void start(Output out);

  /** A term is null where its variable is unbound. */
  void row(Output out, @Nullable Slice[] terms, boolean first);

  void end(Output out);

  /** Writes the whole answer to an ASK. */
  void truth(Output out, boolean value);
}
