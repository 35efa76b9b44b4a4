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
import java.util.function.Consumer;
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
    return edited(draft -> draft.emptied = mask);
  }

  public Write withNewGraphStore(@Nullable String store) {
    return edited(draft -> draft.named = store);
  }

  public Write bulkIn(long mask) {
    return edited(draft -> draft.bulk = mask);
  }

  public Write clearing(Map<Integer, Long> quads) {
    return edited(draft -> draft.cleared = quads);
  }

  public Write allowedIn(long mask) {
    return edited(draft -> draft.allowed = mask);
  }

  public Write repairing(Repair repair) {
    return edited(draft -> draft.repair = repair);
  }

  public Write withNewHomes(ToIntFunction<Term> homes) {
    return edited(draft -> draft.newHomes = homes);
  }

  public Write withUnplaced(UnplacedDeletes unplaced) {
    return edited(draft -> draft.unplaced = unplaced);
  }

  public Write withHomes(Map<Term, String> assigned) {
    return edited(draft -> draft.homes = assigned);
  }

  public Write withReads(@Nullable ReadSet read) {
    return edited(draft -> draft.reads = read);
  }

  public Write withIdempotencyKey(String key) {
    return edited(draft -> draft.idempotencyKey = key);
  }

  public Write unless(BooleanSupplier stopped) {
    return edited(draft -> draft.cancelled = stopped);
  }

  public Write ifRepeated(Runnable listener) {
    return edited(draft -> draft.repeated = listener);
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
    return edited(draft -> draft.step = given);
  }

  public Write withoutQuads() {
    return withQuads(List.of(), List.of());
  }

  public Write withQuads(List<Quad> deleted, List<Quad> inserted) {
    return edited(
        draft -> {
          draft.deletes = deleted;
          draft.inserts = inserted;
        });
  }

  private Write edited(Consumer<Draft> edit) {
    Draft draft = new Draft();
    edit.accept(draft);
    return draft.toWrite();
  }

  /** A copy of this write's parts that can be changed. */
  private final class Draft {
    List<Quad> deletes = deletes();
    List<Quad> inserts = inserts();
    Map<Term, String> homes = homes();
    @Nullable ReadSet reads = reads();
    String idempotencyKey = idempotencyKey();
    BooleanSupplier cancelled = cancelled();
    Runnable repeated = repeated();
    Standby.@Nullable Step step = step();
    @Nullable String named = stores.named;
    long emptied = stores.emptied;
    long bulk = stores.bulk;
    Map<Integer, Long> cleared = stores.cleared;
    long allowed = stores.allowed;
    Repair repair = stores.repair;
    ToIntFunction<Term> newHomes = stores.newHomes;
    UnplacedDeletes unplaced = stores.unplaced;

    Write toWrite() {
      return new Write(
          clearedGraphs,
          deletes,
          inserts,
          homes,
          new Stores(named, emptied, bulk, cleared, allowed, repair, newHomes, unplaced),
          reads,
          idempotencyKey,
          cancelled,
          repeated,
          step);
    }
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
