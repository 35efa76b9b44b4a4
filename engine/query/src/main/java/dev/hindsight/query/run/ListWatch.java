package dev.hindsight.query.run;

import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Lookup;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a run does when replicas announce a long list, and wait, and when its own rows
 * multiply.
 */
sealed interface ListWatch permits Race, DetourBudget {
  /**
   * How many index entries each of some shards may read unannounced, when the run has read so many.
   */
  long quietEntries(Lookup lookup, long read, int shards);

  /** A list may lie in one of the shards that are asked, or be spread over all. */
  static long shareOf(long entries, int shards) {
    return entries == Long.MAX_VALUE ? entries : (long) (entries / Math.sqrt(shards));
  }

  /** The entries of a list that is too short to be worth avoiding. */
  long shortList();

  /**
   * Null if the run is to read the list. Otherwise the run that ends this one: another that has
   * given the whole answer, or this one, unfinished. The sink must be empty.
   */
  @Nullable RunStats instead(LongList list, QueryRun run);

  /**
   * Hears that the run's joins have made so many rows in all, the latest from a look-up. Null if it
   * is to go on, and otherwise another run that has given the whole answer. The sink must be empty.
   */
  default @Nullable RunStats insteadOfProduct(Lookup latest, long rows, QueryRun run) {
    return null;
  }
}
