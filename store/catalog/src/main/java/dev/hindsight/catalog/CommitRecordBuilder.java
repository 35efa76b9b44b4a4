package dev.hindsight.catalog;

import dev.hindsight.catalog.CommitRecord.Effect;
import dev.hindsight.catalog.CommitRecord.GraphHome;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gathers a {@link CommitRecord} while a write is split. For one thread at a time. */
public final class CommitRecordBuilder {
  /** Past this many quads, the predicates that get more are listed as touched in whole. */
  public static final int MAX_KEYS = 1024;

  private record Place(int store, Term predicate) {}

  private static final class Draft {
    Namespaces subjects = Namespaces.NONE;
    Namespaces objects = Namespaces.NONE;
    long tripleChange;
    @Nullable Counts loaded;
    @Nullable List<CommitRecord.Key> keys = new ArrayList<>();
  }

  private final BitSet shards = new BitSet();
  private final Set<GraphHome> graphs = new LinkedHashSet<>();
  private final Set<StoreOperation> operations = new LinkedHashSet<>();
  private final Map<Place, Draft> drafts = new LinkedHashMap<>();
  private long wholeStores;
  private long quadCount;

  CommitRecordBuilder() {}

  /** Notes the quad, its graph's home and its shard. */
  public CommitRecordBuilder insert(Shard shard, Quad quad) {
    Draft draft = note(shard, quad.subject(), quad.predicate(), quad.object(), true);
    draft.subjects = draft.subjects.union(Namespaces.of(quad.subject().namespace()));
    draft.objects = draft.objects.union(Namespaces.of(quad.object().namespace()));
    return graph(quad.graph(), shard.store());
  }

  /** Notes the deletion of a triple from one or all of the shard's graphs, and the shard. */
  public CommitRecordBuilder delete(Shard shard, Term subject, Term predicate, Term object) {
    note(shard, subject, predicate, object, false);
    return this;
  }

  /** Notes one predicate of a bulk load. Its shards and graphs must be noted too. */
  public CommitRecordBuilder load(
      int store, Term predicate, Namespaces subjects, Namespaces objects, Counts counts) {
    declare(store, predicate, subjects, objects);
    Draft draft = draft(store, predicate);
    draft.loaded = draft.loaded == null ? counts : draft.loaded.plus(counts);
    draft.keys = null;
    return this;
  }

  /** Gives the counts of all the quads of a predicate that were noted as inserted. */
  public CommitRecordBuilder measured(int store, Term predicate, Counts counts) {
    Draft draft = draft(store, predicate);
    draft.tripleChange -= counts.triples();
    draft.loaded = draft.loaded == null ? counts : draft.loaded.plus(counts);
    return this;
  }

  /** Widens a store's summary, for a write that is still to come. */
  public CommitRecordBuilder declare(
      int store, Term predicate, Namespaces subjects, Namespaces objects) {
    Draft draft = draft(store, predicate);
    draft.subjects = draft.subjects.union(subjects);
    draft.objects = draft.objects.union(objects);
    return this;
  }

  /** Makes the record {@linkplain CommitRecord#isVague vague} about a store. */
  public CommitRecordBuilder vague(int store) {
    return deleteMany(store, CommitRecord.UNLISTED, 0).deleteAny(store);
  }

  /** Notes that any triple of the predicate may be deleted, and about how many are. */
  public CommitRecordBuilder deleteMany(int store, Term predicate, long triples) {
    Draft draft = draft(store, predicate);
    draft.tripleChange -= triples;
    draft.keys = null;
    return this;
  }

  /** Corrects the count of a predicate, and changes no data. */
  public CommitRecordBuilder recount(int store, Term predicate, long change) {
    draft(store, predicate).tripleChange += change;
    return this;
  }

  /** Notes that anything in the store may be deleted, as when a graph is cleared. */
  public CommitRecordBuilder deleteAny(int store) {
    wholeStores |= 1L << store;
    return this;
  }

  public CommitRecordBuilder shard(int shard) {
    shards.set(shard);
    return this;
  }

  public CommitRecordBuilder graph(Term graph, int homeStore) {
    if (graph.kind() != TermKind.IRI && graph.kind() != TermKind.BLANK) {
      throw new IllegalArgumentException(graph + " cannot name a graph");
    }
    graphs.add(new GraphHome(graph, homeStore));
    return this;
  }

  public CommitRecordBuilder claim(GraphHomes.Claim claim) {
    operations.add(claim);
    return this;
  }

  /** Has the record refused if the store gives up graphs between the write's start and commit. */
  public CommitRecordBuilder relyOnHomes(int store) {
    operations.add(new StoreOperation.RelyOnHomes(store));
    return this;
  }

  public CommitRecordBuilder step(Standby.Step step) {
    operations.add(step);
    return this;
  }

  /** Notes that the write undoes those of a store after a version. */
  public CommitRecordBuilder rewind(int store, long version, boolean endsKeys) {
    operations.add(new StoreOperation.Rewind(store, version, endsKeys));
    return this;
  }

  public CommitRecordBuilder repair(
      int store, StoreOperation.Repair.Kind kind, long after, long through) {
    operations.add(new StoreOperation.Repair(store, kind, after, through));
    return this;
  }

  /** Notes that a store has no quad of some predicates. The write's reads must prove that. */
  public CommitRecordBuilder forget(int store, List<Term> predicates) {
    operations.add(new StoreOperation.Forget(store, List.copyOf(predicates)));
    return this;
  }

  public CommitRecordBuilder announce(int store, long load, List<Term> names) {
    operations.add(new StoreOperation.Announce(store, load, List.copyOf(names)));
    return this;
  }

  public CommitRecordBuilder adopt(StoreOperation.Adopt adopt) {
    operations.add(adopt);
    return this;
  }

  /** Has the record refused unless the store is still dropped. */
  public CommitRecordBuilder relyOnDrop(int store) {
    operations.add(new StoreOperation.RelyOnDrop(store));
    return this;
  }

  /** Notes that a store no longer {@linkplain Catalog#mayHoldStrays may hold strays}. */
  public CommitRecordBuilder tidy(int store) {
    operations.add(new StoreOperation.Tidy(store));
    return this;
  }

  /** Notes that every graph of a store is cleared, without naming them. */
  public CommitRecordBuilder empty(int store) {
    operations.add(new StoreOperation.Empty(store));
    return vague(store);
  }

  /** Notes all that the replicas of some stores were found to hold. */
  public CommitRecordBuilder surveyed(Set<Integer> stores, GraphHomes homes) {
    stores.forEach(store -> operations.add(new StoreOperation.Survey(store)));
    graphs.addAll(homes.names());
    operations.addAll(homes.claims());
    return this;
  }

  public CommitRecord build(WriteId id) {
    List<Effect> effects = new ArrayList<>(drafts.size());
    drafts.forEach(
        (place, draft) ->
            effects.add(
                new Effect(
                    place.store,
                    place.predicate,
                    draft.subjects,
                    draft.objects,
                    draft.tripleChange,
                    draft.loaded,
                    draft.keys == null ? null : List.copyOf(draft.keys))));
    int[] ids = new int[shards.cardinality()];
    for (int at = 0, shard = -1; at < ids.length; at++) {
      shard = shards.nextSetBit(shard + 1);
      ids[at] = shard;
    }
    return new CommitRecord(
        id,
        ids,
        List.copyOf(graphs),
        List.copyOf(operations),
        List.copyOf(effects),
        wholeStores,
        new byte[0]);
  }

  private Draft note(Shard shard, Term subject, Term predicate, Term object, boolean insert) {
    shards.set(shard.id());
    Draft draft = draft(shard.store(), predicate);
    draft.tripleChange += insert ? 1 : -1;
    if (++quadCount > MAX_KEYS) {
      draft.keys = null;
    } else if (draft.keys != null) {
      draft.keys.add(new CommitRecord.Key(subject.hash(), object.hash(), insert));
    }
    return draft;
  }

  private Draft draft(int store, Term predicate) {
    return drafts.computeIfAbsent(new Place(store, predicate), _ -> new Draft());
  }
}
