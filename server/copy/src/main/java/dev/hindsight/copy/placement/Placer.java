package dev.hindsight.copy.placement;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.TermSizes;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, round by round, whether the groups should change. It does no I/O and has no clock.
 *
 * <p>Better groups are first only a proposal, which is judged on the next round's queries. So luck
 * in a sample moves nothing. The larger the copies, the more rounds in a row a proposal must win.
 */
final class Placer {
  /** A group that a build has found past this share of the limit is packed anew. */
  private static final double OUTGROWN = 0.99;

  /** Until then its size is a guess, and a build is worth going on with. */
  private static final double SURELY_OUTGROWN = 1.1;

  /** What a change must save for ending every copy: at least, for each GiB, and during builds. */
  private static final double REBUILD_SAVING = 0.08;

  private static final double REBUILD_SAVING_PER_GIB = 0.25;
  private static final double REBUILD_SAVING_WHILE_BUILDING = 0.5;

  /** A gateway that is silent for fewer rounds is only paused or restarting. */
  static final int ROUNDS_UNTIL_GONE = 36;

  /** Rounds with fewer queries count together. */
  private static final int LEAST_QUERIES = 40;

  /** History fades as fast as new queries come, to a half in this many. */
  private static final double HALF_LIFE_QUERIES = 5000;

  private static final long BYTES_PER_WIN = 400 << 20;

  /** While the present groups cost what they did, a search is made only this often. */
  private static final int ROUNDS_PER_SEARCH = 16;

  private static final double MOST_STRETCH = 2;
  private static final double NOTABLE_RISE = 1.04;

  private final Map<String, String> zones;
  private final Map<String, CopyReport> reports = new HashMap<>();
  private final Map<String, Integer> silences = new HashMap<>();
  private final Calibration calibration = new Calibration();
  private final Headroom headroom = new Headroom();
  private final NeedCounts history = new NeedCounts();
  private Set<String> listed = Set.of();
  private NeedCounts fresh = new NeedCounts();
  private @Nullable List<Group> proposal;
  private int wins;

  /** What a copy of everything last took, over its estimate. Small writes make it grow. */
  private double wholeStretch = 1;

  private double searchedCost;
  private int roundsSinceSearch;

  /** It is told each gateway's zone, where there are any. */
  Placer(Map<String, String> zones) {
    this.zones = zones;
  }

  /** Takes in the reports of the gateways that answered, and their queries since the last round. */
  void hear(List<String> gateways, Map<String, CopyReport> answered, NeedCounts traffic) {
    // One that has been removed is gone at once, and keeps no place.
    listed = Set.copyOf(gateways);
    silences.keySet().retainAll(listed);
    reports.keySet().retainAll(listed);
    for (String gateway : gateways) {
      silences.merge(gateway, 1, Integer::sum);
    }
    answered.keySet().forEach(silences::remove);
    reports.putAll(answered);
    headroom.hear(reports.values());
    fresh.addAll(traffic);
  }

  /** Takes in the sizes of a store's terms. */
  void sampled(int store, Map<Term, TermSizes> sizes) {
    calibration.sampled(store, sizes);
  }

  /** Whether some gateway cannot hold everything, or may soon not. */
  boolean isCramped() {
    return reports.values().stream().anyMatch(CopyReport::isNearlyFull);
  }

  /** Whether no gateway has run out of room or been sent a query that its copy did not cover. */
  boolean isIdle() {
    return fresh.seen().isEmpty()
        && history.seen().isEmpty()
        && reports.values().stream()
            .allMatch(report -> report.allFits() || report.limitBytes() == 0);
  }

  /** The groups from now on, which are usually the present ones. */
  Groups decide(Catalog catalog, Groups published) {
    Groups present = withoutRemoved(published);

    long copiedStores =
        reports.values().stream().mapToLong(CopyReport::copiedStores).reduce(-1, (a, b) -> a & b);
    calibration.learn(
        reports.values(),
        Stream.concat(
                Stream.of(CopyScope.whole(copiedStores)), present.all().stream().map(Group::scope))
            .toList());
    List<String> cramped = cramped(present, CopyScope.whole(copiedStores), catalog);
    if (cramped.isEmpty()) {
      fresh = new NeedCounts();
      history.seen().clear();
      return Groups.NONE;
    }
    if (fresh.queries() < LEAST_QUERIES || cramped.stream().noneMatch(reports::containsKey)) {
      return withLeavers(present.wanted(), present, present.reason());
    }
    long limit =
        cramped.stream()
            .filter(reports::containsKey)
            .mapToLong(gateway -> report(gateway).limitBytes())
            .min()
            .orElseThrow();
    Pieces pieces = calibration.pieces(catalog, copiedStores, realBytes(present, catalog, limit));
    GroupAssignment groupAssignment = new GroupAssignment(cramped, zones);
    List<Group> seated = present.wanted().stream().map(group -> only(cramped, group)).toList();
    List<CopyScope> sound =
        seated.stream()
            .map(Group::scope)
            .filter(scope -> pieces.mayCopy(scope) && fits(scope, pieces, catalog, limit))
            .toList();
    String fault = fault(seated, sound, groupAssignment);

    NeedCounts latest = fresh;
    fresh = new NeedCounts();
    latest.trim();
    double rebuildSaving =
        REBUILD_SAVING
            + Math.min(1, REBUILD_SAVING_PER_GIB * limit / (1 << 30))
            + (reports.values().stream().anyMatch(CopyReport::building)
                ? REBUILD_SAVING_WHILE_BUILDING
                : 0);
    GroupSearch trial =
        new GroupSearch(new GroupCosts(latest, pieces), groupAssignment, seated, rebuildSaving);
    wins = proposal != null && trial.isWorthChangingTo(proposal) ? wins + 1 : 0;
    remember(latest);
    GroupSearch search =
        new GroupSearch(new GroupCosts(history, pieces), groupAssignment, seated, rebuildSaving);
    if (fault != null || isSearchDue(search)) {
      List<Group> best = search.best(sound, (long) (headroom.filled() * limit));
      proposal = search.isWorthChangingTo(best) ? best : null;
      searchedCost = search.presentCost();
      roundsSinceSearch = 0;
      if (fault != null
          || (proposal != null && wins > (seated.isEmpty() ? 0 : limit / BYTES_PER_WIN))) {
        proposal = null;
        searchedCost = 0;
        if (seated.stream().map(Group::scope).anyMatch(scope -> hasGrown(scope, sound))) {
          headroom.outgrew();
        }
        String why =
            fault != null
                ? fault
                : seated.isEmpty() ? "the data does not fit" : "the queries changed";
        return withLeavers(withAbsent(best, present), present, why + ": " + search.describe(best));
      }
    }
    return withLeavers(present.wanted(), present, present.reason());
  }

  /** A group that has lost all its holders keeps their names, until it is given others. */
  private Groups withoutRemoved(Groups groups) {
    List<Group> all = new ArrayList<>();
    for (Group group : groups.all()) {
      List<String> left = group.holders().stream().filter(listed::contains).toList();
      all.add(
          left.isEmpty() ? group : new Group(group.scope(), left, group.leavers(), group.share()));
    }
    return new Groups(List.copyOf(all), groups.reason());
  }

  /** The gateways that cannot hold everything. One in a group leaves it only with room to spare. */
  private List<String> cramped(Groups present, CopyScope whole, Catalog catalog) {
    long estimate = calibration.bytes(whole, catalog);
    headroom
        .bytes(whole)
        .ifPresent(bytes -> wholeStretch = Math.clamp(bytes / (1.0 + estimate), 1, MOST_STRETCH));
    double wholeBytes = wholeStretch * estimate;
    return Stream.concat(
            reports.keySet().stream(),
            present.wanted().stream().flatMap(group -> group.holders().stream()))
        .distinct()
        .filter(gateway -> !isGone(gateway))
        .filter(
            gateway -> {
              CopyReport report = reports.get(gateway);
              return report == null
                  || (report.limitBytes() > 0
                      && (!report.allFits()
                          || headroom.isOutgrown(whole, report.limitBytes())
                          || wholeBytes
                              > report.limitBytes()
                                  * (present.of(gateway) == null ? 1.1 : headroom.filled())));
            })
        .sorted()
        .toList();
  }

  private boolean isGone(String gateway) {
    return silences.getOrDefault(gateway, reports.containsKey(gateway) ? 0 : ROUNDS_UNTIL_GONE)
        >= ROUNDS_UNTIL_GONE;
  }

  private CopyReport report(String gateway) {
    return requireNonNull(reports.get(gateway));
  }

  /** A copy with no room to follow its stores stops growing, so its own size hides this. */
  private boolean isReportedOutgrown(CopyScope scope) {
    long print = CopyReport.print(scope);
    return reports.keySet().stream()
        .anyMatch(gateway -> !silences.containsKey(gateway) && report(gateway).outgrown() == print);
  }

  /** What the gateways have found that the groups take. */
  private Map<CopyScope, Long> realBytes(Groups present, Catalog catalog, long limit) {
    List<CopyScope> outgrown =
        present.wanted().stream().map(Group::scope).filter(this::isReportedOutgrown).toList();
    Map<CopyScope, Long> real = new LinkedHashMap<>();
    // A former group that is still served has probably stopped growing for the same reason.
    for (Group group : outgrown.isEmpty() ? present.all() : present.wanted()) {
      headroom.bytes(group.scope()).ifPresent(bytes -> real.put(group.scope(), bytes));
    }
    for (CopyScope scope : outgrown) {
      long built = calibration.wasMeasured(scope) ? calibration.bytes(scope, catalog) : 0;
      real.put(scope, Math.max(limit, built));
    }
    return real;
  }

  private boolean fits(CopyScope scope, Pieces pieces, Catalog catalog, long limit) {
    if (isReportedOutgrown(scope)) {
      return false;
    }
    if (headroom.bytes(scope).isPresent()) {
      return !headroom.isOutgrown(scope, limit);
    }
    return calibration.wasMeasured(scope)
        ? calibration.bytes(scope, catalog) <= OUTGROWN * limit
        : pieces.bytes(pieces.of(scope)) <= SURELY_OUTGROWN * limit;
  }

  /**
   * Whether a scope that was served no longer fits. A first estimate that was wrong is no growth.
   */
  private boolean hasGrown(CopyScope scope, List<CopyScope> sound) {
    return !sound.contains(scope) && headroom.wasServed(scope);
  }

  /** Why the present groups cannot stay as they are, whatever the queries. */
  private static @Nullable String fault(
      List<Group> seated, List<CopyScope> sound, GroupAssignment groupAssignment) {
    if (sound.size() < seated.size()) {
      return "a group no longer fitted";
    }
    if (!seated.stream().allMatch(group -> groupAssignment.isSafe(group.holders()))) {
      return "a group had too few holders";
    }
    int holders = seated.stream().mapToInt(group -> group.holders().size()).sum();
    return holders > 0 && holders < groupAssignment.gateways().size() ? "a gateway joined" : null;
  }

  private void remember(NeedCounts latest) {
    boolean shifted = history.knows(latest) < 0.5;
    history.fade(
        shifted ? 0.1 : Math.clamp(Math.pow(0.5, latest.queries() / HALF_LIFE_QUERIES), 0.6, 0.95));
    history.addAll(latest);
    history.trim();
  }

  private boolean isSearchDue(GroupSearch search) {
    return proposal != null
        || ++roundsSinceSearch >= ROUNDS_PER_SEARCH
        || search.presentCost() > NOTABLE_RISE * searchedCost;
  }

  private static Group only(List<String> gateways, Group group) {
    return new Group(
        group.scope(),
        group.holders().stream().filter(gateways::contains).toList(),
        List.of(),
        group.share());
  }

  /** A gateway that is gone keeps its place, so that it may come back to the copy that it has. */
  private List<Group> withAbsent(List<Group> groups, Groups present) {
    return groups.stream()
        .map(
            group -> {
              Stream<String> absent =
                  present.wanted().stream()
                      .filter(old -> old.scope().equals(group.scope()))
                      .flatMap(old -> old.holders().stream())
                      .filter(gateway -> isGone(gateway) && silences.containsKey(gateway));
              return new Group(
                  group.scope(),
                  Stream.concat(group.holders().stream(), absent).toList(),
                  List.of(),
                  group.share());
            })
        .toList();
  }

  /** Adds the gateways that still serve a scope which they are to give up. */
  private Groups withLeavers(List<Group> wanted, Groups present, String reason) {
    List<Group> all = new ArrayList<>(wanted);
    present.all().stream()
        .filter(old -> wanted.stream().noneMatch(group -> group.scope().equals(old.scope())))
        .forEach(old -> all.add(new Group(old.scope(), List.of(), List.of(), old.share())));
    all.replaceAll(
        group -> {
          long print = CopyReport.print(group.scope());
          List<String> leavers =
              reports.keySet().stream()
                  .filter(gateway -> report(gateway).held() == print && !isGone(gateway))
                  .filter(gateway -> !group.holders().contains(gateway))
                  .sorted()
                  .toList();
          return new Group(group.scope(), group.holders(), leavers, group.share());
        });
    all.removeIf(group -> group.holders().isEmpty() && group.leavers().isEmpty());
    return wanted.isEmpty() ? Groups.NONE : new Groups(List.copyOf(all), reason);
  }
}
