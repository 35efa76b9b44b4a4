package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;

/** Writes a graph, one triple at a time. It keeps nothing between calls. */
interface TripleWriter {
  default void start(Output out) {}

  void triple(Output out, Slice subject, Slice predicate, Slice object, boolean first);

  default void end(Output out) {}
}
