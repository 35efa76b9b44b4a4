package dev.hindsight.query.prune;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.ShardRun;
import dev.hindsight.query.Query;
import dev.hindsight.query.Transaction;
import dev.hindsight.query.plan.NamespaceProof;
import dev.hindsight.query.plan.NamespaceProof.End;
import dev.hindsight.query.plan.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards each key of a fragment goes to. It leaves one out only on proof: the subject
 * hashes elsewhere, the store has no term of that namespace there, a key filter lacks the term, or
 * another store that is asked says all that it would.
 */
public final class ShardRouter {
  /** An update that reads more graphs than this at once is taken to read all. */
  private static final int MOST_GRAPHS_NOTED = 16;

  /** Seeking so many keys costs a replica as much as a request does. */
  private static final int KEYS_PER_REQUEST = 200;

  /** The keys that go to one shard, by their numbers. */
  public record Target(Shard shard, int[] keys) {}

  /** Where one place of the pattern gets its term. */
  private record Place(int constant, int @Nullable [] column) {
    int id(int key) {
      return column == null ? constant : column[key];
    }

    /** Unless they are needed, they are as those of a place that is not bound. */
    long[] hashes(ShardRun terms, int from, int to, boolean areNeeded) {
      long[] hashes = new long[to - from];
      if (column == null || !areNeeded) {
        Arrays.fill(hashes, areNeeded ? terms.hash(constant) : Region.ANY);
      } else {
        terms.hashes(column, from, hashes.length, hashes);
      }
      return hashes;
    }
  }

  private final long stores;
  private final @Nullable Pattern pattern;
  private final int[] keySlots;
  private final long predicateHash;

  private final NamespaceProof ofSubjects;
  private final NamespaceProof ofObjects;

  public ShardRouter(Catalog catalog, long stores, @Nullable Pattern pattern, int[] keySlots) {
    this.stores = stores;
    this.pattern = pattern;
    this.keySlots = keySlots;
    Summary summary = catalog.summary();
    Term fixed = pattern == null ? null : pattern.fixedPredicate();
    predicateHash = fixed == null ? Region.ANY : fixed.hash();
    long proven = pattern == null ? 0 : stores;
    ofSubjects = new NamespaceProof(summary, proven, fixed, End.SUBJECT);
    ofObjects = new NamespaceProof(summary, proven, fixed, End.OBJECT);
  }

  /**
   * Routes the rows of the key columns from {@code first} on, among some stores. Targets come in
   * the order of their stores.
   */
  public List<Target> route(
      ShardRun run,
      Query query,
      Batch keys,
      int first,
      long among,
      Dataset dataset,
      KeyFilters filters,
      RedundancyProofs.Probe covers) {
    Catalog catalog = query.catalog();
    Layout layout = catalog.layout();
    long candidates = stores & among & query.stores();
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

    KeyFilters.Probe filter = filter(query, filters);
    boolean needsHashes =
        query.footprint() != null
            || filter != KeyFilters.Probe.NONE
            || covers != RedundancyProofs.Probe.NONE;
    long[] subjectHashes =
        subjects.hashes(run, first, keys.size(), needsHashes || areSplit(layout, candidates));
    long[] objectHashes = objects.hashes(run, first, keys.size(), needsHashes);
    long[] masks = new long[keys.size() - first];
    Arrays.fill(masks, candidates);
    narrow(masks, ofSubjects, run, subjects, first);
    narrow(masks, ofObjects, run, objects, first);
    Transaction transaction = query.transaction();
    Footprint footprint = query.footprint();
    for (int i = 0; i < masks.length; i++) {
      int predicate = predicates.id(first + i);
      if (transaction != null) {
        Region read =
            Region.of(
                termOf(run, subjects.id(first + i)),
                predicate == Terms.UNBOUND ? pattern.fixedPredicate() : run.term(predicate),
                termOf(run, objects.id(first + i)));
        Term graph = termOf(run, graphs.id(first + i));
        if (graph != null || within == null || within.size() > MOST_GRAPHS_NOTED) {
          transaction.read(read, graph, catalog, masks[i]);
        } else {
          for (Term each : within) {
            transaction.read(read, each, catalog, masks[i]);
          }
        }
      }
      if (footprint != null) {
        footprint.add(
            new Region(
                predicate == Terms.UNBOUND ? predicateHash : run.hash(predicate),
                subjectHashes[i],
                objectHashes[i],
                Region.ANY));
      }
      if (predicate != Terms.UNBOUND) {
        masks[i] &= catalog.summary().stores(run.term(predicate));
      }
      if (graphs.id(first + i) != Terms.UNBOUND) {
        masks[i] &= homes(catalog, List.of(run.term(graphs.id(first + i))));
      }
    }
    covers.narrow(masks, subjectHashes);
    List<Target> targets = targets(layout, masks, subjectHashes, objectHashes, filter, first);
    if (masks.length >= KEYS_PER_REQUEST && targets.size() > 1) {
      noteSpread(query, filters, targets, masks.length);
    }
    return targets;
  }

  /**
   * A request with many keys never comes back empty. But where the same keys go to several shards,
   * most may be sought in vain, and each few hundred cost as much as a request.
   */
  private void noteSpread(Query query, KeyFilters filters, List<Target> targets, int keys) {
    if (targets.stream().mapToLong(target -> target.keys.length).sum() > 1.5 * keys) {
      for (Target target : targets) {
        for (int left = target.keys.length / KEYS_PER_REQUEST; left > 0; left--) {
          wasted(query, filters, target.shard);
        }
      }
    }
  }

  private static boolean areSplit(Layout layout, long stores) {
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      if (layout.shardsOf(Long.numberOfTrailingZeros(rest)).size() > 1) {
        return true;
      }
    }
    return false;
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
          boolean here = subjects[i] == Region.ANY || shard.owns(subjects[i]);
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
  public void wasted(Query query, KeyFilters filters, Shard shard) {
    Term predicate = pattern == null ? null : pattern.fixedPredicate();
    if (pattern != null && predicate != null && !query.baseline()) {
      if (isBound(pattern.subject())) {
        filters.wasted(predicate, KeyFilters.Kind.SUBJECTS, shard);
      }
      if (isBound(pattern.object())) {
        filters.wasted(predicate, KeyFilters.Kind.OBJECTS, shard);
      }
      if (isBound(pattern.subject()) && isBound(pattern.object())) {
        filters.wasted(predicate, KeyFilters.Kind.PAIRS, shard);
      }
    }
  }

  /** Whether each key names its subject. */
  public boolean bindsSubject() {
    return pattern != null && isBound(pattern.subject());
  }

  private KeyFilters.Probe filter(Query query, KeyFilters filters) {
    Term predicate = requireNonNull(pattern).fixedPredicate();
    return predicate == null || query.baseline()
        ? KeyFilters.Probe.NONE
        : filters.probe(predicate, query.catalog().version());
  }

  private boolean isBound(Operand operand) {
    return !(operand instanceof Operand.Variable(int slot))
        || Arrays.binarySearch(keySlots, slot) >= 0;
  }

  private Place place(ShardRun run, @Nullable Operand operand, Batch keys) {
    int index =
        operand instanceof Operand.Variable(int slot) ? Arrays.binarySearch(keySlots, slot) : -1;
    return new Place(
        operand == null ? Terms.UNBOUND : run.constant(operand),
        index < 0 ? null : keys.columns()[index]);
  }

  /** Keeps, for each key, the stores that have its namespace in a place. */
  private static void narrow(
      long[] masks, NamespaceProof proof, ShardRun terms, Place place, int first) {
    int namespace = 0;
    long holding = -1;
    for (int i = 0; i < masks.length; i++) {
      int id = place.id(first + i);
      if (id != Terms.UNBOUND) {
        int own = terms.namespace(id);
        if (holding == -1 || own != namespace) {
          namespace = own;
          holding = proof.stores(namespace);
        }
        masks[i] &= holding;
      }
    }
  }

  static long homes(Catalog catalog, @Nullable List<Term> graphs) {
    return graphs == null
        ? -1L
        : graphs.stream().mapToLong(catalog::holders).reduce(0, (a, b) -> a | b);
  }

  private static @Nullable Term termOf(Terms terms, int id) {
    return id == Terms.UNBOUND ? null : terms.term(id);
  }
}
