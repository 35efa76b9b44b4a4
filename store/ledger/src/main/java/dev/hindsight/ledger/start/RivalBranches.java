package dev.hindsight.ledger.start;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which branch goes on, when a log has a higher era than an entry that has settled in its
 * own history, and yet lacks it. That takes a start on disks that were all put back, which could
 * not know of the higher era. So eras do not say which branch is the later, and the nodes do.
 */
final class RivalBranches {
  /**
   * Below it, a cold start leaves no branch behind. A leader of 0.4.0 might delete such a log, and
   * a replica of 0.5.0 might serve its commits.
   */
  static final int LEVEL = Release.THIRD_LEVEL;

  /**
   * The nodes that are on one branch.
   *
   * @param running whether those are most members, and a keeper that has not restarted
   */
  private record Side(boolean running, int keepers, int members) {
    static final Comparator<Side> BY_STRENGTH =
        Comparator.comparing(Side::running)
            .thenComparingInt(Side::keepers)
            .thenComparingInt(Side::members);
  }

  private RivalBranches() {}

  /** The logs that give way despite their eras. Keepers set them aside, and fence their stores. */
  static Set<LogOutline> leftBehind(Candidates heard) {
    List<LogOutline> logs =
        heard.reports().flatMap(report -> Stream.ofNullable(report.log())).distinct().toList();
    return logs.stream()
        .filter(log -> logs.stream().anyMatch(other -> givesWay(log, other, heard)))
        .collect(Collectors.toSet());
  }

  private static boolean givesWay(LogOutline log, LogOutline other, Candidates heard) {
    return log.ancestry().name() == other.ancestry().name()
        && log.last().era() > other.lastSettled().era()
        && log.lacksSettledOf(other)
        && Side.BY_STRENGTH.compare(sideOf(log, other, heard), sideOf(other, log, heard)) < 0;
  }

  private static Side sideOf(LogOutline log, LogOutline rival, Candidates heard) {
    Position own = log.lineage().at(log.lineage().lastSharedIndex(rival.lineage()) + 1);
    List<StatusReport> keepers = having(own, heard.nodes());
    int members = having(own, heard.members()).size();
    return new Side(
        2 * members > heard.members().size()
            && keepers.stream().anyMatch(each -> each.metadata().logState() == LogState.CURRENT),
        keepers.size(),
        members);
  }

  private static List<StatusReport> having(Position entry, Map<String, StatusReport> reports) {
    return reports.values().stream()
        .filter(report -> report.hasLog(log -> log.lineage().contains(entry)))
        .toList();
  }
}
