package dev.hindsight.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A growing buffer of UTF-8 text. */
public final class Text {
  private byte[] bytes = new byte[256];
  private int length;

  /** The backing array, valid up to {@link #length} until the next append. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public Text clear() {
    length = 0;
    return this;
  }

  public Text append(byte[] source) {
    return append(source, source.length);
  }

  public Text append(Text source) {
    return append(source.bytes, source.length);
  }

  public Text append(char ascii) {
    reserve(1);
    bytes[length++] = (byte) ascii;
    return this;
  }

  private Text append(byte[] source, int count) {
    reserve(count);
    System.arraycopy(source, 0, bytes, length, count);
    length += count;
    return this;
  }

  /** Appends a number that is not negative, padded with zeros to at least {@code width} digits. */
  public Text number(long value, int width) {
    int digits = 1;
    for (long bound = 10; bound <= value; bound *= 10) {
      digits++;
    }
    digits = Math.max(digits, width);
    reserve(digits);
    long rest = value;
    for (int i = length + digits - 1; i >= length; i--) {
      bytes[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    length += digits;
    return this;
  }

  private void reserve(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, bytes.length * 2));
    }
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }
}
