package dev.hindsight.ledger.start;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.HighWaterMark;
import dev.hindsight.ledger.protocol.GatewayReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What the gateways' reports say of the best log.
 *
 * @param end where that log ends
 * @param registered the gateways that the log lists
 * @param lessors those among them that may have been renewing an earlier ledger's lease
 * @param ledgerIsIntact see {@link Candidates#ledgerLooksIntact}
 * @param excused the nodes that an operator has given up
 */
record GatewayQuorum(
    Map<String, GatewayReport> reports,
    HighWaterMark end,
    List<String> registered,
    List<String> lessors,
    boolean ledgerIsIntact,
    List<String> excused) {

  /** None are past a log with no era, since all of its cluster has been wiped. */
  Map<String, HighWaterMark> ahead() {
    Map<String, HighWaterMark> ahead = new TreeMap<>();
    reports.forEach((gateway, report) -> ahead.put(gateway, report.mark()));
    ahead.values().removeIf(mark -> end.era() == 0 || !mark.isPast(end));
    return ahead;
  }

  /** One that is silent, or has lost its disk, may have acknowledged anything. */
  private boolean remembers(String gateway) {
    HighWaterMark mark = reports.getOrDefault(gateway, GatewayReport.NONE).mark();
    return mark.era() != 0 && !FirstEra.differ(mark.firstEra(), end.firstEra());
  }

  /** Whether the log is the latest, unless most members and every gateway were put back too. */
  boolean allVouch() {
    return ledgerIsIntact
        && !registered.isEmpty()
        && registered.stream().allMatch(this::remembers)
        && ahead().isEmpty();
  }

  /**
   * The gateways that do not vouch for the log, or none if enough do. That takes all of them if the
   * start is forced or the ledger is known to have lost data, and otherwise half.
   */
  List<String> notVouching(boolean forced) {
    return missing(
        registered, this::remembers, ledgerIsIntact && !forced ? registered.size() / 2 : 0);
  }

  /**
   * Throws unless an earlier ledger is left with too few gateways for a lease. If the members may
   * have been started anew elsewhere, so may a gateway that has an empty disk.
   */
  void requireEnoughToSeal() {
    List<String> missing = notSealable();
    if (!missing.isEmpty()) {
      throw awaiting(missing, "may still be answering for an earlier ledger");
    }
  }

  GatewayQuorum with(Map<String, GatewayReport> later) {
    return new GatewayQuorum(later, end, registered, lessors, ledgerIsIntact, excused);
  }

  private List<String> notSealable() {
    return missing(
        lessors, ledgerIsIntact ? reports::containsKey : this::remembers, registered.size() / 2);
  }

  private List<String> missing(List<String> gateways, Predicate<String> counts, int allowed) {
    List<String> missing = gateways.stream().filter(counts.or(excused::contains).negate()).toList();
    return missing.size() > allowed ? missing : List.of();
  }

  /** Whether a start that is not forced might wait for it. */
  boolean mayHoldUp(String gateway) {
    GatewayQuorum unexcused =
        new GatewayQuorum(reports, end, registered, lessors, ledgerIsIntact, List.of());
    return ahead().containsKey(gateway)
        || unexcused.notVouching(false).contains(gateway)
        || unexcused.notSealable().contains(gateway);
  }

  static HindsightException awaiting(List<String> gateways, String why) {
    return new HindsightException(
        ErrorCode.STORE_UNREACHABLE,
        "%s, which %s: start them on their own disks. If those are gone, add '--without %s' to 'cluster ledger-rebuild'"
            .formatted(String.join(", ", gateways), why, String.join(",", gateways)));
  }
}
