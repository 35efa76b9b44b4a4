package dev.hindsight.bench.answer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Folds the cells of an answer, row by row, into an {@link Answer}. */
public final class Fingerprint {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long XSD_STRING = hash("http://www.w3.org/2001/XMLSchema#string");

  static final long BLANK = 0;

  /** The qualifier of an IRI. */
  public static final long IRI = 1;

  /** The qualifier of a plain string. */
  public static final long STRING = 2;

  private static final String XSD = "http://www.w3.org/2001/XMLSchema#";
  private static final long INTEGER = hash(XSD + "integer");
  private static final long DECIMAL = hash(XSD + "decimal");
  private static final long[] OTHER_NUMBERS =
      Stream.of("int", "long", "double", "float").mapToLong(name -> hash(XSD + name)).toArray();

  /** Engines spell computed numbers in different ways, and round quotients differently. */
  private static final int COMPARED_DECIMALS = 9;

  /** How numbers are compared. */
  public enum Numbers {
    AS_WRITTEN,
    BY_TYPE_AND_VALUE,
    BY_VALUE
  }

  private final Numbers numbers;
  private long row;
  private int rows;
  private long bag;
  private long sequence;

  public Fingerprint() {
    this(Numbers.AS_WRITTEN);
  }

  public Fingerprint(Numbers numbers) {
    this.numbers = numbers;
  }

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

  /** Adds a cell with an integer or a decimal that is compared by value. */
  public void number(long variable, BigDecimal value, boolean integer) {
    BigInteger fixed = value.setScale(COMPARED_DECIMALS, RoundingMode.HALF_EVEN).unscaledValue();
    long text = HASHER.hashLongLongToLong(fixed.longValue(), fixed.shiftRight(64).longValue());
    cell(variable, text, integer && numbers != Numbers.BY_VALUE ? INTEGER : DECIMAL);
  }

  /** Adds a cell with a term, whose text is in a range of bytes. */
  void term(long variable, byte[] utf8, int offset, int length, long qualifier) {
    if (qualifier == BLANK) {
      // A blank node's label means nothing outside its answer.
      cell(variable, 0, BLANK);
    } else if (numbers != Numbers.AS_WRITTEN && isNumber(qualifier)) {
      number(
          variable, new BigDecimal(new String(utf8, offset, length, UTF_8)), qualifier == INTEGER);
    } else {
      cell(variable, hash(utf8, offset, length), qualifier);
    }
  }

  private boolean isNumber(long qualifier) {
    return qualifier == INTEGER
        || qualifier == DECIMAL
        || (numbers == Numbers.BY_VALUE
            && LongStream.of(OTHER_NUMBERS).anyMatch(it -> it == qualifier));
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
