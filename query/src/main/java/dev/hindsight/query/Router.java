package dev.hindsight.query;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.engine.Footprint;
import dev.hindsight.engine.TupleSet;
import dev.hindsight.query.plan.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards each key of a fragment goes to. It leaves one out only on proof: the subject
 * hashes elsewhere, the store has no term of that namespace there, a key filter lacks the term, or
 * another store that is asked says all that it would.
 */
final class Router {
  /** The keys that go to one shard, by their numbers. */
  static final class Target {
    final Shard shard;
    int[] keys = new int[4];
    int count;

    Target(Shard shard) {
      this.shard = shard;
    }

    void add(int key) {
      if (count == keys.length) {
        keys = Arrays.copyOf(keys, 4 * count);
      }
      keys[count++] = key;
    }
  }

  /** Where one place of the pattern gets its term. */
  private record Place(int constant, int @Nullable [] column) {
    int id(int key) {
      return column == null ? constant : column[key];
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
      List<Target> targets = new ArrayList<>(1);
      if (candidates != 0) {
        Target target =
            new Target(layout.shardsOf(Long.numberOfTrailingZeros(candidates)).getFirst());
        IntStream.range(first, keys.size()).forEach(target::add);
        targets.add(target);
      }
      return targets;
    }
    candidates &=
        homes(catalog, pattern.graph() == null ? dataset.defaultGraphs() : dataset.namedGraphs());
    Place subjects = place(run, pattern.subject(), keys);
    Place objects = place(run, pattern.object(), keys);
    Place predicates =
        pattern.fixedPredicate() == null
            ? place(run, pattern.predicate(), keys)
            : new Place(Terms.UNBOUND, null);
    Place graphs = place(run, pattern.graph(), keys);
    KeyFilters.Probe filter = filter(run);
    TermTable terms = run.terms();
    Transaction transaction = run.query().transaction();
    Footprint footprint = run.footprint();
    Slice slice = new Slice();
    Target[] byShard = new Target[layout.shards().size()];
    List<Target> targets = new ArrayList<>(2);
    for (int key = first; key < keys.size(); key++) {
      int subject = subjects.id(key);
      int object = objects.id(key);
      int predicate = predicates.id(key);
      if (transaction != null) {
        transaction.read(
            termOf(terms, subject),
            predicate == Terms.UNBOUND ? pattern.fixedPredicate() : terms.term(predicate),
            termOf(terms, object));
      }
      if (footprint != null) {
        footprint.add(
            hashOf(terms, subject),
            predicate == Terms.UNBOUND ? predicateHash : terms.hash(predicate),
            hashOf(terms, object));
      }
      long mask =
          holding(
              holding(candidates, namespaces[0], terms, subject, slice),
              namespaces[1],
              terms,
              object,
              slice);
      if (predicate != Terms.UNBOUND) {
        mask &= catalog.summary().stores(terms.term(predicate));
      }
      if (graphs.id(key) != Terms.UNBOUND) {
        mask &= homes(catalog, List.of(terms.term(graphs.id(key))));
      }
      if (subject != Terms.UNBOUND && covers != Covers.Probe.NONE) {
        mask = covers.needed(mask, terms.hash(subject));
      }
      long subjectHash = hashOf(terms, subject);
      long objectHash = hashOf(terms, object);

      for (; mask != 0; mask &= mask - 1) {
        int store = Long.numberOfTrailingZeros(mask);
        List<Shard> shards = layout.shardsOf(store);
        for (int i = 0; i < (subject == Terms.UNBOUND ? shards.size() : 1); i++) {
          Shard shard =
              subject == Terms.UNBOUND ? shards.get(i) : layout.shardFor(store, subjectHash);
          if (!filter.mayHold(shard.id(), subjectHash, objectHash)) {
            continue;
          }
          if (byShard[shard.id()] == null) {
            byShard[shard.id()] = new Target(shard);
            targets.add(byShard[shard.id()]);
          }
          byShard[shard.id()].add(key);
        }
      }
    }
    targets.sort(Comparator.comparingInt(target -> target.shard.store()));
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

  private static long holding(
      long stores, Namespaces[] byStore, TermTable terms, int id, Slice slice) {
    if (id == Terms.UNBOUND || stores == 0) {
      return stores;
    }
    terms.read(id, slice);
    int namespace = slice.namespace();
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

  private static long hashOf(TermTable terms, int id) {
    return id == Terms.UNBOUND ? Footprint.ANY : terms.hash(id);
  }

  private static @Nullable Term termOf(TermTable terms, int id) {
    return id == Terms.UNBOUND ? null : terms.term(id);
  }
}
