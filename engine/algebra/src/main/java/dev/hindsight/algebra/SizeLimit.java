package dev.hindsight.algebra;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/**
 * How wide a query may be. Parsing and planning take time that grows with the square of these, so
 * each is checked as early as it can be counted.
 */
public enum SizeLimit {
  VARIABLES(8192, "variables, with blank nodes and the middles of paths"),
  JOINED(4096, "patterns and filters in one group"),
  CHAINED(4096, "BINDs and selected expressions in a row"),
  STEPS(65_536, "patterns, filters, branches or sort keys"),
  PATH_SEARCHES(32, "path searches"),
  RELATIVE_IRI(16_384, "characters in a relative IRI and its base"),
  /** What a replica makes room for. */
  SENT_CONSTANTS(1 << 20, "constants outside long VALUES");

  private final int most;
  private final String counted;

  SizeLimit(int most, String counted) {
    this.most = most;
    this.counted = counted;
  }

  /** Throws {@code LIMIT_EXCEEDED} if the count is over the limit. */
  public void check(int count) {
    if (count > most) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED, "the query has more than " + most + " " + counted);
    }
  }
}
