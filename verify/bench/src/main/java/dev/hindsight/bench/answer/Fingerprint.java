package dev.hindsight.bench.answer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Locale;

/** Folds the cells of an answer, row by row, into an {@link Answer}. */
public final class Fingerprint {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long XSD_STRING = hash("http://www.w3.org/2001/XMLSchema#string");

  /** The qualifier of an IRI. */
  public static final long IRI = 1;

  /** The qualifier of a plain string. */
  public static final long STRING = 2;

  private long row;
  private int rows;
  private long bag;
  private long sequence;

  public static long hash(byte[] utf8, int offset, int length) {
    return HASHER.hashBytesToLong(utf8, offset, length);
  }

  public static long hash(String text) {
    return HASHER.hashBytesToLong(text.getBytes(UTF_8));
  }

  /** The qualifier of a literal, whose language and datatype may each be empty. */
  public static long literal(String language, String datatype) {
    if (!language.isEmpty()) {
      return hash(language.toLowerCase(Locale.ROOT));
    }
    return datatype.isEmpty() ? STRING : typed(hash(datatype));
  }

  static long typed(long datatypeHash) {
    return datatypeHash == XSD_STRING ? STRING : datatypeHash;
  }

  /** Adds a bound cell to the current row, from the hashes of its variable's name and its text. */
  public void cell(long variable, long text, long qualifier) {
    row += HASHER.hashLongLongLongToLong(variable, text, qualifier);
  }

  public void endRow() {
    bag += HASHER.hashLongToLong(row);
    sequence = HASHER.hashLongLongToLong(sequence, row);
    rows++;
    row = 0;
  }

  public Answer answer() {
    return new Answer(rows, bag, sequence);
  }
}
