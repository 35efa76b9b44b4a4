package dev.hindsight.operators;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A Bloom filter of term hashes that one thread can add to while others read. A key sets five bits
 * in each of two neighbouring words, so a look-up touches memory once.
 */
public final class KeyFilter {
  /**
   * About one absent key in 2,000 passes. A request carries many keys, and any one lets it through.
   */
  static final int BITS_PER_KEY = 24;

  public static final int MAX_WORDS = 1 << 22;

  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;

  public KeyFilter(int wordCount) {
    words = new long[wordCount];
  }

  /** One that every key passes. */
  public static KeyFilter ofEverything() {
    KeyFilter filter = new KeyFilter(2);
    Arrays.fill(filter.words, -1L);
    return filter;
  }

  public static int wordsFor(long keys) {
    return wordsFor(keys, BITS_PER_KEY);
  }

  public static int wordsFor(long keys, int bitsPerKey) {
    return (int) Math.min(Integer.MAX_VALUE - 1, 2 * (8 + keys * bitsPerKey / (2 * Long.SIZE)));
  }

  /** Reads what {@link #toBytes} wrote. */
  static KeyFilter fromBytes(byte[] bytes) {
    if (bytes.length == 0 || bytes.length % (2 * Long.BYTES) != 0) {
      throw Decoder.malformed("a key filter's size");
    }
    KeyFilter filter = new KeyFilter(bytes.length / Long.BYTES);
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(filter.words);
    return filter;
  }

  public int words() {
    return words.length;
  }

  public void add(long hash) {
    int at = pair(hash);
    long bits = hash * 0x9E3779B97F4A7C15L;
    set(at, mask(bits >>> 4));
    set(at + 1, mask(bits >>> 34));
  }

  public boolean mayHold(long hash) {
    return verdict(hash) == 1;
  }

  /** 1 if it {@link #mayHold} a key, and otherwise 0. */
  public int verdict(long hash) {
    int at = pair(hash);
    long bits = hash * 0x9E3779B97F4A7C15L;
    long missing = (mask(bits >>> 4) & ~words[at]) | (mask(bits >>> 34) & ~words[at + 1]);
    return (int) (~(missing | -missing) >>> 63);
  }

  public byte[] toBytes() {
    Encoder out = new Encoder(Long.BYTES * words.length);
    Arrays.stream(words).forEach(out::fixed);
    return out.array();
  }

  /** Adds the keys of a filter of the same size. */
  public void addAll(byte[] other) {
    Decoder in = new Decoder(other);
    for (int at = 0; at < words.length; at++) {
      set(at, in.fixed());
    }
  }

  private void set(int at, long bits) {
    long _ = (long) WORD.getAndBitwiseOr(words, at, bits);
  }

  /** From the hash's low half: its high half chose the shard. */
  private int pair(long hash) {
    return 2 * (int) (((hash & 0xFFFFFFFFL) * (words.length / 2)) >>> 32);
  }

  private static long mask(long bits) {
    return 1L << bits
        | 1L << (bits >>> 6)
        | 1L << (bits >>> 12)
        | 1L << (bits >>> 18)
        | 1L << (bits >>> 24);
  }
}
