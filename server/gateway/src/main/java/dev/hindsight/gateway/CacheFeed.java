package dev.hindsight.gateway;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.query.cache.ResultCache;
import dev.hindsight.query.prune.KeyFilters;
import dev.hindsight.views.Views;

/** Tells all that a gateway keeps between queries of each change. */
record CacheFeed(KeyFilters filters, ResultCache results, Views views, WriteGate writes)
    implements CommitListener {
  @Override
  public void changed(Change change, Catalog after) {
    filters.changed(change, after);
    if (change instanceof Change.RaiseLevel) {
      // Replicas of the last release may have answered by other rules.
      results.jumped(after);
      views.jumped(after);
    } else {
      results.changed(change, after);
      views.changed(change, after);
    }
    if (change instanceof CommitRecord record) {
      writes.heard(record, Time.nanos());
    }
  }

  @Override
  public void changedVaguely(CommitRecord record, Catalog after) {
    changedWholly(record, after);
  }

  @Override
  public void dropped(LayoutChange.DropStore change, Catalog after) {
    changedWholly(change, after);
  }

  /** Results and views know their stores, so those of all others are kept. */
  private void changedWholly(Change change, Catalog after) {
    filters.jumped(after);
    results.changed(change, after);
    views.changed(change, after);
  }

  @Override
  public void jumped(Catalog after) {
    filters.jumped(after);
    results.jumped(after);
    views.jumped(after);
  }
}
