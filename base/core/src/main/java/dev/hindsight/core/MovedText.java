package dev.hindsight.core;

/** Where a {@link TermTable} keeps the text that it has no memory for. */
public interface MovedText {
  /** Adds the start of an array, and gives its position. */
  long append(byte[] text, int length);

  /** Fills the start of an array. For any thread. */
  void read(long position, byte[] into, int length);
}
