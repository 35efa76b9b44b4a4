package dev.hindsight.faults.history;

import java.util.List;

/**
 * One run of {@code hindsight backup}, and what its files say.
 *
 * @param restored whether the answers are those of a new cluster that it was restored into
 * @param answers empty if it failed
 */
public record Backup(Exchange exchange, boolean restored, List<Answer> answers) {
  /** What a query would give on the backup's quads. */
  public record Answer(View view, Digest digest) {}

  public String describe() {
    return (restored ? "restored backup [" : "backup [") + exchange.describe() + "]";
  }
}
