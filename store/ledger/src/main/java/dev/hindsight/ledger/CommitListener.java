package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import java.util.List;

/**
 * Hears every change in order, before any snapshot shows its version. Calls come one at a time,
 * from any thread, and hold up every query: they must be quick.
 */
public interface CommitListener {
  /** {@code after} is the catalog that the change led to. */
  void changed(Change change, Catalog after);

  /**
   * The catalog has jumped over changes that will never be heard. The first call is always this.
   */
  void jumped(Catalog to);

  /** The shards whose commits should be pushed at once, since this node takes few snapshots. */
  default List<Integer> awaitedShards() {
    return List.of();
  }

  /** A commit whose record does not list all that it touches. It counts as a jump, by default. */
  default void changedVaguely(CommitRecord record, Catalog after) {
    jumped(after);
  }

  /** A store's data has gone with no commit. It counts as a jump, by default. */
  default void dropped(LayoutChange.DropStore change, Catalog after) {
    jumped(after);
  }

  /**
   * Ends a run of changes that arrived together, also one with a jump in it. No snapshot shows any
   * of them before this call, so work may be put off until here.
   */
  default void blockEnded(Catalog after) {}
}
