package dev.hindsight.gateway.write;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.admission.CommitDelay;
import dev.hindsight.gateway.audit.WriteNotes;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What every kind of write shares: its default store, its key, the caller's rights, the commit. */
public final class Commits {
  private static final int SMALL_QUADS = 256;
  private static final long GRACE_MILLIS = 3_000;
  private static final long UNDECIDED = -1;

  private final Call call;
  private final Store store;
  private final @Nullable String named;
  private final IntentLock intentLock;
  private final Clearings clearings;
  private final IdempotencyKey key;
  private Set<String> noted = Set.of();

  /**
   * Refuses a caller who may not write at all.
   *
   * @param content tells this request from another with the same idempotency key
   */
  public Commits(Call call, Supplier<String> content) {
    this.call = call;
    intentLock = new IntentLock(call);
    clearings = new Clearings(call);
    Right.WRITE.check(call.rights());
    named = call.parameters().one("store");
    Catalog known = call.backend().ledger().latest();
    // A store's id and name never change, so any catalog that has the store will do.

    boolean usable = known != null && (named == null || known.layout().store(named) != null);
    Layout layout = (usable ? requireNonNull(known) : call.catalog()).layout();
    store = named == null ? layout.store(0) : call.rights().writableStore(layout, named);
    key = new IdempotencyKey(call, content);
  }

  /** Where triples with no graph go, and the home of new graphs. */
  public Store store() {
    return store;
  }

  public IdempotencyKey key() {
    return key;
  }

  /** As {@link IdempotencyKey#unlessRepeated}. The audit log is told of no change by a repeat. */
  long unlessRepeated(LongSupplier write) {
    try {
      return key.unlessRepeated(write);
    } finally {
      if (key.isRepeat()) {
        call.exchange().notes().keySet().removeAll(noted);
      }
    }
  }

  /** Where a write puts a graph if that is new. */
  Store newHome(Write write, Term graph, Catalog catalog) {
    int given = named == null ? write.stores().newHomes().applyAsInt(graph) : GraphHomes.NONE;
    return given == GraphHomes.NONE ? store : catalog.layout().store(given);
  }

  IntentLock intentLock() {
    return intentLock;
  }

  /** Begins a load that waits for nothing once the request has run out or is cancelled. */
  BulkLoad beginLoad(Write rest) {
    BulkLoad load = Fiber.await(call.backend().writer().beginLoad(prepare(rest)));
    load.limit(call.deadline().remainingMillis(), call.deadline()::check);
    return load;
  }

  private Write prepare(Write write) {
    return write
        .withNewGraphStore(named)
        .withIdempotencyKey(key.text())
        .asStep(StandbyGate.pass(call));
  }

  /** Refuses by name a graph that the caller may not write. The writer checks once more. */
  private Write authorize(Write write, Supplier<Stream<Term>> graphs) {
    Rights rights = call.rights();
    if (rights.write() == Rights.ALL) {
      return write;
    }
    requireWritable(write.emptiedStores());
    Set<Term> checked = new HashSet<>();
    for (Iterator<Term> each = graphs.get().iterator(); each.hasNext(); Fiber.maybeYield()) {
      Term graph = each.next();
      if (checked.add(graph)) {
        rights.requireWrite(call.catalog(), graph, newHome(write, graph, call.catalog()));
      }
    }
    return write.allowedIn(rights.write());
  }

  /**
   * Adds all that the write has read. A write that names a store may still add to a graph that
   * exists in another, but a new graph must not go there because its name once did.
   */
  private Write conclude(Write write, Supplier<Stream<Term>> filled, Pending pending) {
    Map<Term, String> homes = new HashMap<>(write.homes());
    if (named != null) {
      Reads reads = new Reads(call, pending);
      Set<Term> checked = new HashSet<>();
      for (Iterator<Term> each = filled.get().iterator(); each.hasNext(); Fiber.maybeYield()) {
        Term graph = each.next();
        Integer home = call.catalog().homes().listedHome(graph);
        if (home != null && home != store.id() && checked.add(graph) && reads.existed(graph)) {
          homes.putIfAbsent(graph, call.catalog().layout().store(home).name());
        }
      }
    }
    pending.endWork();
    return write
        .unless(() -> call.deadline().isCancelled() || call.stopIfAccessEnded())
        .ifRepeated(key::markRepeat)
        .withUnplaced(pending.unplaced().build())
        .withHomes(homes)
        .withReads(pending.hasRead() || isGuarded() ? readsOf(pending) : null);
  }

  /** Whether the ledger is told of the caller's token, and so has the last word on its end. */
  private boolean isGuarded() {
    return !call.caller().isAnonymous() && call.catalog().level() >= Release.SECOND_LEVEL;
  }

  /** All that must still hold when an attempt commits. */
  ReadSet readsOf(Pending pending) {
    Catalog catalog = call.catalog();
    ReadSet reads = pending.readSet(catalog.version());
    Rights rights = call.rights();
    if (!rights.readsAll() && reads.entries().contains(ReadSet.GRAPH_NAMES)) {
      reads =
          reads.with(
              Stream.concat(
                      reads.entries().stream().filter(entry -> !entry.equals(ReadSet.GRAPH_NAMES)),
                      Store.idsIn(rights.read()).mapToObj(ReadSet::graphNamesOf))
                  .toList());
    }
    return isGuarded()
        ? reads.under(rights.read(), call.backend().callers().grounds(call.caller(), catalog))
        : reads;
  }

  private void requireWritable(long stores) {
    call.rights()
        .require(
            (stores & ~call.rights().write()) == 0,
            "write to every store that the request changes");
  }

  /** Checks and commits one of a write's {@link ConflictRetry}, and returns its version. */
  long commit(Write write, Pending pending) {
    Write allowed =
        authorize(
            prepare(write),
            () ->
                Stream.concat(
                    Stream.concat(write.clearedGraphs().stream(), write.homes().keySet().stream()),
                    Stream.concat(write.deletes().stream(), write.inserts().stream())
                        .map(Quad::graph)));
    Write whole =
        conclude(
            clearings.counted(
                allowed,
                pending,
                0,
                0,
                StoreRetry.isLoad(call) ? BulkLoad.PATIENCE_MILLIS : Writer.patienceMillis(write)),
            () -> write.inserts().stream().map(Quad::graph),
            pending);
    note(allowed, null);
    intentLock.give(whole);
    if (StoreRetry.isLoad(call)) {
      return decide(
          () -> call.backend().writer().writeAsLoad(whole, call.deadline().remainingMillis()));
    }
    return call.job().committing(storesIfSmall(whole), () -> timedCommit(whole));
  }

  /** Tells the audit log what this attempt changes, in place of what an earlier one would have. */
  private void note(Write write, @Nullable BulkLoad load) {
    Catalog known = call.backend().ledger().latest();
    Catalog catalog = known != null ? known : call.catalog();
    int size = load != null ? GraphHomes.MAX_LISTED : write.size();
    Map<String, Object> changes = Fiber.offload(size, () -> WriteNotes.of(write, load, catalog));
    call.exchange().notes().keySet().removeAll(noted);
    call.exchange().notes().putAll(changes);
    noted = changes.keySet();
  }

  /** The mask of the stores that a small write is likely to go to. */
  private long storesIfSmall(Write write) {
    Catalog known = call.backend().ledger().latest();
    long stores = 0;
    if (known != null && write.inserts().size() + write.deletes().size() <= SMALL_QUADS) {
      for (var quads : List.of(write.inserts(), write.deletes())) {
        for (Quad quad : quads) {
          int home = known.home(quad.graph());
          stores |= home < 0 ? store.mask() : 1L << home;
        }
      }
    }
    return stores;
  }

  private long timedCommit(Write whole) {
    CommitDelay delay = call.backend().admission().writes().delay();
    delay.began(call, Time.nanos());
    try {
      return decide(
          () ->
              call.backend()
                  .writer()
                  .write(
                      whole,
                      call.deadline().remainingMillis(),
                      call.exchange().response()::holdUntil));
    } finally {
      delay.ended(call, Time.nanos());
    }
  }

  /** Commits a load in place of all that the store holds. */
  long replaceStore(BulkLoad load, Map<Term, String> homes, Pending pending) {
    requireWithin(load, store);
    pending.unplaced().namedGraphs();
    pending.unplaced().graph(store.graph());
    // Nothing can be read of a fenced store. The ledger knows whether it is being salvaged.
    Write rest =
        (call.catalog().outages().fenced() & store.mask()) != 0
                || (new Reads(call, pending).graphNames(store.mask()).claimants() & store.mask())
                    != 0
            ? Write.EMPTY.emptying(store.mask())
            : Write.of(graphsOf(store, call.catalog()), List.of(), List.of());
    return commit(load, rest.withHomes(homes).bulkIn(store.mask()), pending);
  }

  private static void requireWithin(BulkLoad load, Store replaced) {
    if ((load.stores() & ~replaced.mask()) != 0) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "what replaces store %s has a graph that now lives in another"
              .formatted(replaced.name()));
    }
  }

  /** The graphs of a store that the catalog lists. */
  public static List<Term> graphsOf(Store store, Catalog catalog) {
    return Fiber.offload(
        catalog.homes().listed().size(),
        () ->
            catalog.homes().listed().entrySet().stream()
                .filter(home -> home.getValue() == store.id())
                .map(Map.Entry::getKey)
                .toList());
  }

  /** Commits a load that holds a difference, unless what that was worked out from has changed. */
  long commitDifference(BulkLoad load, Write rest, StoreDifference difference, Pending pending) {
    requireWithin(load, difference.store());
    List<ReadSet.Setting> grounds = readsOf(pending).settings();
    return commit(load, rest, pending, whole -> whole.withReads(difference.basis(grounds)));
  }

  /** Checks and commits a load whose inlets are closed, and what goes with it. */
  long commit(BulkLoad load, Write rest, Pending pending) {
    return commit(load, rest, pending, whole -> whole);
  }

  private long commit(BulkLoad load, Write rest, Pending pending, UnaryOperator<Write> last) {
    Write allowed =
        authorize(
            prepare(rest),
            () -> Stream.concat(rest.clearedGraphs().stream(), rest.homes().keySet().stream()));
    requireWritable(load.stores());
    Write whole =
        conclude(
            clearings.counted(
                allowed,
                pending,
                load.largeStores(),
                Write.LEAST_BULK_QUADS,
                BulkLoad.PATIENCE_MILLIS),
            () -> load.filledGraphs().stream(),
            pending);
    note(allowed, load);
    intentLock.give(load.stores(), whole);
    try {
      return decide(() -> load.commit(last.apply(whole), call.deadline().remainingMillis()));
    } finally {
      pending.endWork(); // Replicas prepare a load before its reads are checked.
    }
  }

  /** Drops a graph that must exist, and returns the version. */
  public long drop(Term graph) {
    return ConflictRetry.run(
        call,
        this,
        pending -> {
          if (!new Reads(call, pending).existed(graph)) {
            throw call.rights().noGraph(call.catalog(), graph);
          }
          return commit(Write.of(List.of(graph), List.of(), List.of()), pending);
        });
  }

  /** Makes the store the home of all new graphs under a prefix, and returns the version. */
  public long claim(GraphPrefix prefix) {
    StandbyGate.pass(call);
    call.exchange().notes().putAll(Map.of("store", store.name(), "prefix", prefix.toString()));
    // The ledger cannot tell this from a salvage's own claim, and that one's load would release it.
    OutageGate.requireInService(call.catalog(), store.mask());
    GraphHomes.Claim claim = new GraphHomes.Claim(prefix, store.id());
    Write rest = Write.EMPTY.withIdempotencyKey(key.text()).ifRepeated(key::markRepeat);
    return unlessRepeated(() -> decide(() -> call.backend().writer().claim(claim, rest)));
  }

  /**
   * Starts a commit and waits for its end, even a little past the deadline, to know the outcome.
   */
  private long decide(Supplier<CompletableFuture<Long>> commit) {
    Exchange exchange = call.exchange();
    call.checkAccess();
    exchange.outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    try {
      long patience = Math.max(0, call.deadline().remainingMillis()) + GRACE_MILLIS;
      CompletableFuture<Long> outcome = commit.get().copy();
      // The loop's own timer, since any other would wake a thread twice for each write.
      Future<?> timer =
          exchange
              .loop()
              .schedule(() -> outcome.complete(UNDECIDED), patience, TimeUnit.MILLISECONDS);
      outcome.whenComplete((_, _) -> timer.cancel(false));
      long version = Fiber.await(outcome);
      if (version == UNDECIDED) {
        throw new HindsightException(
            ErrorCode.WRITE_OUTCOME_UNKNOWN,
            "the write may or may not be applied: its commit ran past the deadline");
      }
      exchange.response().header(Call.VERSION, version);
      return version;
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.WRITE_OUTCOME_UNKNOWN
          && failure.code() != ErrorCode.INTERNAL) {
        exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
      }
      if (failure.code() == ErrorCode.BAD_REQUEST
          && Stream.of(Standby.REFUSAL, Standby.RETIREMENT)
              .anyMatch(failure.getMessage()::contains)) {
        // The ledger knew it before this gateway.
        throw new HindsightException(ErrorCode.STANDBY, failure.getMessage(), failure);
      }
      if (failure.code() == ErrorCode.BAD_REQUEST
          && failure.getMessage().contains(FollowedStores.REFUSAL)) {
        throw new HindsightException(ErrorCode.CONFLICT, failure.getMessage(), failure);
      }
      if (failure.getMessage().contains(Outages.HOMES_UNKNOWN)) {
        // The ledger names no store, since it does not know who may hear of one.
        OutageGate.requireInService(call.catalog(), call.rights().read());
      }
      throw failure;
    }
  }
}
