package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.text.index.TextIndexes;
import java.util.concurrent.Executor;

/** Keeps copies' text indexes within the memory that the copies leave. Methods block. */
record CopyIndexes(HeldCopies held, Executor threads) {
  private static final String FOLDER = "text";

  /** Drops and begins indexes. While a successor is built, the room that is left is not known. */
  void review(Copy copy) {
    if (held.next() == null) {
      var _ = of(copy).review(spareBytes(), copy.folder.resolve(FOLDER), threads);
    } else {
      of(copy).shrinkTo(spareBytes());
    }
  }

  /** Gives a successor the indexes of the copy in service, so that no search has to scan again. */
  void passOn(Copy successor) {
    HeldCopies.Kept serving = held.current();
    if (serving == null || !serving.copy().scope().equals(successor.scope())) {
      return;
    }
    for (var predicate : requireNonNull(serving.copy().tables()).text().indexedPredicates()) {
      successor.checkOpen();
      requireNonNull(successor.tables()).text().expectSearches(predicate);
      long roomBytes = spareBytes() - of(serving.copy()).totals().bytes();
      of(successor).review(roomBytes, successor.folder.resolve(FOLDER), threads).join();
    }
  }

  private long spareBytes() {
    return held.limitBytes() - held.usedBytes();
  }

  static TextIndexes of(Copy copy) {
    return requireNonNull(copy.tables()).text().indexes();
  }
}
