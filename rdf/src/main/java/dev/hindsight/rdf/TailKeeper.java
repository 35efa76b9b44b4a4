package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Remembers the last bytes of a zip archive. A reader of its files takes one that is cut short
 * between two of them for a whole one.
 */
final class TailKeeper extends InputStream {
  private static final String END_RECORD = "PK\5\6";

  /** The end record, and the longest comment after it. */
  private static final int TAIL_BYTES = 22 + 0xFFFF;

  private final InputStream input;
  private final byte[] ring = new byte[TAIL_BYTES];
  private int next;

  TailKeeper(InputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = input.read(into, offset, length);
    for (int at = offset; at < offset + count; at++) {
      ring[next] = into[at];
      next = next + 1 == TAIL_BYTES ? 0 : next + 1;
    }
    return count;
  }

  /** Reads what is left. */
  boolean endsAsArchive() throws IOException {
    transferTo(OutputStream.nullOutputStream());
    return new String(ring, ISO_8859_1).repeat(2).contains(END_RECORD);
  }
}
