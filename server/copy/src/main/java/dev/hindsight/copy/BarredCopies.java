package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.copy.HeldCopies.Kept;
import dev.hindsight.ledger.CommitListener;

/** Ends a copy as soon as the ledger makes one of its stores {@code --no-copy}. */
record BarredCopies(HeldCopies held, CopySettings settings) implements CommitListener {
  @Override
  public void changed(Change change, Catalog after) {
    if (!(change instanceof CommitRecord)) {
      jumped(after);
    }
  }

  @Override
  public void jumped(Catalog to) {
    long barred = settings.uncopiedStores(to);
    if (barred != 0) {
      held.all().stream()
          .map(Kept::copy)
          .filter(copy -> (copy.scope().anyStores() & barred) != 0)
          .forEach(copy -> copy.end("one of its stores may not be copied any more"));
    }
  }
}
