package dev.hindsight.operators;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;

/** The sorted ids of some short terms that runs have lately looked up. Any thread may use it. */
final class RecentTerms {
  static final int MAX_BYTES = 108;

  private static final int ENTRY_BYTES = MAX_BYTES + 24;
  private static final int MOST_PLACES = 4096;
  private static final int IDS_PER_PLACE = 64;

  /** Each is a term and then its id, so that one cache miss brings both. */
  private final AtomicReferenceArray<byte[]> entries;

  /** For a dictionary of so many ids. The test is asked for its memory, in bytes. */
  RecentTerms(int ids, LongPredicate mayGrow) {
    int places = Integer.highestOneBit(Math.clamp(ids / IDS_PER_PLACE, 1, MOST_PLACES));
    entries = new AtomicReferenceArray<>(mayGrow.test((long) ENTRY_BYTES * places) ? places : 1);
  }

  /** The id, or {@link Terms#UNBOUND}. */
  int find(Term term) {
    byte[] entry = entries.getAcquire(placeOf(term));
    byte[] bytes = term.bytes();
    return entry != null
            && Arrays.equals(entry, 0, entry.length - Integer.BYTES, bytes, 0, bytes.length)
        ? ByteBuffer.wrap(entry).getInt(bytes.length)
        : Terms.UNBOUND;
  }

  void add(Term term, int id) {
    entries.setRelease(
        placeOf(term),
        ByteBuffer.allocate(term.bytes().length + Integer.BYTES)
            .put(term.bytes())
            .putInt(id)
            .array());
  }

  private int placeOf(Term term) {
    return term.hashCode() & (entries.length() - 1);
  }
}
