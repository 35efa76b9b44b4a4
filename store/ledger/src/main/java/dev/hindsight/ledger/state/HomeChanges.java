package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.CommitNotes.HomeChange;
import dev.hindsight.ledger.NameFilter;
import dev.hindsight.ledger.VersionSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The versions at which graphs and prefixes got their homes. The catalog has only the result. */
final class HomeChanges {
  /** Room for a full list of names, and for as many again after a claim has taken their place. */
  private static final int MOST = 2 * GraphHomes.MAX_LISTED;

  private final NavigableMap<Long, List<HomeChange>> byVersion = new TreeMap<>();
  private int count;
  private long bytes;
  private long floor;

  /** Whether it has every change after this version. */
  boolean covers(long after) {
    return after >= floor;
  }

  void add(
      long version,
      List<CommitRecord.GraphHome> graphs,
      GraphHomes before,
      GraphHomes after,
      int level) {
    if (before == after) {
      return;
    }
    List<HomeChange> changes = new ArrayList<>(1);
    if (!before.claims().equals(after.claims())) {
      changes.addAll(claimsOnlyIn(before, after, version, HomeChange.Kind.RELEASED));
      changes.addAll(claimsOnlyIn(after, before, version, HomeChange.Kind.PREFIX));
    }
    for (CommitRecord.GraphHome home : graphs) {
      Integer store = after.listed().get(home.graph());
      if (store == null
          && level >= Release.SECOND_LEVEL
          && before.listed().containsKey(home.graph())
          && after.home(home.graph()) == home.store()) {
        // A store that takes a name under its own prefix need not list it.
        store = home.store();
      }
      if (store != null && !store.equals(before.listed().get(home.graph()))) {
        changes.add(new HomeChange(version, store, HomeChange.Kind.GRAPH, home.graph()));
      }
    }
    addWithinLimits(changes);
  }

  /**
   * Whether a home that was given after a version may be that of one of these digests. Only the
   * writer knows their names, so it has ruled out all earlier homes.
   */
  boolean mayHavePlaced(Set<Term> digests, long after) {
    return !digests.isEmpty()
        && mayHaveAny(
            after,
            change ->
                change.kind() != HomeChange.Kind.GRAPH
                    || digests.contains(Digests.fullOf(change.name())));
  }

  /**
   * Whether another store may have got a graph under one of these claims after a version. A load
   * that makes them does not list its graphs under them, and has ruled out all earlier homes.
   *
   * @param among the graphs that matter, or null for all
   */
  boolean mayContest(List<GraphHomes.Claim> claims, @Nullable NameFilter among, long after) {
    return !claims.isEmpty()
        && mayHaveAny(
            after,
            change ->
                change.kind() == HomeChange.Kind.GRAPH
                    && (among == null || among.mayHave(change.name()))
                    && claims.stream()
                        .anyMatch(claim -> claim.mayContest(change.name(), change.store())));
  }

  private boolean mayHaveAny(long after, Predicate<HomeChange> test) {
    return !covers(after) || between(after, Long.MAX_VALUE).stream().anyMatch(test);
  }

  /** Notes that a dropped store is back, with the names and prefixes that were reserved for it. */
  void addReturn(long version, int store, GraphHomes homes) {
    GraphHomes own = homes.only(id -> id == store);
    List<HomeChange> changes =
        new ArrayList<>(claimsOnlyIn(own, GraphHomes.EMPTY, version, HomeChange.Kind.PREFIX));
    own.listed().keySet().stream()
        .filter(graph -> !GraphHomes.isOwn(graph))
        .sorted()
        .forEach(
            graph -> changes.add(new HomeChange(version, store, HomeChange.Kind.GRAPH, graph)));
    addWithinLimits(changes);
  }

  /** Notes that a version has undone writes of a store after an earlier one. */
  void addRewind(long version, int store, HomeChange.Kind kind, long earlier) {
    addWithinLimits(List.of(new HomeChange(version, store, kind, Term.integer(earlier))));
  }

  void addRepair(long version, int store, HomeChange.Kind kind, VersionSpan writes) {
    addWithinLimits(List.of(new HomeChange(version, store, kind, Term.string(writes.toString()))));
  }

  private void addWithinLimits(List<HomeChange> changes) {
    add(changes);
    dropWhile(_ -> byVersion.size() > 1 && (count > MOST || bytes > Catalog.MAX_CONTENT_BYTES));
  }

  private static List<HomeChange> claimsOnlyIn(
      GraphHomes one, GraphHomes other, long version, HomeChange.Kind kind) {
    Set<GraphHomes.Claim> shared = Set.copyOf(other.claims());
    return one.claims().stream()
        .filter(claim -> !shared.contains(claim))
        .map(claim -> new HomeChange(version, claim.store(), kind, claim.prefix().start()))
        .toList();
  }

  private void add(List<HomeChange> ofOneVersion) {
    if (!ofOneVersion.isEmpty()) {
      byVersion.merge(
          ofOneVersion.getFirst().version(),
          List.copyOf(ofOneVersion),
          (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
      count += ofOneVersion.size();
      bytes += bytesOf(ofOneVersion);
    }
  }

  private static long bytesOf(List<HomeChange> changes) {
    return changes.stream().mapToLong(change -> Catalog.bytes(change.name())).sum();
  }

  /** Drops the oldest version for as long as it passes a test. */
  void dropWhile(LongPredicate unwanted) {
    while (!byVersion.isEmpty() && unwanted.test(byVersion.firstKey())) {
      Map.Entry<Long, List<HomeChange>> oldest = requireNonNull(byVersion.pollFirstEntry());
      floor = oldest.getKey();
      count -= oldest.getValue().size();
      bytes -= bytesOf(oldest.getValue());
    }
  }

  /** Where a range must end so that no version is added once it has so many. */
  long limit(long after, long through, int most) {
    int taken = 0;
    for (List<HomeChange> changes : byVersion.subMap(after, false, through, true).values()) {
      taken += changes.size();
      if (taken >= most) {
        return changes.getFirst().version();
      }
    }
    return through;
  }

  List<HomeChange> between(long after, long through) {
    return byVersion.subMap(after, false, through, true).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  void encode(Encoder out) {
    out.number(floor)
        .list(
            byVersion.values(),
            (_, changes) -> out.list(changes, (_, change) -> change.encode(out)));
  }

  void decode(Decoder in) {
    floor = in.number();
    in.list(_ -> in.list(HomeChange::decode)).forEach(this::add);
  }
}
