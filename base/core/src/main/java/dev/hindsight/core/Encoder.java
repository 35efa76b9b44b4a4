package dev.hindsight.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the binary form of messages and records. {@link Decoder} reads it. */
public final class Encoder {
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_SPARE_BYTES = 64 << 10;
  private static final int LEAST_PIECE_BYTES = 300_000;

  /** For a message that is built and then copied out. */
  public static final ThreadLocalBuffers<Encoder> SPARES =
      new ThreadLocalBuffers<>(
          () -> new Encoder(4096),
          spare -> {
            spare.clear();
            return spare.array.length <= MAX_SPARE_BYTES;
          });

  private byte[] array;

  private int size;
  private @Nullable Consumer<byte[]> sink;

  public Encoder() {
    this(128);
  }

  public Encoder(int expectedBytes) {
    array = new byte[expectedBytes];
  }

  /**
   * Hands on what a writer writes in pieces of about half a megabyte, so that no array holds all of
   * it.
   */
  public static void inPieces(Consumer<Encoder> writer, Consumer<byte[]> pieces) {
    Encoder out = new Encoder();
    out.sink = pieces;

    writer.accept(out);
    pieces.accept(out.toBytes());
  }

  static int grownLength(int current, long needed) {
    if (needed > MAX_ARRAY_LENGTH) {
      throw new HindsightException(ErrorCode.MEMORY_LIMIT, "a buffer would pass 2 GiB");
    }
    return (int) Math.min(MAX_ARRAY_LENGTH, Math.max(needed, 2L * current));
  }

  /** Seven bits a byte, low bits first. A negative number takes ten bytes. */
  public Encoder number(long value) {
    ensure(10);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      array[size++] = (byte) (rest | 0x80);
    }
    array[size++] = (byte) rest;
    return this;
  }

  /** A number that may well be negative. */
  public Encoder signed(long value) {
    return number((value << 1) ^ (value >> 63));
  }

  /** Eight bytes, for hashes and random ids. */
  public Encoder fixed(long value) {
    ensure(Long.BYTES);
    LONGS.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  public Encoder real(double value) {
    return fixed(Double.doubleToLongBits(value));
  }

  public Encoder bool(boolean value) {
    return number(value ? 1 : 0);
  }

  /** Bytes with no length before them. */
  public Encoder raw(byte[] source, int offset, int length) {
    ensure(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
    return this;
  }

  public Encoder bytes(byte[] source) {
    return number(source.length).raw(source, 0, source.length);
  }

  public Encoder slice(Slice slice) {
    return number(slice.length()).raw(slice.array(), slice.offset(), slice.length());
  }

  public Encoder string(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public Encoder term(Term term) {
    return bytes(term.bytes());
  }

  public Encoder ints(int[] values) {
    number(values.length);
    for (int value : values) {
      signed(value);
    }
    return this;
  }

  public <T> Encoder list(Collection<T> items, BiConsumer<Encoder, T> writer) {
    number(items.size());
    items.forEach(item -> writer.accept(this, item));
    return this;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** The buffer, of which the first {@link #size} bytes count. */
  public byte[] array() {
    return array;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(array, size);
  }

  /** These bytes and then another encoder's. */
  public byte[] followedBy(Encoder rest) {
    byte[] both = Arrays.copyOf(array, size + rest.size);
    System.arraycopy(rest.array, 0, both, size, rest.size);
    return both;
  }

  private void ensure(int more) {
    if (more > array.length - size) {
      makeRoom(more);
    }
  }

  private void makeRoom(int more) {
    if (sink != null && size >= LEAST_PIECE_BYTES) {
      sink.accept(toBytes());
      size = 0;
    }
    if (more > array.length - size) {
      array = Arrays.copyOf(array, grownLength(array.length, (long) size + more));
    }
  }
}
