package dev.hindsight.operators;

import dev.hindsight.core.Encoder;

/** Gathers rows of a run's terms into one message for another node, whose ids differ. */
public interface RowsWriter {
  /** A longer term is booked before it is copied. */
  int LONG_TERM_BYTES = 64 << 10;

  /**
   * Takes some rows from one on, and gives the row after the last. It stops soon after it has so
   * many bytes, but always takes one.
   */
  int add(int[][] columns, int from, int to, long mostBytes);

  int rows();

  /** No less than it would write. */
  long bytes();

  /** What it holds, and what the copies of its long terms will take on their way out. */
  long bytesHeld();

  /** The bytes of an encoder, which it may add to, and then its rows. */
  byte[] after(Encoder head);
}
