package dev.hindsight.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A reusable window on one encoded term, so that hot paths read terms without making objects. */
public final class Slice {
  /** So many bytes past those that were {@linkplain #reserve reserved} may be written too. */
  public static final int SLACK = 16;

  private static final byte[] EMPTY = {};

  private byte[] array = EMPTY;
  private byte[] scratch = EMPTY;
  private int offset;
  private int length;

  public Slice set(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
    return this;
  }

  public Slice set(Term term) {
    return set(term.bytes(), 0, term.bytes().length);
  }

  /** Points at the start of this slice's own buffer, and returns it for the caller to fill. */
  public byte[] reserve(int bytes) {
    if (scratch.length - SLACK < bytes) {
      scratch = new byte[Math.max(bytes + SLACK, Math.max(128, 2 * scratch.length))];
    }
    set(scratch, 0, bytes);
    return scratch;
  }

  /** The size of its own buffer. */
  public int ownBytes() {
    return scratch.length;
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public int end() {
    return offset + length;
  }

  public TermKind kind() {
    return TermKind.of(array[offset]);
  }

  /** Where in the array the IRI, label or lexical form starts. */
  public int textOffset() {
    int at = offset + 1;
    if (!kind().isQualified()) {
      return at;
    }
    while (array[at] != 0) {
      at++;
    }
    return at + 1;
  }

  public String text() {
    int start = textOffset();
    return new String(array, start, end() - start, UTF_8);
  }

  /** The language tag or datatype of a {@linkplain TermKind#isQualified qualified} term. */
  public String qualifier() {
    return new String(array, offset + 1, textOffset() - offset - 2, UTF_8);
  }

  public long hash() {
    return Term.hash(array, offset, length);
  }

  public int namespace() {
    return Term.namespace(array, offset, length);
  }

  public Term toTerm() {
    return Term.wrap(Arrays.copyOfRange(array, offset, end()));
  }

  /** By their unsigned bytes. */
  public static int compare(Slice one, Slice other) {
    return Arrays.compareUnsigned(
        one.array, one.offset, one.end(), other.array, other.offset, other.end());
  }
}
