package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** Lists the keys of a predicate, for key filters. */
public final class KeyHashes {
  private static final int BATCH_ROWS = 1024;

  private KeyHashes() {}

  /** Passes the {@code Term.hash} of each distinct subject of a predicate, once. */
  public static void ofSubjects(ShardView view, Term predicate, LongConsumer hashes) {
    list(view, predicate, true, hashes);
  }

  /** Passes the {@code Term.hash} of each distinct object of a predicate, once. */
  public static void ofObjects(ShardView view, Term predicate, LongConsumer hashes) {
    list(view, predicate, false, hashes);
  }

  private static void list(ShardView view, Term predicate, boolean subjects, LongConsumer hashes) {
    int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
    if (id == ShardView.ANY) {
      return;
    }
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(ShardView.ANY, id, ShardView.ANY, null);
    BitSet keys = new BitSet();
    int[] batch = new int[BATCH_ROWS];
    for (int rows = BATCH_ROWS; rows == BATCH_ROWS; ) {
      rows = cursor.next(subjects ? batch : null, null, subjects ? null : batch, null, 0, rows);
      for (int row = 0; row < rows; row++) {
        keys.set(batch[row]);
      }
    }
    Slice term = new Slice();
    for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
      view.read(key, term);
      hashes.accept(term.hash());
    }
  }
}
