package dev.hindsight.rdf;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Watches a compressed file's bytes, to tell zeros that pad its end from zeros that stand where a
 * crash lost its last members. No format says how many members there are, so this goes by sizes:
 * padding comes in blocks, or fills the last one.
 */
final class Padding extends ProxyInputStream {
  /** No member with a statement in it is shorter. */
  private static final int LEAST_MEMBER_BYTES = 20;

  private static final int BLOCK_BYTES = 512;
  private static final int TAPE_BLOCK_BYTES = 20 * BLOCK_BYTES;

  private long length;
  private long lastZeros;

  Padding(InputStream packed) {
    super(packed);
  }

  @Override
  public int read() throws IOException {
    int unit = super.read();
    if (unit >= 0) {
      count(unit);
    }
    return unit;
  }

  @Override
  public int read(byte[] into) throws IOException {
    return read(into, 0, into.length);
  }

  @Override
  public int read(byte[] into, int offset, int most) throws IOException {
    int count = super.read(into, offset, most);
    for (int at = 0; at < count; at++) {
      count(into[offset + at]);
    }
    return count;
  }

  private void count(int unit) {
    length++;
    lastZeros = unit == 0 ? lastZeros + 1 : 0;
  }

  /** Reads what follows the last member, which must be padding. */
  void pass(InputStream rest) throws IOException {
    long zeros = 0;
    for (int unit = rest.read(); unit >= 0; unit = rest.read(), zeros++) {
      if (unit != 0) {
        throw new IOException("more follows the zeros at its end");
      }
    }
    check(zeros);
  }

  /** The same once all is read, for a format whose members never end in a zero. */
  void checkEnd() throws IOException {
    check(lastZeros);
  }

  private void check(long zeros) throws IOException {
    long block =
        Math.max(Long.lowestOneBit(length), length % TAPE_BLOCK_BYTES == 0 ? TAPE_BLOCK_BYTES : 0);
    if (zeros >= LEAST_MEMBER_BYTES
        && zeros % BLOCK_BYTES != 0
        && (block < BLOCK_BYTES || zeros >= block)) {
      throw new IOException("its last " + zeros + " bytes are zeros, and do not pad it to a block");
    }
  }
}
