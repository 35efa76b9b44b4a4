package dev.hindsight.ledger.keeper;

import dev.hindsight.ledger.Roster;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides whether the reports of a store's keepers show all that it has held.
 *
 * @param unbroken whether a keeper cannot have lost anything
 * @param excused nodes that an operator has given up
 */
public record Witnesses(
    Map<String, Report> reports, Predicate<Notes> unbroken, List<String> excused) {
  /**
   * A keeper that has restarted cannot know whether its disk was put back. So a majority is enough
   * only if none of it has, or if the operator takes that risk.
   */
  public boolean hears(List<String> keepers) {
    if (Roster.isMajority(
        keepers,
        keeper ->
            has(keeper, notes -> notes.standing() == Standing.EMPTY)
                && !excused.contains(keeper))) {
      return false;
    }
    return Roster.isMajority(keepers, keeper -> has(keeper, unbroken)) || areAllPresent(keepers);
  }

  /** Whether all that are not excused answer, and are a majority. */
  public boolean areAllPresent(List<String> keepers) {
    return Roster.isMajority(keepers, this::answers)
        && keepers.stream().allMatch(keeper -> answers(keeper) || excused.contains(keeper));
  }

  private boolean answers(String keeper) {
    return has(keeper, notes -> notes.standing() != Standing.RETIRED);
  }

  public boolean has(String node, Predicate<Notes> test) {
    Report report = reports.get(node);
    return report != null && test.test(report.notes());
  }
}
