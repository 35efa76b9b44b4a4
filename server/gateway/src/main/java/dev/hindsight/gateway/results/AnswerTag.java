package dev.hindsight.gateway.results;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.query.RowsNote;
import dev.hindsight.sparql.ParsedQuery;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * The entity tag of an answer: a hash of its rows as they are written. The order of the rows counts
 * only if the query has one, so every gateway and every plan gives the same tag.
 */
final class AnswerTag {
  private static final Hasher64 HASHER = Hashing.rapidhashV3();
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final byte[] BLANK = Output.encode("W/\"0123456789abcdef\"");
  private static final int FIRST_DIGIT = 3;

  /** With 1 the hash is a sum, in which order does not count. */
  private final long factor;

  /**
   * The ends of the rows that are not hashed yet. Bytes that were only just stored are slow to
   * load.
   */
  private final int[] ends = new int[16];

  private int pending;
  private long hash;
  private int from;

  /** Where the hash of the same rows is noted, for answers of one kind. */
  private @Nullable RowsNote note;

  private long kind;
  private boolean isRecalled;

  AnswerTag(boolean ordered) {
    factor = ordered ? ODD : 1;
  }

  /**
   * Whether the rows come in the order of an ORDER BY, whose ties are broken. That of a subquery
   * counts if its rows are only filtered, extended or cut on their way out. A join has no order.
   */
  static boolean isOrdered(ParsedQuery query) {
    Algebra top = query.shape().root();
    while (top instanceof Algebra.Window
        || top instanceof Algebra.Distinct
        || top instanceof Algebra.Project
        || top instanceof Algebra.Filter
        || top instanceof Algebra.Extend
        || top instanceof Algebra.Minus) {
      top = top.operands().getFirst();
    }
    return top instanceof Algebra.Order && query.form() == ParsedQuery.Form.SELECT;
  }

  /** Adds the bytes that were written since the last call. They must stay until {@link #settle}. */
  void addWritten(Output out) {
    if (!isRecalled) {
      if (pending == ends.length) {
        settle(out);
      }
      ends[pending++] = out.length();
    }
  }

  /** Hashes the rows that were added, each without the comma that may part it from the last. */
  void settle(Output out) {
    byte[] bytes = out.bytes();
    for (int row = 0; row < pending; from = ends[row++]) {
      int start = from < ends[row] && bytes[from] == ',' ? from + 1 : from;
      add(HASHER.hashBytesToLong(bytes, start, ends[row] - start));
    }
    pending = 0;
  }

  /**
   * Spares the rows their hashing if an equal answer has left its tag with them. Call it when only
   * the answer's head is written.
   *
   * @param style with the head, it decides how the rows are written
   */
  void recall(RowsNote kept, int style, Output out) {
    settle(out);
    note = kept;
    kind = combine(hash, style);
    RowsNote.Digest known = kept.get();
    if (known != null && known.kind() == kind) {
      isRecalled = true;
      hash = known.value();
    }
  }

  /** Adds what follows the last row. */
  void end(Output out) {
    addWritten(out);
    settle(out);
    if (note != null && !isRecalled) {
      note.set(new RowsNote.Digest(kind, hash));
    }
  }

  /** Leaves out what the buffer now holds. Call it when the buffer was cleared, too. */
  void skipWritten(Output out) {
    settle(out);
    from = out.length();
  }

  void add(long rowHash) {
    hash = hash * factor + rowHash;
  }

  /** The hash of a row with one more cell. */
  static long combine(long cells, long cell) {
    return HASHER.hashLongLongToLong(cells, cell);
  }

  void reset() {
    hash = 0;
    from = 0;
    pending = 0;
    note = null;
    isRecalled = false;
  }

  AsciiString text() {
    byte[] text = BLANK.clone();
    for (int digit = 0; digit < 16; digit++) {
      text[FIRST_DIGIT + digit] = BLANK[FIRST_DIGIT + (int) ((hash >>> (4 * digit)) & 15)];
    }
    return new AsciiString(text, false);
  }
}
