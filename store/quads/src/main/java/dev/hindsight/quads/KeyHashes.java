package dev.hindsight.quads;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** Lists the keys of a predicate, for key filters. */
public final class KeyHashes {
  private static final int BATCH_ROWS = 1024;

  private interface Ends {
    void accept(int subject, int object);
  }

  private KeyHashes() {}

  /** Passes the {@code Term.hash} of each distinct subject of a predicate, once. */
  public static void ofSubjects(ShardView view, Term predicate, LongConsumer hashes) {
    list(view, predicate, true, hashes);
  }

  /** Passes the {@code Term.hash} of each distinct object of a predicate, once. */
  public static void ofObjects(ShardView view, Term predicate, LongConsumer hashes) {
    list(view, predicate, false, hashes);
  }

  /** Passes {@link #ofPair} of the subject and object of each quad of a predicate. */
  public static void ofPairs(ShardView view, Term predicate, LongConsumer hashes) {
    Slice term = new Slice();
    scan(
        view,
        predicate,
        (subject, object) -> {
          view.read(subject, term);
          long subjectHash = term.hash();
          view.read(object, term);
          hashes.accept(ofPair(subjectHash, term.hash()));
        });
  }

  /** One key for a subject and an object, from their hashes. */
  public static long ofPair(long subjectHash, long objectHash) {
    return subjectHash + Long.rotateLeft(objectHash * 0x9E3779B97F4A7C15L, 32);
  }

  private static void list(ShardView view, Term predicate, boolean subjects, LongConsumer hashes) {
    BitSet keys = new BitSet();
    scan(view, predicate, (subject, object) -> keys.set(subjects ? subject : object));
    Slice term = new Slice();
    for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
      view.read(key, term);
      hashes.accept(term.hash());
    }
  }

  private static void scan(ShardView view, Term predicate, Ends ends) {
    int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
    if (id == ShardView.ANY) {
      return;
    }
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(ShardView.ANY, id, ShardView.ANY, null);
    int[] subjects = new int[BATCH_ROWS];
    int[] objects = new int[BATCH_ROWS];
    for (int rows = BATCH_ROWS; rows == BATCH_ROWS; ) {
      rows = cursor.next(subjects, null, objects, null, 0, rows);
      for (int row = 0; row < rows; row++) {
        ends.accept(subjects[row], objects[row]);
      }
    }
  }
}
