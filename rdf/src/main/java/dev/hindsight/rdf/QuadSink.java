package dev.hindsight.rdf;

import dev.hindsight.core.Slice;
import org.jspecify.annotations.Nullable;

/** Takes the statements that one thread reads. The slices are valid during the call only. */
public interface QuadSink {
  /** The graph is null for a statement that names none. */
  void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph);

  /** Hears of a file in an archive that is not read, since its name gives no syntax. */
  default void ignored(String file) {}

  /** Hears of a JSON-LD key that is dropped with its value, since no context defines it. */
  default void ignoredKey(String key) {}
}
