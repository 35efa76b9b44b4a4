package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.ledger.CommitNotes.HomeChange.Kind;
import dev.hindsight.ledger.Coverage;
import dev.hindsight.ledger.VersionSpan;

/**
 * The rules for a store that is dropped, added again or taken back to an earlier content. No
 * idempotency key may go on vouching for a write that is gone.
 */
final class StoreLosses {
  /** The first level that has these rules. */
  private static final int LEVEL = 2;

  private final StateTables tables;

  StoreLosses(StateTables tables) {
    this.tables = tables;
  }

  boolean apply() {
    return tables.catalog.level() >= LEVEL;
  }

  /** Follows the change of the layout that has just been made. */
  void afterChangeOf(Layout before) {
    if (apply()) {
      long lived = liveIn(before);
      long live = liveIn(tables.catalog.layout());
      Store.idsIn(lived & ~live)
          .forEach(store -> tables.settled.keys.replaced(1L << store, lived, new Coverage(0, 0)));
      Store.idsIn(live & ~lived).forEach(this::added);
    }
  }

  private static long liveIn(Layout layout) {
    return layout.liveStores().stream().mapToLong(Store::mask).sum();
  }

  /** A reader of the changes who began while a store was dropped has not heard of its names. */
  private void added(int store) {
    long version = tables.catalog.version();
    if (tables.times.covers(version - 1)) {
      tables.homeChanges.addReturn(version, store, tables.catalog.homes());
    }
  }

  /** Follows a write that has just been made, before its own key is noted. */
  void after(CommitRecord record) {
    for (StoreOperation operation : record.operations()) {
      if (operation instanceof StoreOperation.Rewind(int store, long version, boolean endsKeys)) {
        tables.homeChanges.addRewind(tables.catalog.version(), store, Kind.REVERTED, version);
        if (endsKeys
            && tables.settled.keys.rewound(1L << store, liveIn(tables.catalog.layout()), version)) {
          tables.homeChanges.addRewind(tables.catalog.version(), store, Kind.REWOUND, version);
        }
      } else if (operation instanceof StoreOperation.Repair repair) {
        tables.homeChanges.addRepair(
            tables.catalog.version(),
            repair.store(),
            switch (repair.kind()) {
              case REPLAY -> Kind.REPLAYED;
              case AMENDED_REPLAY -> Kind.AMENDED;
              case UNDELETE -> Kind.UNDELETED;
              case AMENDED_UNDELETE -> Kind.ADAPTED;
            },
            new VersionSpan(repair.after(), repair.through()));
      } else if (operation instanceof Standby.Step step && apply() && step.endsKeys()) {
        tables.settled.keys.clear();
      }
    }
  }
}
