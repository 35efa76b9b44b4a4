package dev.hindsight.faults.history;

import com.dynatrace.hash4j.hashing.Hashing;

/** An answer, or a change to one, as a number of rows and the sum of their hashes. */
public record Digest(long rows, long hash) {
  public static final Digest NONE = new Digest(0, 0);

  public static Digest ofRow(String row) {
    return new Digest(1, Hashing.komihash5_0().hashCharsToLong(row));
  }

  public static Digest ofNumber(long number) {
    return new Digest(number, 0);
  }

  public Digest plus(Digest other) {
    return new Digest(rows + other.rows, hash + other.hash);
  }

  public Digest times(long factor) {
    return new Digest(rows * factor, hash * factor);
  }

  public Digest minus(Digest other) {
    return plus(other.times(-1));
  }
}
