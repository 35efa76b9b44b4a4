package dev.hindsight.ledger.start;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.log.LegacyOutlines;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.StartOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The logs that a cold start has heard of, and the choice among them. */
record Candidates(Map<String, StatusReport> members, Map<String, StatusReport> nodes) {
  private static final Comparator<Log> BY_INDEX =
      Comparator.<Log>comparingLong(log -> log.last().era())
          .thenComparingLong(log -> log.last().index());
  private static final Comparator<Log> BY_TERM =
      Comparator.<Log>comparingLong(log -> log.last().era())
          .thenComparingLong(log -> log.last().term())
          .thenComparing(BY_INDEX);

  record Log(LogOwner owner, LogOutline outline) {
    Position last() {
      return outline.last();
    }
  }

  Stream<StatusReport> reports() {
    return Stream.concat(members.values().stream(), nodes.values().stream());
  }

  /** Without the logs that give way to a {@linkplain RivalBranches rival branch}. */
  Candidates eligible() {
    Set<LogOutline> left = RivalBranches.leftBehind(this);
    return left.isEmpty() ? this : new Candidates(without(left, members), without(left, nodes));
  }

  private static Map<String, StatusReport> without(
      Set<LogOutline> logs, Map<String, StatusReport> reports) {
    Map<String, StatusReport> rest = new TreeMap<>(reports);
    rest.replaceAll(
        (_, report) ->
            report.hasLog(logs::contains)
                ? new StatusReport(report.metadata(), null, report.applied())
                : report);
    return rest;
  }

  List<Ancestry> histories() {
    return reports().map(report -> report.metadata().ancestry()).distinct().toList();
  }

  /**
   * Whether the members show no loss. A majority had each entry that a keeper has, but the absent
   * ones may be part of it, while others merely lag.
   */
  boolean ledgerLooksIntact(int allMembers) {
    Optional<Position> kept = logs(nodes, LogOwner::keeper).max(BY_INDEX).map(Log::last);
    List<Log> own = logs(members, LogOwner::member).toList();
    long complete =
        own.stream().filter(log -> kept.map(log.outline.lineage()::contains).orElse(true)).count();
    int absent = allMembers - members.size();
    return complete > 0 && own.size() > allMembers / 2 && complete + absent > allMembers / 2;
  }

  private boolean isReplaced(Ancestry history) {
    return histories().stream()
        .anyMatch(other -> other.replaced().contains(history.name()) && !isAborted(other));
  }

  /**
   * Whether only members know of a forced start, it has had no leader, and a later era has passed
   * it by. Had they been silent, the cold start would have done the same.
   */
  private boolean isAborted(Ancestry history) {
    return nodes.values().stream().noneMatch(report -> report.metadata().ancestry().equals(history))
        && logs(members, LogOwner::member)
            .map(Log::outline)
            .noneMatch(log -> log.ancestry().equals(history) && hasHadALeader(log))
        && reports()
            .flatMap(report -> Stream.ofNullable(report.log()))
            .anyMatch(
                log -> log.lastSettled().era() > history.name() && !log.ancestry().covers(history));
  }

  /** The log to go on from, or none for a new cluster. It throws if only an operator can choose. */
  Optional<Log> best(StartOrder order) {
    List<Ancestry> left =
        histories().stream()
            .filter(history -> !isReplaced(history) && !isAborted(history))
            .toList();
    boolean named = order.history() != StartOrder.ANY_HISTORY;
    if (!named && left.size() > 1) {
      throw choice("forced starts have left several histories");
    }
    long chosen = named ? order.history() : left.getFirst().name();
    Predicate<Log> ofChosen = log -> log.outline.ancestry().name() == chosen;
    // Keepers have only committed entries. A member may have a deposed leader's in their place.
    Optional<Log> kept = logs(nodes, LogOwner::keeper).filter(ofChosen).max(BY_INDEX);
    Optional<Log> own =
        logs(members, LogOwner::member)
            .filter(ofChosen)
            .filter(log -> named || log.last().era() != 0 || isOfTheMajority(log))
            .filter(
                log ->
                    kept.isEmpty()
                        || log.last().era() > kept.get().last().era()
                        || log.outline.lineage().contains(kept.get().last()))
            .max(Comparator.comparing(this::hasAllExecuted).thenComparing(BY_TERM));
    Optional<Log> best = own.or(() -> kept);
    if (best.isEmpty() && logs(members, LogOwner::member).anyMatch(ofChosen)) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "an operator: most ledger members have lost the earlier release's log; go back and run 'cluster ledger-rebuild' first");
    }
    if (best.isEmpty()
        && (chosen != Ancestry.FIRST.name()
            || reports().anyMatch(report -> report.log() != null))) {
      throw choice("no node that answers has the log of history " + chosen);
    }
    if (!named && !best.map(this::hasAllExecuted).orElse(true)) {
      throw choice("the ledger has run on in a history that a forced start has replaced");
    }
    return best;
  }

  /** No keeper vouches for an earlier release's log, so a majority of its own members must. */
  private boolean isOfTheMajority(Log log) {
    return logs(members, LogOwner::member)
            .filter(other -> LegacyOutlines.shareAPast(log.outline, other.outline))
            .count()
        > members.size() / 2;
  }

  /**
   * A member that missed a forced start does not speak for the ledger. But a forced start that has
   * had no leader may never have reached most members.
   */
  private boolean hasAllExecuted(Log candidate) {
    return logs(members, LogOwner::member)
        .map(Log::outline)
        .max(
            Comparator.<LogOutline, Boolean>comparing(
                    log -> !isReplaced(log.ancestry()) && hasHadALeader(log))
                .thenComparingLong(log -> log.lastSettled().era())
                .thenComparingLong(LogOutline::settled))
        .filter(candidate.outline::lacksSettledOf)
        .isEmpty();
  }

  private static boolean hasHadALeader(LogOutline log) {
    return log.lineage()
        .ends()
        .anyMatch(end -> end.era() >= log.ancestry().name() && end.term() != 0);
  }

  private static Stream<Log> logs(
      Map<String, StatusReport> reports, Function<String, LogOwner> owner) {
    return reports.entrySet().stream()
        .flatMap(
            each ->
                Stream.ofNullable(each.getValue().log())
                    .map(log -> new Log(owner.apply(each.getKey()), log)));
  }

  private HindsightException choice(String why) {
    String options =
        histories().stream()
            .map(
                history ->
                    "history %d, on %s"
                        .formatted(
                            history.name(),
                            Stream.concat(members.entrySet().stream(), nodes.entrySet().stream())
                                .filter(
                                    each -> each.getValue().metadata().ancestry().equals(history))
                                .map(Map.Entry::getKey)
                                .distinct()
                                .limit(4)
                                .collect(Collectors.joining(", "))))
            .collect(Collectors.joining("; "));
    return new HindsightException(
        ErrorCode.NOT_READY,
        "an operator: %s (%s); run 'cluster ledger-rebuild --history NUMBER'"
            .formatted(why, options));
  }
}
