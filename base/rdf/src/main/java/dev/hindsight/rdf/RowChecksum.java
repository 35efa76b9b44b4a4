package dev.hindsight.rdf;

import java.util.zip.CRC32C;

/** Of the text of a patch's rows, in order. It tells whether they are as they were printed. */
public final class RowChecksum {
  private final CRC32C crc = new CRC32C();

  /** Takes a row without its line end. */
  public void add(byte[] bytes, int start, int end) {
    crc.update(bytes, start, end - start);
    crc.update('\n');
  }

  /** Rows that were taken have been dropped, with their transaction. */
  void abort() {
    crc.update(0);
  }

  public long value() {
    return crc.getValue();
  }
}
