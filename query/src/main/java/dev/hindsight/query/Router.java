package dev.hindsight.query;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.engine.Footprint;
import dev.hindsight.engine.TupleSet;
import dev.hindsight.query.plan.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards each key of a fragment goes to. It leaves one out only on proof: the subject
 * hashes elsewhere, the store has no term of that namespace there, a key filter lacks the term, or
 * another store that is asked says all that it would.
 */
final class Router {
  /** An update that reads more graphs than this at once is taken to read all. */
  private static final int MOST_GRAPHS_NOTED = 16;

  /** The keys that go to one shard, by their numbers. */
  record Target(Shard shard, int[] keys) {}

  /** Where one place of the pattern gets its term. */
  private record Place(int constant, int @Nullable [] column) {
    int id(int key) {
      return column == null ? constant : column[key];
    }

    long[] hashes(QueryRun terms, int from, int to) {
      long[] hashes = new long[to - from];
      for (int key = from; key < to; key++) {
        hashes[key - from] = terms.hash(id(key));
      }
      return hashes;
    }
  }

  private final long stores;
  private final @Nullable Pattern pattern;
  private final int[] keySlots;
  private final long predicateHash;

  /** The namespaces of subjects, and of objects, by store. */
  private final Namespaces[][] namespaces = new Namespaces[2][];

  Router(Catalog catalog, long stores, @Nullable Pattern pattern, int[] keySlots) {
    this.stores = stores;
    this.pattern = pattern;
    this.keySlots = keySlots;
    Summary summary = catalog.summary();
    Term fixed = pattern == null ? null : pattern.fixedPredicate();
    predicateHash = fixed == null ? Footprint.ANY : fixed.hash();
    Collection<Term> predicates =
        pattern == null ? List.of() : fixed == null ? summary.predicates() : List.of(fixed);
    for (int end = 0; end < 2; end++) {
      namespaces[end] = new Namespaces[catalog.layout().stores().size()];
      Arrays.fill(namespaces[end], Namespaces.NONE);
    }
    for (Term predicate : predicates) {
      for (long rest = stores & summary.stores(predicate); rest != 0; rest &= rest - 1) {
        int store = Long.numberOfTrailingZeros(rest);
        namespaces[0][store] = namespaces[0][store].union(summary.subjects(store, predicate));
        namespaces[1][store] = namespaces[1][store].union(summary.objects(store, predicate));
      }
    }
  }

  /**
   * Routes the keys from {@code first} on, among some stores. Targets come in the order of their
   * stores.
   */
  List<Target> route(
      QueryRun run, TupleSet keys, int first, long among, Dataset dataset, Covers.Probe covers) {
    Catalog catalog = run.query().catalog();
    Layout layout = catalog.layout();
    long candidates = stores & among & run.query().stores();
    if (pattern == null) {
      return candidates == 0
          ? List.of()
          : List.of(
              new Target(
                  layout.shardsOf(Long.numberOfTrailingZeros(candidates)).getFirst(),
                  IntStream.range(first, keys.size()).toArray()));
    }
    List<Term> within = pattern.graph() == null ? dataset.defaultGraphs() : dataset.namedGraphs();
    candidates &= homes(catalog, within);
    Place subjects = place(run, pattern.subject(), keys);
    Place objects = place(run, pattern.object(), keys);
    Place predicates =
        pattern.fixedPredicate() == null
            ? place(run, pattern.predicate(), keys)
            : new Place(Terms.UNBOUND, null);
    Place graphs = place(run, pattern.graph(), keys);

    long[] subjectHashes = subjects.hashes(run, first, keys.size());
    long[] objectHashes = objects.hashes(run, first, keys.size());
    long[] masks = new long[keys.size() - first];
    Arrays.fill(masks, candidates);
    narrow(masks, namespaces[0], run, subjects, first);
    narrow(masks, namespaces[1], run, objects, first);
    Transaction transaction = run.query().transaction();
    Footprint footprint = run.footprint();
    for (int i = 0; i < masks.length; i++) {
      int predicate = predicates.id(first + i);
      if (transaction != null) {
        ReadSet.Entry read =
            ReadSet.Entry.of(
                termOf(run, subjects.id(first + i)),
                predicate == Terms.UNBOUND ? pattern.fixedPredicate() : run.term(predicate),
                termOf(run, objects.id(first + i)));
        Term graph = termOf(run, graphs.id(first + i));
        if (graph != null || within == null || within.size() > MOST_GRAPHS_NOTED) {
          transaction.read(read.in(graph), masks[i]);
        } else {
          for (Term each : within) {
            transaction.read(read.in(each), masks[i]);
          }
        }
      }
      if (footprint != null) {
        footprint.add(
            subjectHashes[i],
            predicate == Terms.UNBOUND ? predicateHash : run.hash(predicate),
            objectHashes[i]);
      }
      if (predicate != Terms.UNBOUND) {
        masks[i] &= catalog.summary().stores(run.term(predicate));
      }
      if (graphs.id(first + i) != Terms.UNBOUND) {
        masks[i] &= homes(catalog, List.of(run.term(graphs.id(first + i))));
      }
    }
    covers.narrow(masks, subjectHashes);
    return targets(layout, masks, subjectHashes, objectHashes, filter(run), first);
  }

  /** Takes one shard at a time, so that the look-ups in its filter overlap in memory. */
  private static List<Target> targets(
      Layout layout,
      long[] masks,
      long[] subjects,
      long[] objects,
      KeyFilters.Probe filter,
      int first) {
    long stores = 0;
    for (long mask : masks) {
      stores |= mask;
    }
    List<Target> targets = new ArrayList<>(2);
    int[] picked = new int[masks.length];
    for (; stores != 0; stores &= stores - 1) {
      int store = Long.numberOfTrailingZeros(stores);
      for (Shard shard : layout.shardsOf(store)) {
        int count = 0;
        for (int i = 0; i < masks.length; i++) {
          picked[count] = i;
          boolean here = subjects[i] == Footprint.ANY || shard.owns(subjects[i]);
          count += here ? (int) (masks[i] >>> store & 1) : 0;
        }
        count = filter.keep(shard.id(), picked, count, subjects, objects);
        if (count > 0) {
          int[] keys = new int[count];
          Arrays.setAll(keys, i -> first + picked[i]);
          targets.add(new Target(shard, keys));
        }
      }
    }
    return targets;
  }

  /** Tells history of a request that found nothing, which a key filter might have saved. */
  void wasted(QueryRun run, Shard shard) {
    Term predicate = pattern == null ? null : pattern.fixedPredicate();
    if (pattern != null && predicate != null && !run.query().baseline()) {
      if (isBound(pattern.subject())) {
        run.federation().filters().wasted(predicate, KeyFilters.Kind.SUBJECTS, shard);
      }
      if (isBound(pattern.object())) {
        run.federation().filters().wasted(predicate, KeyFilters.Kind.OBJECTS, shard);
      }
      if (isBound(pattern.subject()) && isBound(pattern.object())) {
        run.federation().filters().wasted(predicate, KeyFilters.Kind.PAIRS, shard);
      }
    }
  }

  /** Whether each key names its subject. */
  boolean bindsSubject() {
    return pattern != null && isBound(pattern.subject());
  }

  private KeyFilters.Probe filter(QueryRun run) {
    Term predicate = requireNonNull(pattern).fixedPredicate();
    return predicate == null || run.query().baseline()
        ? KeyFilters.Probe.NONE
        : run.federation().filters().probe(predicate, run.query().catalog().version());
  }

  private boolean isBound(Operand operand) {
    return !(operand instanceof Operand.Variable(int slot))
        || Arrays.binarySearch(keySlots, slot) >= 0;
  }

  private Place place(QueryRun run, @Nullable Operand operand, TupleSet keys) {
    int index =
        operand instanceof Operand.Variable(int slot) ? Arrays.binarySearch(keySlots, slot) : -1;
    return new Place(
        operand == null ? Terms.UNBOUND : run.constant(operand),
        index < 0 ? null : keys.column(index));
  }

  /** Keeps, for each key, the stores that have its namespace in a place. */
  private void narrow(long[] masks, Namespaces[] byStore, Terms terms, Place place, int first) {
    Slice slice = new Slice();
    int namespace = 0;
    long holding = -1;
    for (int i = 0; i < masks.length; i++) {
      if (place.id(first + i) != Terms.UNBOUND) {
        terms.read(place.id(first + i), slice);
        int own = slice.namespace();
        if (holding == -1 || own != namespace) {
          namespace = own;
          holding = holding(byStore, namespace);
        }
        masks[i] &= holding;
      }
    }
  }

  private long holding(Namespaces[] byStore, int namespace) {
    long holding = 0;
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      if (byStore[Long.numberOfTrailingZeros(rest)].contains(namespace)) {
        holding |= Long.lowestOneBit(rest);
      }
    }
    return holding;
  }

  private static long homes(Catalog catalog, @Nullable List<Term> graphs) {
    return graphs == null
        ? -1L
        : graphs.stream()
            .mapToInt(catalog::home)
            .filter(store -> store >= 0)
            .mapToLong(store -> 1L << store)
            .reduce(0, (a, b) -> a | b);
  }

  private static @Nullable Term termOf(Terms terms, int id) {
    return id == Terms.UNBOUND ? null : terms.term(id);
  }
}
