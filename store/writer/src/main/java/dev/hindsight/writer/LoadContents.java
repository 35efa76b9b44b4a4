package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Summary;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.storage.LoadStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a load's segments hold, as the ledger is told of it. No record grows with the load.
 *
 * <p>A <em>wide</em> load first declares its new predicates, in commits that change no data, and
 * its own record is then vague. Counts are only estimates, so they go to the largest predicates and
 * take a share of the room that is left. So what one catalog had room for fits into an empty one.
 */
final class LoadContents {
  /** The most predicates whose heaviest terms are worth gathering. */
  static final int DETAILED_PREDICATES = 1500;

  /** The most bytes of names in a record that can be split. Every gateway applies it in one go. */
  static final long LISTED_BYTES = 256 << 10;

  /** New graphs beyond this do not fit in the load's own record, and are announced. */
  private static final long OWN_GRAPHS_BYTES = 9 << 20;

  private static final long COUNTS_BYTES = 2 << 20;
  private static final long HEAVY_TERMS_BYTES = 3 << 20;
  private static final int BYTES_PER_COUNT = 64;
  private static final int BYTES_PER_HEAVY_TERM = 16;

  /** The inserts, or the deletes, of one store. */
  record Side(int store, boolean deleting) {}

  private record Predicate(Side side, Term name, LoadStatistics.PredicateStatistics statistics) {}

  /** With their stores. A wide load's may lack those under a claimed prefix. */
  private final Map<Term, Integer> graphs;

  /** The largest first. */
  private final List<Predicate> predicates = new ArrayList<>();

  private final Set<Side> sides;
  private final AnnouncedGraphs announced;
  private final boolean wide;

  /** By predicate, the triples that its store will have, if that is known. */
  private final @Nullable Map<Term, Long> triplesLeft;

  /** Whether namespaces are left out, since a catalog that is nearly full has no room for them. */
  private boolean terse;

  LoadContents(
      Map<Side, LoadStatistics> statistics,
      LoadGraphs routed,
      AnnouncedGraphs announced,
      @Nullable Map<Term, Long> triplesLeft) {
    this.triplesLeft = triplesLeft;
    this.announced = announced;
    graphs = routed.names();
    sides = Set.copyOf(statistics.keySet());
    statistics.forEach(
        (side, all) ->
            all.predicates()
                .forEach((name, own) -> predicates.add(new Predicate(side, name, own))));
    predicates.sort(Comparator.comparingLong(predicate -> -predicate.statistics.triples()));
    wide =
        !routed.isComplete()
            || Stream.concat(graphs.keySet().stream(), predicates.stream().map(Predicate::name))
                    .mapToLong(Catalog::bytes)
                    .sum()
                > LISTED_BYTES;
  }

  /** The records that must commit before the load. It refuses a load whose names do not fit. */
  List<Consumer<CommitRecordBuilder>> declarations(Catalog catalog) {
    terse = withNames(catalog).contentBytes() - catalog.contentBytes() > LoadLimits.room(catalog);
    long[] ownBytes = {0};
    List<Name> names =
        newNames(catalog).stream()
            .filter(
                name ->
                    !name.isGraph || (ownBytes[0] += Catalog.bytes(name.term)) > OWN_GRAPHS_BYTES)
            .toList();
    if (terse) {
      LoadLimits.requireRoom(
          catalog, 0, withNames(catalog).contentBytes() - catalog.contentBytes());
    }
    return wide ? recordsOf(names, catalog.level() >= Release.SECOND_LEVEL) : List.of();
  }

  /** Graphs that cannot be announced get their homes at once. */
  private List<Consumer<CommitRecordBuilder>> recordsOf(List<Name> names, boolean mayAnnounce) {
    List<Name> declared = new ArrayList<>();
    Map<Integer, List<Term>> byStore = new HashMap<>();
    for (Name name : names) {
      if (name.isGraph && mayAnnounce) {
        byStore.computeIfAbsent(name.store, _ -> new ArrayList<>()).add(name.term);
      } else {
        declared.add(name);
      }
    }
    List<Consumer<CommitRecordBuilder>> records = new ArrayList<>();
    for (List<Name> some : NameBatches.of(declared, Name::term, LISTED_BYTES)) {
      records.add(record -> some.forEach(name -> name.declaration.accept(record)));
    }
    byStore.forEach((store, all) -> records.addAll(announced.announce(store, all)));
    return records;
  }

  private record Name(
      int store, Term term, boolean isGraph, Consumer<CommitRecordBuilder> declaration) {}

  private Catalog withNames(Catalog catalog) {
    CommitRecordBuilder record = CommitRecord.builder();
    newNames(catalog).forEach(name -> name.declaration.accept(record));
    return catalog.apply(record.build(new WriteId(0, 0, 0)));
  }

  private List<Name> newNames(Catalog catalog) {
    List<Name> names = new ArrayList<>();
    graphs.forEach(
        (graph, store) -> {
          Homes.requireAtMost(catalog, graph, store);
          if (catalog.home(graph) == Homes.NONE) {
            names.add(new Name(store, graph, true, record -> record.graph(graph, store)));
          }
        });
    for (Predicate predicate : predicates) {
      if (!predicate.side.deleting && !isDeclared(catalog.summary(), predicate)) {
        names.add(
            new Name(
                predicate.side.store, predicate.name, false, record -> declare(record, predicate)));
      }
    }
    return names;
  }

  private boolean isDeclared(Summary summary, Predicate predicate) {
    int store = predicate.side.store;
    return summary
            .subjects(store, predicate.name)
            .containsAll(namespaces(predicate.statistics.subjects(), false))
        && summary
            .objects(store, predicate.name)
            .containsAll(namespaces(predicate.statistics.objects(), false));
  }

  private void declare(CommitRecordBuilder record, Predicate predicate) {
    record.declare(
        predicate.side.store,
        predicate.name,
        namespaces(predicate.statistics.subjects(), terse),
        namespaces(predicate.statistics.objects(), terse));
  }

  /** Fills in the load's own record, with any name that the catalog still lacks. */
  void describe(Catalog catalog, CommitRecordBuilder record) {
    newNames(catalog).stream()
        .filter(name -> !name.isGraph || !announced.has(name.store, name.term))
        .forEach(name -> name.declaration.accept(record));
    announced.adopt(catalog, record);
    if (wide) {
      sides.forEach(side -> record.vague(side.store));
    } else {
      graphs.forEach(record::graph);
    }
    long share = (Catalog.MAX_CONTENT_BYTES - withNames(catalog).contentBytes()) / 4;
    long forCounts = Math.min(COUNTS_BYTES, share);
    long forHeavyTerms = Math.min(HEAVY_TERMS_BYTES, share);
    Set<Term> recounted = new HashSet<>();
    for (Predicate predicate : predicates) {
      forCounts -= Catalog.bytes(predicate.name) + BYTES_PER_COUNT;
      if (wide && forCounts < 0) {
        return;
      }
      int store = predicate.side.store;
      var own = predicate.statistics;
      record.deleteMany(store, predicate.name, predicate.side.deleting ? own.triples() : 0);
      if (triplesLeft != null && forCounts >= 0) {
        // It undoes what these quads count for, and sets the count instead.
        record.recount(
            store, predicate.name, predicate.side.deleting ? own.triples() : -own.triples());
        if (recounted.add(predicate.name)) {
          long before = catalog.counts(store, predicate.name).triples();
          record.recount(
              store, predicate.name, triplesLeft.getOrDefault(predicate.name, 0L) - before);
        }
      }
      if (!predicate.side.deleting) {
        declare(record, predicate);
        forHeavyTerms -=
            BYTES_PER_HEAVY_TERM * (heavyTerms(own.subjects()) + heavyTerms(own.objects()));
        if (forCounts >= 0) {
          record.load(
              store,
              predicate.name,
              Namespaces.NONE,
              Namespaces.NONE,
              new Counts(
                  own.triples(),
                  degrees(own.subjects(), forHeavyTerms >= 0),
                  degrees(own.objects(), forHeavyTerms >= 0)));
        }
      }
    }
  }

  private static long heavyTerms(dev.hindsight.storage.DegreeList degrees) {
    return Math.min(Degrees.HEAVIEST, degrees.heaviest().size());
  }

  private static Namespaces namespaces(dev.hindsight.storage.DegreeList degrees, boolean any) {
    Set<Integer> namespaces = degrees.namespaces();
    return namespaces == null || any
        ? Namespaces.ANY
        : Namespaces.of(namespaces.stream().mapToInt(Integer::intValue).toArray());
  }

  private static Degrees degrees(dev.hindsight.storage.DegreeList degrees, boolean withTerms) {
    Map<Long, Long> heaviest = new HashMap<>();
    if (withTerms) {
      degrees.heaviest().forEach(term -> heaviest.put(term.hash(), term.degree()));
    }
    return new Degrees(degrees.distinct(), degrees.sumOfSquaredDegrees(), heaviest);
  }
}
