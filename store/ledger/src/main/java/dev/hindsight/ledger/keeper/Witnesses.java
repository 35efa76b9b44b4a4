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
    Map<String, StatusReport> reports, Predicate<KeeperMetadata> unbroken, List<String> excused) {
  /**
   * A keeper that has restarted cannot know whether its disk was put back. So a majority is enough
   * only if none of it has, or if the operator takes that risk. An empty keeper is no part of that
   * majority: it and the missing one may have been the only ones with a write.
   */
  public boolean hears(List<String> keepers) {
    if (Roster.isMajority(
        keepers,
        keeper ->
            has(keeper, metadata -> metadata.logState() == LogState.EMPTY)
                && !excused.contains(keeper))) {
      return false;
    }
    return Roster.isMajority(keepers, keeper -> has(keeper, unbroken))
        || keepers.stream().allMatch(this::answers)
        || mustIncludeASoundHolder(keepers)
        || (areAllPresent(keepers) && Roster.isMajority(keepers, this::hasLog));
  }

  /** Whether the silent ones and any minority with old disks are together fewer than a majority. */
  private boolean mustIncludeASoundHolder(List<String> keepers) {
    long silent = keepers.stream().filter(keeper -> !reports.containsKey(keeper)).count();
    long empty = keepers.stream().filter(keeper -> answers(keeper) && !hasLog(keeper)).count();
    return Roster.isMajority(keepers, this::answers)
        && keepers.stream().filter(reports::containsKey).allMatch(this::answers)
        && silent + Math.max(empty, (keepers.size() - 1) / 2) <= keepers.size() / 2;
  }

  /**
   * Whether enough keepers are heard in a new cluster, whose keepers are empty until they are first
   * sent the log.
   */
  public boolean hearsNew(List<String> keepers) {
    return keepers.stream().allMatch(this::answers)
        || (areAllPresent(keepers) && keepers.stream().noneMatch(this::hasLog));
  }

  private boolean hasLog(String keeper) {
    return answers(keeper) && has(keeper, metadata -> metadata.logState() != LogState.EMPTY);
  }

  /** Whether all that are not excused answer, and are a majority. */
  private boolean areAllPresent(List<String> keepers) {
    return Roster.isMajority(keepers, this::answers)
        && keepers.stream().allMatch(keeper -> answers(keeper) || excused.contains(keeper));
  }

  private boolean answers(String keeper) {
    return has(keeper, metadata -> metadata.logState() != LogState.RETIRED);
  }

  public boolean has(String node, Predicate<KeeperMetadata> test) {
    StatusReport report = reports.get(node);
    return report != null && test.test(report.metadata());
  }
}
