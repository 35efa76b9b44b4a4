package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a constant of a shape is drawn. */
public sealed interface Parameter {
  int slot();

  /** An entity that has the step, by popularity; with {@code through}, its value for that. */
  record Popular(int slot, Step step, @Nullable Attribute through) implements Parameter {}

  /** The end of a random walk from the first parameter's entity, so that the two tend to join. */
  record Related(int slot, List<Step> path) implements Parameter {}

  /** The value that identifies an earlier parameter's entity. */
  record Name(int slot, int entity, Attribute identifier) implements Parameter {}

  /** One of a few terms. */
  record Choice(int slot, long[] terms) implements Parameter {}
}
