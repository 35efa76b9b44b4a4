package dev.hindsight.bench.answer;

/**
 * What identifies an answer: its number of rows and two hashes of them.
 *
 * @param bag the same for any order of the rows
 * @param sequence depends on their order
 */
public record Answer(int rows, long bag, long sequence) {
  /** Whether the rows are the same, and if {@code ordered}, in the same order. */
  public boolean matches(Answer other, boolean ordered) {
    return rows == other.rows && bag == other.bag && (!ordered || sequence == other.sequence);
  }
}
