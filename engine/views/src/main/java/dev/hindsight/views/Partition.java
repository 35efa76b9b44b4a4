package dev.hindsight.views;

import dev.hindsight.core.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a view keeps for one value of each lifted constant. */
interface Partition {
  /** Adds a row of the input, or takes it away if its counts are negative. */
  void add(List<@Nullable Term> row, long[] counts, Growth growth);

  /** Whether so much was taken away that it must be filled again. */
  default boolean isSpent() {
    return false;
  }

  long bytes();
}
