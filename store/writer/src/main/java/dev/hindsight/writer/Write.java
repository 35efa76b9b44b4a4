package dev.hindsight.writer;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.UnplacedDeletes;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One atomic write: graphs are cleared, then quads deleted, then quads inserted. Each quad goes to
 * its graph's home store. Start from {@link #of} or {@link #EMPTY}.
 *
 * @param homes graphs to assign, by store name; one that lives elsewhere is a {@code CONFLICT}
 * @param reads what must be unchanged since it was read, or the write fails as {@link ReadsChanged}
 * @param idempotencyKey the client's, or the empty string
 * @param cancelled asked, on any thread, until the ledger may have the write; a yes ends it as
 *     {@code CANCELLED}
 * @param repeated run, on any thread, if it is answered with the version of an earlier try
 * @param step null unless it is the write of a standby's follower
 */
public record Write(
    List<Term> clearedGraphs,
    List<Quad> deletes,
    List<Quad> inserts,
    Map<Term, String> homes,
    Stores stores,
    @Nullable ReadSet reads,
    String idempotencyKey,
    BooleanSupplier cancelled,
    Runnable repeated,
    Standby.@Nullable Step step) {
  public static final Write EMPTY = of(List.of(), List.of(), List.of());

  /** A write that adds, deletes and clears so many quads of a store is a bulk write. */
  public static final int LEAST_BULK_QUADS = 2000;

  /**
   * What a write says of whole stores.
   *
   * @param named the home of new graphs; null for the default store. If one is named, it is a
   *     {@code CONFLICT} to remove from another, or to add to another's graph that is neither that
   *     store's own nor among the write's homes
   * @param emptied the mask of those whose graphs are all cleared, without being named
   * @param bulk the mask of those in which it is a bulk write however few its quads, if it changes
   *     them
   * @param cleared by store, how many quads it clears, counted up to {@link #LEAST_BULK_QUADS}.
   *     With no count, a store of one shard makes its own, and any other takes it for a bulk write
   * @param allowed the mask of those that it may change. Any other is {@code FORBIDDEN}
   * @param newHomes gives the id of a new graph's store if none is named, or -1 for the default
   * @param unplaced what it has looked for in every graph. The writer adds what has no home
   */
  public record Stores(
      @Nullable String named,
      long emptied,
      long bulk,
      Map<Integer, Long> cleared,
      long allowed,
      Repair repair,
      ToIntFunction<Term> newHomes,
      UnplacedDeletes unplaced) {}

  /**
   * What only the repair of stray graphs does.
   *
   * @param yielding the mask of the stores that give up, with all its quads, any graph that the
   *     write's homes assign to another
   * @param tidied the mask of those that the write leaves with no stray graph
   * @param evicted graphs that live elsewhere, and are cleared from the tidied stores
   */
  public record Repair(long yielding, long tidied, List<Term> evicted) {
    static final Repair NONE = new Repair(0, 0, List.of());
  }

  public static Write of(List<Term> clearedGraphs, List<Quad> deletes, List<Quad> inserts) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        Map.of(),
        new Stores(null, 0, 0, Map.of(), -1, Repair.NONE, _ -> Homes.NONE, UnplacedDeletes.NONE),
        null,
        "",
        () -> false,
        () -> {},
        null);
  }

  /** The number of its cleared graphs and its quads. */
  public int size() {
    return clearedGraphs.size() + deletes.size() + inserts.size();
  }

  public long emptiedStores() {
    return stores.emptied;
  }

  public Write emptying(long mask) {
    return with(
        new Stores(
            stores.named,
            mask,
            stores.bulk,
            stores.cleared,
            stores.allowed,
            stores.repair,
            stores.newHomes,
            stores.unplaced));
  }

  public Write withNewGraphStore(@Nullable String store) {
    return with(
        new Stores(
            store,
            stores.emptied,
            stores.bulk,
            stores.cleared,
            stores.allowed,
            stores.repair,
            stores.newHomes,
            stores.unplaced));
  }

  public Write bulkIn(long mask) {
    return with(
        new Stores(
            stores.named,
            stores.emptied,
            mask,
            stores.cleared,
            stores.allowed,
            stores.repair,
            stores.newHomes,
            stores.unplaced));
  }

  public Write clearing(Map<Integer, Long> quads) {
    return with(
        new Stores(
            stores.named,
            stores.emptied,
            stores.bulk,
            quads,
            stores.allowed,
            stores.repair,
            stores.newHomes,
            stores.unplaced));
  }

  public Write allowedIn(long mask) {
    return with(
        new Stores(
            stores.named,
            stores.emptied,
            stores.bulk,
            stores.cleared,
            mask,
            stores.repair,
            stores.newHomes,
            stores.unplaced));
  }

  public Write repairing(Repair repair) {
    return with(
        new Stores(
            stores.named,
            stores.emptied,
            stores.bulk,
            stores.cleared,
            stores.allowed,
            repair,
            stores.newHomes,
            stores.unplaced));
  }

  public Write withNewHomes(ToIntFunction<Term> homes) {
    return with(
        new Stores(
            stores.named,
            stores.emptied,
            stores.bulk,
            stores.cleared,
            stores.allowed,
            stores.repair,
            homes,
            stores.unplaced));
  }

  public Write withUnplaced(UnplacedDeletes unplaced) {
    return with(
        new Stores(
            stores.named,
            stores.emptied,
            stores.bulk,
            stores.cleared,
            stores.allowed,
            stores.repair,
            stores.newHomes,
            unplaced));
  }

  private Write with(Stores other) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        homes,
        other,
        reads,
        idempotencyKey,
        cancelled,
        repeated,
        step);
  }

  public Write withHomes(Map<Term, String> assigned) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        assigned,
        stores,
        reads,
        idempotencyKey,
        cancelled,
        repeated,
        step);
  }

  public Write withReads(@Nullable ReadSet read) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        homes,
        stores,
        read,
        idempotencyKey,
        cancelled,
        repeated,
        step);
  }

  public Write withIdempotencyKey(String key) {
    return new Write(
        clearedGraphs, deletes, inserts, homes, stores, reads, key, cancelled, repeated, step);
  }

  public Write unless(BooleanSupplier stopped) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        homes,
        stores,
        reads,
        idempotencyKey,
        stopped,
        repeated,
        step);
  }

  public Write ifRepeated(Runnable listener) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        homes,
        stores,
        reads,
        idempotencyKey,
        cancelled,
        listener,
        step);
  }

  /** The store that a graph lives in, or will if the write fills it and nothing else does first. */
  public int likelyHome(Term graph, Catalog catalog) {
    int home = catalog.home(graph);
    if (home >= 0) {
      return home;
    }
    Store store =
        catalog.layout().store(homes.getOrDefault(graph, requireNonNullElse(stores.named, "")));
    return store == null ? 0 : store.id();
  }

  public Write asStep(Standby.@Nullable Step given) {
    return new Write(
        clearedGraphs,
        deletes,
        inserts,
        homes,
        stores,
        reads,
        idempotencyKey,
        cancelled,
        repeated,
        given);
  }

  public Write withoutQuads() {
    return withQuads(List.of(), List.of());
  }

  public Write withQuads(List<Quad> deleted, List<Quad> inserted) {
    return new Write(
        clearedGraphs,
        deleted,
        inserted,
        homes,
        stores,
        reads,
        idempotencyKey,
        cancelled,
        repeated,
        step);
  }

  /** The size of the terms of all quads. */
  long quadBytes() {
    return bytesOf(deletes) + bytesOf(inserts);
  }

  private static long bytesOf(List<Quad> quads) {
    long bytes = 0;
    for (Quad quad : quads) {
      bytes += quad.subject().bytes().length + quad.predicate().bytes().length;
      bytes += quad.object().bytes().length + quad.graph().bytes().length;
    }
    return bytes;
  }
}
