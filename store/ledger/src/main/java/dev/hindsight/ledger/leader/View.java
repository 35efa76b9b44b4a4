package dev.hindsight.ledger.leader;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.log.Outline;
import dev.hindsight.ledger.state.Keeping;

/**
 * A member's log at one moment. Immutable.
 *
 * @param roster the stores by which the next entries settle
 * @param rosterEnd the index of the last entry that does so
 * @param firstDue the index of the first unsettled entry that has commands, or past all
 * @param lastDue that of the last committed one with commands. Later ones are only marks
 */
public record View(
    Outline outline,
    Catalog catalog,
    Keeping keeping,
    Roster roster,
    long rosterEnd,
    long firstDue,
    long lastDue,
    long unsettledBytes) {
  public long lastIndex() {
    return outline.last().index();
  }

  public Layout layout() {
    return catalog.layout();
  }

  /** Whether its era's first entry has been executed. */
  public boolean hasBegun() {
    return outline.last().era() != 0 && catalog.history().era() == outline.last().era();
  }
}
