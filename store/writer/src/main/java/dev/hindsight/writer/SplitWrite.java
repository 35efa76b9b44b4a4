package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.NameFilter;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.writer.protocol.BulkMark;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write as one batch per shard and a record for the ledger, under one catalog. That may be an old
 * one, so the record also tells the ledger all that was taken from it: each graph's home, the
 * graphs with none, and the stores that were dropped.
 */
final class SplitWrite {
  private static final int MOST_COUNTS_RESET = 2000;

  /** Every busy gateway receives what a record carries. Copies fetch a larger write's quads. */
  private static final int MOST_CARRIED_BYTES = 64 << 10;

  /** Every shard of an unstaged write is sent all of it, and this bounds the sum. */
  private static final int MOST_UNSTAGED_BYTES = 512 << 10;

  /** A shard, as placed in that catalog, and its batch. */
  record Part(Shard shard, WritePart batch) {}

  private static final class Draft {
    final List<Term> cleared = new ArrayList<>();
    final List<Quad> deletes = new ArrayList<>();
    final List<Quad> inserts = new ArrayList<>();
    final List<SegmentFile> subtracted = new ArrayList<>();
    final List<SegmentFile> added = new ArrayList<>();

    BulkMark bulk = BulkMark.NEVER;
    private @Nullable WritePart batch;

    /** Only once the draft is complete. */
    WritePart toBatch() {
      if (batch == null) {
        Encoder change = new Encoder(256);
        ShardChange.of(cleared, deletes, inserts).encode(change);
        bulk.encode(change);
        batch = new WritePart(change.toBytes(), subtracted, added);
      }
      return batch;
    }
  }

  private final Catalog catalog;
  private final Layout layout;
  private final Homes homes;
  private final Write.Stores stores;
  private final CommitRecordBuilder record = CommitRecord.builder();
  private final Map<Integer, Draft> drafts = new TreeMap<>();
  private final Set<Term> homeless = new LinkedHashSet<>();
  final UnplacedDeletes.Builder unplaced = new UnplacedDeletes.Builder();

  /** A load's graphs under its new claims, if the ledger needs them. */
  @Nullable NameFilter claimed;

  /** The mask of the stores of which it clears a number of quads that it does not know. */
  private long uncounted;

  SplitWrite(Catalog catalog, Write write) {
    this.catalog = catalog;
    layout = catalog.layout();
    homes = new Homes(catalog, write);
    stores = write.stores();
    unplaced.addAll(stores.unplaced());
    homes.assigned().forEach((graph, store) -> record.graph(graph, relyOn(graph, allowed(store))));
    if (write.step() != null) {
      record.step(write.step());
    }
    repair(stores.repair());
    long tidied = stores.emptied() | stores.repair().tidied();
    if (tidied != 0) {
      storesIn(tidied).forEach(record::tidy);
    }
    Set<Term> cleared = new LinkedHashSet<>(write.clearedGraphs());
    long clearedStores = 0;
    boolean listed =
        cleared.isEmpty()
            || cleared.stream().mapToLong(Catalog::bytes).sum() <= LoadContents.LISTED_BYTES;
    for (Term graph : cleared) {
      int store = relyOn(graph, homes.forRemoval(graph));
      if (catalog.home(graph) == Homes.NONE && mayHaveFreedNames()) {
        unplaced.graph(graph);
      }
      if (store == Homes.NONE) {
        homeless.add(graph);
      } else {
        clearedStores |= 1L << store;
        if (listed) {
          record.graph(graph, store);
        } else {
          record.vague(store);
        }
        layout.shardsOf(store).forEach(shard -> draft(shard).cleared.add(graph));
      }
    }
    if ((write.emptiedStores() & ~catalog.layout().allStores()) != 0) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "the store to empty does not exist");
    }
    for (long rest = clearedStores | write.emptiedStores(); rest != 0; rest &= rest - 1) {
      Store store = layout.store(Long.numberOfTrailingZeros(rest));
      if (layout.shardsOf(store.id()).isEmpty()) {
        // Its names and prefixes stay reserved for it.
        record.relyOnDrop(store.id());
        continue;
      }
      if ((stores.bulk() & store.mask()) != 0) {
        bulk(store.id());
      } else if (!stores.cleared().containsKey(store.id())) {
        uncounted |= store.mask();
      }
      if ((write.emptiedStores() & store.mask()) != 0) {
        record.empty(store.id());
        layout
            .shardsOf(store.id())
            .forEach(shard -> draft(shard).cleared.add(ShardChange.EVERY_GRAPH));
        resetCounts(store.id());
      } else {
        record.deleteAny(store.id());
        if (isAllCleared(store, cleared)) {
          resetCounts(store.id());
        }
      }
    }
    for (Quad quad : write.deletes()) {
      int store = relyOn(quad.graph(), homes.forRemoval(quad.graph()));
      if (store == Homes.NONE) {
        homeless.add(quad.graph());
        unplaced.quad(
            quad.subject().hash(),
            quad.predicate().hash(),
            quad.object().hash(),
            quad.graph().hash());
      } else {
        Shard shard = layout.shardFor(store, quad.subject().hash());
        record
            .delete(shard, quad.subject(), quad.predicate(), quad.object())
            .graph(quad.graph(), store);
        draft(shard).deletes.add(quad);
      }
    }
    for (Quad quad : write.inserts()) {
      Shard shard = layout.shardFor(homeForInsert(quad.graph()), quad.subject().hash());
      record.insert(shard, quad);
      draft(shard).inserts.add(quad);
    }
    if (write.inserts().size() > Counts.LEAST_DRIFT_TRIPLES) {
      noteDegrees();
    }
    if (write.deletes().size() + write.inserts().size() >= Write.LEAST_BULK_QUADS
        || (clearedStores | write.emptiedStores()) != 0) {
      markLargeChanges(Map.of());
    }
  }

  private void noteDegrees() {
    drafts.keySet().stream()
        .collect(
            Collectors.groupingBy(
                shard -> layout.shard(shard).store(),
                Collectors.mapping(drafts::get, Collectors.toList())))
        .forEach(
            (store, own) ->
                InsertedDegrees.note(
                    record,
                    catalog,
                    store,
                    own.stream().flatMap(draft -> draft.inserts.stream()).toList(),
                    own.stream().flatMap(draft -> draft.deletes.stream()).toList()));
  }

  /** A graph loses its home only when its store is emptied. Otherwise one with none is new. */
  private boolean mayHaveFreedNames() {
    return storesIn(layout.allStores()).anyMatch(store -> catalog.emptiedVersion(store) > 0);
  }

  /** Notes that a graph is taken to live in a store, and returns that. */
  private int relyOn(Term graph, int store) {
    if (store != Homes.NONE && !GraphHomes.isOwn(graph)) {
      record.relyOnHomes(store);
    }
    return store;
  }

  /** The store for a graph's new quads. If the write empties that, the graph's prefix stays its. */
  int homeForInsert(Term graph) {
    int store = relyOn(graph, homes.forInsert(graph));
    GraphHomes.Claim claim =
        (stores.emptied() >>> store & 1) == 0 ? null : catalog.homes().claimOn(graph);
    if (claim != null) {
      record.claim(claim);
    }
    return store;
  }

  private static IntStream storesIn(long mask) {
    return BitSet.valueOf(new long[] {mask}).stream();
  }

  private void repair(Write.Repair repair) {
    if (repair.equals(Write.Repair.NONE)) {
      return;
    }
    Map<Integer, List<Term>> taken =
        homes.assigned().keySet().stream()
            .filter(homes::moves)
            .collect(Collectors.groupingBy(catalog::home, TreeMap::new, Collectors.toList()));
    taken.forEach(this::take);
    if (!repair.evicted().isEmpty()) {
      storesIn(repair.tidied()).forEach(store -> take(store, repair.evicted()));
    }
  }

  /**
   * Takes graphs from a store. To the catalog that is an emptying, which keeps all its prefixes:
   * nothing else lets a home change, and has serving copies built again.
   */
  private void take(int from, List<Term> graphs) {
    layout.shardsOf(from).forEach(shard -> draft(shard).cleared.addAll(graphs));
    record.empty(from).surveyed(Set.of(from), GraphHomes.EMPTY);
    if (!catalog.mayHoldStrays(from)) {
      record.tidy(from);
    }
    catalog.homes().claims().stream().filter(claim -> claim.store() == from).forEach(record::claim);
    // Its names under another store's prefix would give way to that.
    catalog.homes().listedDespiteClaims(from).stream()
        .filter(graph -> !homes.assigned().containsKey(graph))
        .forEach(graph -> record.graph(graph, from));
  }

  private int allowed(int store) {
    if ((stores.allowed() >>> store & 1) == 0) {
      throw Homes.forbidden();
    }
    return store;
  }

  /** Marks as bulk each store of which it changes many quads, with those of a load. */
  private void markLargeChanges(Map<Integer, Long> loaded) {
    Map<Integer, Long> quads = new TreeMap<>(loaded);
    stores.cleared().forEach((store, cleared) -> quads.merge(store, cleared, Long::sum));
    drafts.forEach(
        (shard, draft) ->
            quads.merge(
                layout.shard(shard).store(),
                (long) draft.deletes.size() + draft.inserts.size(),
                Long::sum));
    storesIn(uncounted)
        .forEach(
            store ->
                leaveToReplicas(store, Write.LEAST_BULK_QUADS - quads.getOrDefault(store, 0L)));
    quads.values().removeIf(count -> count < Write.LEAST_BULK_QUADS);
    quads.keySet().forEach(this::bulk);
  }

  /** Shards cannot add up their counts, so a store of several keeps its state in any case. */
  private void leaveToReplicas(int store, long missing) {
    List<Shard> shards = layout.shardsOf(store);
    if (shards.size() == 1 && missing > 0) {
      draft(shards.getFirst()).bulk = new BulkMark(missing);
    } else {
      bulk(store);
    }
  }

  private boolean isAllCleared(Store store, Set<Term> cleared) {
    return cleared.contains(store.graph())
        && (catalog.homes().claimants() & store.mask()) == 0
        && catalog.homes().listed().entrySet().stream()
            .allMatch(home -> home.getValue() != store.id() || cleared.contains(home.getKey()));
  }

  /** The predicates that a store has most quads of, with their counts. */
  static List<Map.Entry<Term, Long>> largestCounts(Catalog catalog, int store, int most) {
    return catalog.summary().predicates().stream()
        .map(predicate -> Map.entry(predicate, catalog.counts(store, predicate).triples()))
        .filter(count -> count.getValue() > 0)
        .sorted(Map.Entry.<Term, Long>comparingByValue().reversed())
        .limit(most)
        .toList();
  }

  /**
   * Counts are kept by store, not by graph. What less than a store held is left to {@link
   * Recounts}.
   */
  private void resetCounts(int store) {
    largestCounts(catalog, store, MOST_COUNTS_RESET)
        .forEach(count -> record.deleteMany(store, count.getKey(), count.getValue()));
  }

  /** Adds a load's file to a shard that is live in this layout. */
  void addSegment(int shard, boolean deleting, SegmentFile file) {
    Draft draft = draft(layout.shard(shard));
    (deleting ? draft.subtracted : draft.added).add(file);
  }

  /** Has every shard of a store keep its state before this write, so that it can be rolled back. */
  private void bulk(int store) {
    layout.shardsOf(store).forEach(shard -> draft(shard).bulk = BulkMark.ALWAYS);
  }

  /** Hears, once a load's segments are added, how many quads they hold for each store. */
  void loaded(Map<Integer, Long> quads) {
    storesIn(stores.bulk() & stores()).forEach(this::bulk);
    markLargeChanges(quads);
  }

  /** Marks it, once its quads are added, as the difference to a replacement. */
  void replaces(int store, Term graph) {
    layout.shardsOf(store).forEach(shard -> draft(shard).bulk = new BulkMark(0, graph));
  }

  /** Lets a load add to the record. */
  void describe(BiConsumer<Catalog, CommitRecordBuilder> contents) {
    contents.accept(catalog, record);
  }

  /** Notes a graph whose quads a bulk delete left out. */
  void requireHomeless(Term graph) {
    Homes.requireAtMost(catalog, graph, Homes.NONE);
    homeless.add(graph);
  }

  /** Graphs from which nothing is removed because they have no home. The ledger checks that. */
  List<Term> homeless(CopyHolders holders) {
    if (homeless.isEmpty()) {
      return List.of();
    }
    return homeless.stream().map(new Concealment(catalog, confined(holders))::ofHomeless).toList();
  }

  UnplacedDeletes unplacedDeletes() {
    Store named = stores.named() == null ? null : layout.store(stores.named());
    return catalog.level() < UnplacedDeletes.LEVEL
        ? UnplacedDeletes.NONE
        : unplaced.build().in(named == null ? stores.allowed() : named.mask());
  }

  long history() {
    return catalog.timeline().name();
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

  /** The batches that go to replicas and serving copies with the record. */
  List<ShardBatch> carried(CopyHolders holders) {
    List<ShardBatch> carried = new ArrayList<>(drafts.size());
    long bytes = 0;
    long confined = confined(holders);
    for (Part part : parts()) {
      Store store = layout.store(part.shard.store());
      if (holders.mayCopy(store) && (confined & store.mask()) == 0) {
        carried.add(new ShardBatch(part.shard.id(), part.batch));
        bytes += part.batch.change().length;
      }
    }
    return bytes <= MOST_CARRIED_BYTES ? carried : List.of();
  }

  /** Batches that name the write's files, and have none of its quads. */
  List<ShardBatch> files() {
    List<ShardBatch> files = new ArrayList<>(0);
    drafts.forEach(
        (shard, draft) -> {
          if (!draft.subtracted.isEmpty() || !draft.added.isEmpty()) {
            files.add(
                new ShardBatch(
                    shard,
                    new WritePart(
                        new byte[0], List.copyOf(draft.subtracted), List.copyOf(draft.added))));
          }
        });
    return files;
  }

  /** Whether these batches are the whole write, so that it needs no staging. */
  boolean fitsInRecord(List<ShardBatch> carried) {
    long bytes = 0;
    for (ShardBatch part : carried) {
      if (part.batch().hasFiles()) {
        return false;
      }
      bytes += part.batch().change().length;
    }
    return !carried.isEmpty()
        && carried.size() == drafts.size()
        && bytes * carried.size() <= MOST_UNSTAGED_BYTES;
  }

  /** The mask of the stores that the write touches. */
  long stores() {
    long touched = 0;
    for (int shard : drafts.keySet()) {
      touched |= 1L << layout.shard(shard).store();
    }
    return touched;
  }

  private long confined(CopyHolders holders) {
    return holders.confinement().asOf(catalog).mask(layout);
  }

  CommitRecord record(WriteId id, CopyHolders holders) {
    return new Concealment(catalog, confined(holders)).of(record.build(id));
  }

  private Draft draft(Shard shard) {
    allowed(shard.store());
    record.shard(shard.id());
    return drafts.computeIfAbsent(shard.id(), _ -> new Draft());
  }
}
