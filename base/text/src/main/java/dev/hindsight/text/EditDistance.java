package dev.hindsight.text;

/**
 * Counts the characters to add, drop, change or swap with a neighbour to get from one word to
 * others, as Lucene's Levenshtein automata do. Unlike those it costs nothing to set up. For one
 * thread.
 */
public final class EditDistance {
  private final int[] word;
  private final int most;
  private final int[][] rows;

  public EditDistance(String word, int most) {
    this.word = word.codePoints().toArray();
    this.most = most;
    rows = new int[3][this.word.length + 1];
  }

  /** The distance, or any larger number if it is over the most. */
  public int to(char[] other, int length) {
    int count = Character.codePointCount(other, 0, length);
    if (Math.abs(count - word.length) > most) {
      return most + 1;
    }
    int[] older = rows[0];
    int[] last = rows[1];
    int[] row = rows[2];
    for (int column = 0; column <= word.length; column++) {
      last[column] = column;
    }
    for (int at = 0, previous = -1; at < length; at += Character.charCount(previous)) {
      int next = Character.codePointAt(other, at, length);
      row[0] = last[0] + 1;
      int least = row[0];
      for (int column = 1; column <= word.length; column++) {
        int edits = last[column - 1] + (word[column - 1] == next ? 0 : 1);
        edits = Math.min(edits, Math.min(last[column], row[column - 1]) + 1);
        if (column > 1 && word[column - 1] == previous && word[column - 2] == next) {
          edits = Math.min(edits, older[column - 2] + 1);
        }
        row[column] = edits;
        least = Math.min(least, edits);
      }
      if (least > most) {
        return least;
      }
      int[] spare = older;
      older = last;
      last = row;
      row = spare;
      previous = next;
    }
    return last[word.length];
  }
}
