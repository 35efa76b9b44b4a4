package dev.hindsight.rdf;

import dev.hindsight.core.Slice;
import org.jspecify.annotations.Nullable;

/** Takes the statements that one thread reads. The slices are valid during the call only. */
public interface QuadSink {
  /** The graph is null for a statement that names none. */
  void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph);
}
