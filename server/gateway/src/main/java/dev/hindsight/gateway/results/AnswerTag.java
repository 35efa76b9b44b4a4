package dev.hindsight.gateway.results;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.sparql.ParsedQuery;
import io.netty.util.AsciiString;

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

  private long hash;
  private int from;

  AnswerTag(boolean ordered) {
    factor = ordered ? ODD : 1;
  }

  /** Whether the query itself, and not just a subquery, has ORDER BY. Its ties are broken. */
  static boolean isOrdered(ParsedQuery query) {
    Algebra top = query.shape().root();
    top = top instanceof Algebra.Window window ? window.input() : top;
    top = top instanceof Algebra.Distinct distinct ? distinct.input() : top;
    top = top instanceof Algebra.Project project ? project.input() : top;
    return top instanceof Algebra.Order && query.form() == ParsedQuery.Form.SELECT;
  }

  /** Adds the bytes that were written since the last call, without a comma between rows. */
  void addWritten(Output out) {
    byte[] bytes = out.bytes();
    int start = from < out.length() && bytes[from] == ',' ? from + 1 : from;
    from = out.length();
    add(HASHER.hashBytesToLong(bytes, start, from - start));
  }

  /** Leaves out what the buffer now holds. Call it when the buffer was cleared, too. */
  void skipWritten(Output out) {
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
  }

  AsciiString text() {
    byte[] text = BLANK.clone();
    for (int digit = 0; digit < 16; digit++) {
      text[FIRST_DIGIT + digit] = BLANK[FIRST_DIGIT + (int) ((hash >>> (4 * digit)) & 15)];
    }
    return new AsciiString(text, false);
  }
}
