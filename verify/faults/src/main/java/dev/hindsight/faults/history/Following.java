package dev.hindsight.faults.history;

import java.util.List;

/** What a client saw of a store that follows a source. */
public record Following(List<Refresh> refreshes, List<Look> looks) {
  public static final Following NONE = new Following(List.of(), List.of());

  /** A refresh that was asked for, during all of which the source had this edition. */
  public record Refresh(long edition, Exchange exchange) {}

  /**
   * A query of the store.
   *
   * @param published the source's edition when it ended
   * @param due an edition that the schedule has had ample time for, or 0
   */
  public record Look(String row, long published, long due, Exchange exchange) {}
}
