package dev.hindsight.ledger.leader;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.state.KeeperMembership;
import java.util.List;

/**
 * A member's log at one moment. Immutable.
 *
 * @param roster the stores by which the next entries settle
 * @param rosterEnd the index of the last entry that does so
 * @param firstDue the index of the first unsettled entry that has commands, or past all
 * @param lastDue that of the last committed one with commands. Later ones are only marks
 * @param markings by store, the index of the last entry that has marked one which names it
 */
public record LogView(
    LogOutline outline,
    Catalog catalog,
    KeeperMembership membership,
    Roster roster,
    long rosterEnd,
    long firstDue,
    long lastDue,
    List<Long> markings,
    long unsettledBytes) {
  public long lastIndex() {
    return outline.last().index();
  }

  /** The last entry that a keeper of some stores is waited for to have. */
  long lastDueTo(List<Store> stores) {
    long due = lastDue;
    for (Store store : stores) {
      due = Math.max(due, markings.get(store.id()));
    }
    return due;
  }

  public Layout layout() {
    return catalog.layout();
  }

  /** Whether its era's first entry has been executed. */
  public boolean hasBegun() {
    return outline.last().era() != 0 && catalog.timeline().era() == outline.last().era();
  }
}
