package dev.hindsight.text;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Counts the characters to add, drop, change or swap with a neighbour to get from one word to
 * others, as Lucene's Levenshtein automata do. Unlike those it costs nothing to set up. The other
 * word is given a character at a time, so words that begin alike share the work. For one thread.
 */
public final class EditDistance {
  private final int[] word;
  private final int most;
  private final int[] other;

  /** Between the starts of the two words, by their lengths. Only those near the diagonal matter. */
  private final int[][] edits;

  public EditDistance(String word, int most) {
    this.word = word.codePoints().toArray();
    this.most = most;
    other = new int[this.word.length + most];
    edits = new int[other.length + 1][this.word.length + 1];
    for (int row = 0; row < edits.length; row++) {
      for (int column = 0; column <= this.word.length; column++) {
        edits[row][column] = Math.abs(row - column);
      }
    }
  }

  /** The distance, or any larger number if it is over the most. */
  public int to(char[] text, int end) {
    if (end < word.length - most) {
      return most + 1;
    }
    int length = 0;
    for (int at = 0; at < end; at += Character.charCount(other[length++])) {
      if (extend(length, Character.codePointAt(text, at, end)) > most) {
        return most + 1;
      }
    }
    return at(length);
  }

  /**
   * Puts a character after the other word's first so many.
   *
   * @return as {@link #to}, for the nearest of all words that begin so
   */
  public int extend(int length, int next) {
    if (length == other.length) {
      return most + 1;
    }
    other[length] = next;
    int[] last = edits[length];
    int[] row = edits[length + 1];
    int least = row[0];
    for (int at = firstInReach(length); at < endOfReach(length); at++) {
      int count =
          Math.min(last[at] + (word[at] == next ? 0 : 1), Math.min(last[at + 1], row[at]) + 1);
      if (at > 0 && length > 0 && word[at - 1] == next && word[at] == other[length - 1]) {
        count = Math.min(count, edits[length - 1][at - 1] + 1);
      }
      row[at + 1] = count;
      least = Math.min(least, count);
    }
    return least;
  }

  /** As {@link #to}, for the other word's first so many characters. */
  public int at(int length) {
    return edits[length][word.length];
  }

  /** For each length of the other word, the only characters that may follow at no cost. */
  public int[][] inReach() {
    return IntStream.rangeClosed(0, other.length)
        .mapToObj(
            length ->
                Arrays.stream(word, firstInReach(length), endOfReach(length)).distinct().toArray())
        .toArray(int[][]::new);
  }

  private int firstInReach(int length) {
    return Math.max(0, length - most);
  }

  private int endOfReach(int length) {
    return Math.min(word.length, length + most + 1);
  }
}
