package dev.hindsight.gateway.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.StoreScan;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Release;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.rdf.QuadDifference;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the quads that are to replace a store or a graph, and those that it has at
 * a snapshot. It may be committed only with its {@link #basis}, which the ledger checks. For one
 * fiber or thread, apart from the sinks.
 */
public final class StoreDifference implements AutoCloseable {
  /** From this level on, replicas understand the mark of such a write. */
  public static final int LEVEL = Release.THIRD_LEVEL;

  /** Below so many quads on either side, the difference is written however large it is. */
  private static final long MANY_QUADS = 100_000;

  /**
   * If the sides have less than one quad in so many in common, replacing all records little more,
   * and is much less work: replicas clear a graph at once, and delete quad by quad.
   */
  private static final int LEAST_OVERLAP = 4;

  /** Passing over so many rows of a segment costs as much as a row of a query. */
  private static final int SKIPS_PER_QUERIED = 32;

  /** As many as there were to parse the files and to read the store, which have then ended. */
  private static final int COMPARING_THREADS = 2 * UploadedFiles.THREADS;

  private static final int BATCH_BYTES = 256 << 10;
  private static final int QUAD_BYTES = 128;

  private final Backend backend;
  private final Executor workers;
  private final Store store;
  private final @Nullable Term graph;
  private final QuadDifference quads;

  /** The claims of the store under which quads are wanted. */
  private final Set<GraphHomes.Claim> usedClaims = ConcurrentHashMap.newKeySet();

  /** The snapshot whose quads it has, if any. */
  private @Nullable Catalog compared;

  /** With those that several segments have. */
  private final LongAdder storedQuads = new LongAdder();

  /**
   * @param graph the one that is replaced, or null for the whole store
   * @param matchesBlanks whether blank nodes that only got new labels stay. All wanted labels must
   *     then be new
   */
  public StoreDifference(
      Backend backend, Store store, @Nullable Term graph, int threads, boolean matchesBlanks) {
    this.backend = backend;
    workers = backend.workers();
    this.store = store;
    this.graph = graph;
    quads = new QuadDifference(backend.scratch(), threads, matchesBlanks);
  }

  /** Whether a store has ever held anything, and all that it holds can be read. */
  public static boolean canCompare(Catalog catalog, Store store) {
    return catalog.level() >= LEVEL
        && !catalog.outages().covers(store.id())
        && !catalog.mayHoldStrays(store.id())
        && catalog.layout().shardsOf(store.id()).stream()
            .anyMatch(shard -> catalog.lastCommit(shard.id()) > 0);
  }

  Store store() {
    return store;
  }

  /** The wanted quads. */
  public QuadDifference quads() {
    return quads;
  }

  /** Hears of a graph of the wanted quads. Any thread may tell. */
  public void noteGraph(Catalog catalog, Term name) {
    GraphHomes.Claim claim = catalog.homes().claimOn(name);
    if (claim != null) {
      usedClaims.add(claim);
    }
  }

  /** Only a write that empties a store releases the prefixes that it no longer uses. */
  public boolean releasesPrefixes(Catalog catalog) {
    return graph == null
        && catalog.homes().claims().stream()
            .anyMatch(claim -> claim.store() == store.id() && !usedClaims.contains(claim));
  }

  /** Gives the quads of the graph at the snapshot, in the caller's fiber. */
  public interface GraphQuery {
    void run(Term graph, Lookups.Rows quads);
  }

  /**
   * Reads the stored quads. It may begin before the wanted ones have come.
   *
   * @param query is for a graph that is a small part of its segments
   * @param given ends the reading early, by failing
   */
  public void readStored(
      Catalog snapshot, @Nullable GraphQuery query, CompletableFuture<?> given, Runnable check) {
    compared = null;
    quads.forgetStored();
    storedQuads.reset();
    Runnable goesOn =
        () -> {
          check.run();
          if (given.isCompletedExceptionally()) {
            throw new HindsightException(ErrorCode.CANCELLED, "the stored quads are not needed");
          }
        };
    try (StoreScan scan = new StoreScan(backend.network(), goesOn)) {
      Fiber.await(CompletableFuture.runAsync(() -> scan.open(snapshot, store, graph), workers));
      if (graph != null
          && query != null
          && scan.rowsSkipped() > Math.max(MANY_QUADS, SKIPS_PER_QUERIED * scan.mostQuads())) {
        ask(query, graph, quads.stored());
      } else {
        Fiber.await(
            CompletableFuture.allOf(
                quads.wanted().stream().map(_ -> quads.stored()).toList().stream()
                    .map(
                        sink ->
                            CompletableFuture.runAsync(
                                () ->
                                    scan.read(
                                        (s, p, o, g) -> {
                                          storedQuads.increment();
                                          sink.accept(s, p, o, g);
                                        }),
                                workers))
                    .toArray(CompletableFuture<?>[]::new)));
      }
    }
    compared = snapshot;
  }

  /** The sink may block, so a worker gives it each batch. */
  private void ask(GraphQuery query, Term name, QuadSink sink) {
    List<Quad> batch = new ArrayList<>();
    Runnable flush =
        () -> {
          Fiber.await(
              CompletableFuture.runAsync(
                  () -> {
                    Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
                    for (Quad quad : batch) {
                      quad.copyTo(terms);
                      sink.accept(terms[0], terms[1], terms[2], terms[3]);
                    }
                  },
                  workers));
          storedQuads.add(batch.size());
          batch.clear();
        };
    long[] bytes = {0};
    query.run(
        name,
        row -> {
          Quad quad = Lookups.quad(row, name);
          batch.add(quad);
          bytes[0] += QUAD_BYTES + quad.subject().bytes().length + quad.object().bytes().length;
          if (bytes[0] >= BATCH_BYTES) {
            flush.run();
            bytes[0] = 0;
          }
        });
    flush.run();
  }

  /** Whether the stored quads have been read, for the next filling of a load. */
  public boolean hasStored() {
    return compared != null;
  }

  /** Whether the stored quads were read, and the difference is worth more than replacing all. */
  public boolean isSmall() {
    return compared != null
        && (Math.max(storedQuads.sum(), quads.given()) <= MANY_QUADS
            || onWorker(quads::overlap) * LEAST_OVERLAP >= 1);
  }

  /** Whether a later snapshot is of another history, in which its version means nothing. */
  public boolean isOutdatedAt(Catalog later) {
    return later.timeline().name() != requireNonNull(compared).timeline().name();
  }

  /** What must be unchanged for the difference to be right. */
  public ReadSet basis(List<ReadSet.Setting> settings) {
    return basis(requireNonNull(compared), store, graph, settings);
  }

  /** A read of all that a store, or one of its graphs, has at a snapshot. */
  public static ReadSet basis(
      Catalog read, Store store, @Nullable Term graph, List<ReadSet.Setting> settings) {
    try (Pending pending = new Pending(MemoryAccount.PROCESS)) {
      pending.read(Region.of(null, null, null), graph, read, store.mask());
      return pending.readSet(read.version()).under(store.mask(), settings);
    }
  }

  /** What clears all that a store has at a snapshot, before a load of all the wanted quads. */
  public static Write clearing(Catalog catalog, Store store) {
    UnplacedDeletes.Builder unplaced = new UnplacedDeletes.Builder();
    unplaced.namedGraphs();
    unplaced.graph(store.graph());
    return ((catalog.homes().claimants() & store.mask()) != 0
            ? Write.EMPTY.emptying(store.mask())
            : Write.of(Commits.graphsOf(store, catalog), List.of(), List.of()))
        .bulkIn(store.mask())
        .withUnplaced(unplaced.build());
  }

  /** Puts the difference into a load, and marks that as a replacement. */
  public QuadDifference.Counts fill(BulkLoad load, Runnable check) {
    load.replaces(store.id(), requireNonNullElse(graph, ShardChange.EVERY_GRAPH));
    QuadDifference.Counts counts =
        drain(load, COMPARING_THREADS, sinks -> quads.drain(sinks, workers, check));
    Map<Term, Long> triples = quads.wantedTriples();
    if (triples != null) {
      load.leaves(triples);
    }
    return counts;
  }

  /**
   * Puts all the wanted quads into a load, which must clear the stored ones. Those count as deleted
   * if they were read, and lend their labels to the blank nodes that match theirs.
   */
  public QuadDifference.Counts fillWhole(BulkLoad load, Runnable check) {
    long cleared = compared == null ? 0 : storedQuads.sum();
    if (compared == null) {
      quads.forgetStored();
    }
    compared = null;
    return drain(
        load,
        quads.wanted().size(),
        sinks -> {
          List<QuadSink> added = sinks.stream().map(QuadDifference.Sinks::added).toList();
          long wanted = quads.drainWanted(added, workers, check);
          return new QuadDifference.Counts(wanted, cleared, wanted);
        });
  }

  private QuadDifference.Counts drain(
      BulkLoad load,
      int threads,
      Function<List<QuadDifference.Sinks>, QuadDifference.Counts> draining) {
    return onWorker(
        () -> {
          List<LoadInput> inputs = new ArrayList<>();
          Function<LoadInput, QuadSink> opened =
              input -> {
                inputs.add(input);
                return (subject, predicate, object, name) ->
                    input.add(subject, predicate, object, requireNonNull(name));
              };
          List<QuadDifference.Sinks> sinks = new ArrayList<>();
          while (sinks.size() < threads) {
            sinks.add(
                new QuadDifference.Sinks(
                    opened.apply(load.deleter()), opened.apply(load.inserter())));
          }
          QuadDifference.Counts counts = draining.apply(sinks);
          inputs.forEach(LoadInput::close);
          return counts;
        });
  }

  private <T> T onWorker(Supplier<T> work) {
    return Fiber.await(CompletableFuture.supplyAsync(work, workers));
  }

  @Override
  public void close() {
    quads.close();
  }
}
