package dev.hindsight.ledger.start;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.StatusReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which cluster a cold start is of, when some folders are of another: see {@link FirstEra}.
 * Keepers decide, since the ledger may have lost all its disks. The others then count as empty, so
 * the start still needs a sound majority in more than half of the stores.
 */
final class RivalClusters {
  /** A cluster, and the nodes that have a log of it. */
  private record Claim(long firstEra, List<String> keepers, List<String> members) {
    static final Comparator<Claim> BY_STRENGTH =
        Comparator.<Claim>comparingInt(claim -> claim.keepers.size())
            .thenComparingInt(claim -> claim.members.size());

    String nodes() {
      return Stream.concat(members.stream(), keepers.stream())
          .distinct()
          .collect(Collectors.joining(", "));
    }
  }

  private RivalClusters() {}

  /** With the reports of other clusters emptied. It throws if only an operator can choose. */
  static Candidates keepOne(Candidates heard) {
    List<Claim> claims =
        heard
            .reports()
            .filter(report -> report.log() != null)
            .map(StatusReport::firstEra)
            .filter(era -> era != FirstEra.UNKNOWN)
            .distinct()
            .map(
                era ->
                    new Claim(era, withLogOf(era, heard.nodes()), withLogOf(era, heard.members())))
            .sorted(Claim.BY_STRENGTH.reversed())
            .toList();
    if (claims.isEmpty()) {
      return heard;
    }
    Claim best = claims.getFirst();
    for (Claim rival : claims.subList(1, claims.size())) {
      boolean hasTheLedger = 2 * rival.members.size() > heard.members().size();
      if (Claim.BY_STRENGTH.compare(best, rival) == 0
          || (hasTheLedger && !rival.keepers.isEmpty())) {
        throw new HindsightException(
            ErrorCode.NOT_READY,
            "an operator: the folders of %s are of another cluster than those of %s; move away the ones that do not belong here, and start those nodes on empty folders"
                .formatted(best.nodes(), rival.nodes()));
      }
    }
    return new Candidates(emptyForeign(heard.members(), best), emptyForeign(heard.nodes(), best));
  }

  private static List<String> withLogOf(long firstEra, Map<String, StatusReport> reports) {
    return reports.entrySet().stream()
        .filter(each -> each.getValue().log() != null && each.getValue().firstEra() == firstEra)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Map<String, StatusReport> emptyForeign(
      Map<String, StatusReport> reports, Claim own) {
    Map<String, StatusReport> left = new TreeMap<>(reports);
    left.replaceAll(
        (_, report) ->
            report.isForeignTo(own.firstEra) ? StatusReport.empty(report.era()) : report);
    return left;
  }
}
