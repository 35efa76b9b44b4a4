package dev.hindsight.core;

/**
 * How a format writes terms: an opening that depends on the kind and the qualifier, and then the
 * text. With it a dictionary can write the start that many terms share from one ready array.
 */
public interface TermSpelling {
  /** The room that {@link Terms#spell} needs. */
  int ROOM_BYTES = 2 << 10;

  /** What comes before the text of terms with this one's kind and qualifier. */
  byte[] opening(Slice term);

  /** Whether some of a text stands for itself. The array goes on for a word after it. */
  boolean isPlain(byte[] text, int start, int end);
}
