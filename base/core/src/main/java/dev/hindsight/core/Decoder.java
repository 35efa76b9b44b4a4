package dev.hindsight.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link Encoder} wrote. Malformed input fails as {@code CORRUPT}. */
public final class Decoder {
  private final byte[] array;
  private final int end;
  private int position;

  public Decoder(byte[] array) {
    this(array, 0, array.length);
  }

  public Decoder(byte[] array, int offset, int length) {
    this.array = array;
    this.position = offset;
    this.end = offset + length;
  }

  public static HindsightException malformed(String what) {
    return new HindsightException(ErrorCode.CORRUPT, "malformed data: " + what);
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
      byte next = array[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed("a number does not end");
  }

  /** A number from 0 up to, but not including, the bound. */
  public int below(int bound) {
    long value = number();
    if (value < 0 || value >= bound) {
      throw malformed(value + " is not below " + bound);
    }
    return (int) value;
  }

  /** A number that is not negative and fits an int. */
  public int natural() {
    return below(Integer.MAX_VALUE);
  }

  /** The count of items to come, each of which takes at least a byte. */
  public int count() {
    int count = natural();
    require(count);
    return count;
  }

  public long signed() {
    long value = number();
    return (value >>> 1) ^ -(value & 1);
  }

  public long fixed() {
    require(Long.BYTES);
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      value |= (array[position++] & 0xFFL) << shift;
    }
    return value;
  }

  public double real() {
    return Double.longBitsToDouble(fixed());
  }

  public boolean bool() {
    return below(2) == 1;
  }

  public <T> T oneOf(T[] values) {
    return values[below(values.length)];
  }

  /** Points the slice at the next length-prefixed bytes, without copying them. */
  public Slice slice(Slice into) {
    int length = count();
    position += length;
    return into.set(array, position - length, length);
  }

  /** Points the slice at all that is left, without copying it. */
  public Slice rest(Slice into) {
    into.set(array, position, end - position);
    position = end;
    return into;
  }

  public byte[] bytes() {
    int length = count();
    position += length;
    return Arrays.copyOfRange(array, position - length, position);
  }

  public String string() {
    return new String(bytes(), UTF_8);
  }

  /** Reads the next number only if it is 0, and says whether it was. */
  public boolean skipsZero() {
    boolean zero = position < end && array[position] == 0;
    position += zero ? 1 : 0;
    return zero;
  }

  public Term term() {
    return termSlice(new Slice()).toTerm();
  }

  /** Points the slice at the next term, without copying it. */
  public Slice termSlice(Slice into) {
    int at = slice(into).offset();
    if (at < position && !TermKind.of(array[at]).isQualified()) {
      return into;
    }
    while (++at < position) {
      if (array[at] == 0) {
        return into;
      }
    }
    throw malformed("not a term");
  }

  public int[] ints() {
    int[] values = new int[count()];
    Arrays.setAll(values, _ -> (int) signed());
    return values;
  }

  public <T> List<T> list(Function<Decoder, T> reader) {
    int count = count();
    List<T> items = new ArrayList<>(Math.min(count, 1024));
    for (int i = 0; i < count; i++) {
      items.add(reader.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  /** A second reader at the same place. */
  public Decoder copy() {
    return new Decoder(array, position, end - position);
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasMore() {
    return position < end;
  }

  private void require(int bytes) {
    if (bytes > end - position) {
      throw malformed("it ends early");
    }
  }
}
