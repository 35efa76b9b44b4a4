package dev.hindsight.core;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C of bytes that are all at hand. */
public final class Checksums {
  private Checksums() {}

  /** Of the first so many. */
  public static int of(byte[] bytes, int length) {
    return of(ByteBuffer.wrap(bytes, 0, length));
  }

  /** Of those that remain, which it consumes. */
  public static int of(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
