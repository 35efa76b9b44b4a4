package dev.hindsight.commit;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.commit.protocol.Batch;
import dev.hindsight.commit.protocol.SegmentFile;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.storage.Change;
import dev.hindsight.storage.LoadStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A write as one batch per shard and a record for the ledger, under one catalog. */
final class SplitWrite {
  /** A shard, as placed in that catalog, and its batch. */
  record Part(Shard shard, Batch batch) {}

  private static final class Draft {
    final List<Term> cleared = new ArrayList<>();
    final List<Quad> deletes = new ArrayList<>();
    final List<Quad> inserts = new ArrayList<>();
    final List<SegmentFile> subtracted = new ArrayList<>();
    final List<SegmentFile> added = new ArrayList<>();

    Batch toBatch() {
      Encoder change = new Encoder(256);
      Change.of(cleared, deletes, inserts).encode(change);
      return new Batch(change.toBytes(), subtracted, added);
    }
  }

  private final Catalog catalog;
  private final Layout layout;
  private final CommitRecordBuilder record = CommitRecord.builder();
  private final Map<Integer, Draft> drafts = new TreeMap<>();
  private final Set<Term> homeless = new LinkedHashSet<>();

  SplitWrite(Catalog catalog, Write write) {
    this.catalog = catalog;
    layout = catalog.layout();
    Homes homes = new Homes(catalog, write);
    homes.assigned().forEach(record::graph);
    Set<Term> cleared = new LinkedHashSet<>(write.clearedGraphs());
    long clearedStores = 0;
    for (Term graph : cleared) {
      int store = homes.existing(graph);
      if (store == Homes.NONE) {
        homeless.add(graph);
      } else {
        clearedStores |= 1L << store;
        layout.shardsOf(store).forEach(shard -> draft(shard).cleared.add(graph));
      }
    }
    for (; clearedStores != 0; clearedStores &= clearedStores - 1) {
      noteClearing(Long.numberOfTrailingZeros(clearedStores), cleared);
    }
    for (Quad quad : write.deletes()) {
      int store = homes.existing(quad.graph());
      if (store == Homes.NONE) {
        homeless.add(quad.graph());
      } else {
        Shard shard = layout.shardFor(store, quad.subject().hash());
        record.delete(shard, quad.subject(), quad.predicate(), quad.object());
        draft(shard).deletes.add(quad);
      }
    }
    for (Quad quad : write.inserts()) {
      Shard shard = layout.shardFor(homes.forInsert(quad.graph()), quad.subject().hash());
      record.insert(shard, quad);
      draft(shard).inserts.add(quad);
    }
  }

  /** Counts are kept by store, not by graph, so they can be reset only when a whole store goes. */
  private void noteClearing(int store, Set<Term> cleared) {
    record.deleteAny(store);
    if (cleared.contains(layout.store(store).graph())
        && catalog.graphs().entrySet().stream()
            .allMatch(home -> home.getValue() != store || cleared.contains(home.getKey()))) {
      for (Term predicate : catalog.summary().predicates()) {
        long triples = catalog.counts(store, predicate).triples();
        if (triples > 0) {
          record.deleteMany(store, predicate, triples);
        }
      }
    }
  }

  /** Adds segments that were built for a shard under an earlier catalog. */
  void addSegments(int shardId, boolean deleting, List<SegmentFile> files) {
    Shard shard = layout.shard(shardId);
    if (shard.retired()) {
      throw new HindsightException(
          ErrorCode.WRITE_NOT_APPLIED,
          "a shard of store %s was split during the load; load again"
              .formatted(layout.store(shard.store()).name()));
    }
    Draft draft = draft(shard);
    (deleting ? draft.subtracted : draft.added).addAll(files);
  }

  /** Describes to the ledger what a store's segments hold. */
  void addStatistics(int store, boolean deleting, LoadStatistics statistics) {
    if (deleting) {
      statistics
          .predicates()
          .forEach((predicate, counts) -> record.deleteMany(store, predicate, counts.triples()));
      return;
    }
    for (Term graph : statistics.graphs()) {
      requireHome(graph, store);
      record.graph(graph, store);
    }
    statistics
        .predicates()
        .forEach(
            (predicate, counts) ->
                record.load(
                    store,
                    predicate,
                    namespaces(counts.subjects()),
                    namespaces(counts.objects()),
                    new Counts(
                        counts.triples(), degrees(counts.subjects()), degrees(counts.objects()))));
  }

  /** Notes a graph whose quads a bulk delete left out. */
  void requireHomeless(Term graph) {
    requireHome(graph, Homes.NONE);
    homeless.add(graph);
  }

  private void requireHome(Term graph, int store) {
    int home = catalog.home(graph);
    if (home != Homes.NONE && home != store) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "graph %s got its home in store %s during the load; load again"
              .formatted(graph, layout.store(home).name()));
    }
  }

  /** Graphs from which nothing is removed because they have no home. The ledger checks that. */
  Set<Term> homeless() {
    return homeless;
  }

  Layout layout() {
    return layout;
  }

  /** In the order of the record's shards. */
  List<Part> parts() {
    List<Part> parts = new ArrayList<>(drafts.size());
    drafts.forEach((shard, draft) -> parts.add(new Part(layout.shard(shard), draft.toBatch())));
    return parts;
  }

  CommitRecord record(WriteId id) {
    return record.build(id);
  }

  private Draft draft(Shard shard) {
    record.shard(shard.id());
    return drafts.computeIfAbsent(shard.id(), _ -> new Draft());
  }

  private static Namespaces namespaces(dev.hindsight.storage.Degrees degrees) {
    Set<Integer> namespaces = degrees.namespaces();
    return namespaces == null
        ? Namespaces.ANY
        : Namespaces.of(namespaces.stream().mapToInt(Integer::intValue).toArray());
  }

  private static dev.hindsight.catalog.Degrees degrees(dev.hindsight.storage.Degrees degrees) {
    Map<Long, Long> heaviest = new HashMap<>();
    degrees.heaviest().forEach(term -> heaviest.put(term.hash(), term.degree()));
    return new dev.hindsight.catalog.Degrees(
        degrees.distinct(), degrees.sumOfSquaredDegrees(), heaviest);
  }
}
