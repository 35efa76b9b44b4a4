package dev.hindsight.gateway.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Region;
import dev.hindsight.core.Release;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.rdf.QuadDifference;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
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

  private static final int BLOCK_BYTES = 256 << 10;

  private final Executor workers;
  private final Store store;
  private final @Nullable Term graph;
  private final QuadDifference quads;

  /** The claims of the store under which quads are wanted. */
  private final Set<GraphHomes.Claim> usedClaims = ConcurrentHashMap.newKeySet();

  /** The snapshot whose quads it has, if any. */
  private @Nullable Catalog compared;

  private long storedQuads;

  /**
   * @param graph the one that is replaced, or null for the whole store
   */
  public StoreDifference(
      Backend backend, Store store, @Nullable Term graph, int threads, boolean labelsAreNew) {
    workers = backend.workers();
    this.store = store;
    this.graph = graph;
    quads = new QuadDifference(backend.scratch(), threads, labelsAreNew);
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

  /**
   * Reads the stored quads, in a fiber. It may begin before the wanted ones have come. It gives up
   * once the stored ones are so many more that the difference cannot be {@linkplain #isSmall
   * small}.
   *
   * @param making makes a query of the snapshot that is to be read
   * @param given completes once the wanted quads have all come
   */
  public void readStored(
      BiFunction<ParsedQuery, Dataset, Query> making,
      BiConsumer<Query, ResultSink> runner,
      CompletableFuture<?> given) {
    compared = null;
    Dataset dataset = graph == null ? Dataset.EVERYTHING : new Dataset(List.of(), List.of(graph));
    Query asked = making.apply(Lookups.allQuads(), dataset).within(store.mask());
    // Nothing is to be learned from it, or kept of it.
    Query query =
        asked.asBaseline(asked.deadline()).on(ServingCopy.NONE).heldBy(asked.congestion());
    Scan scan = new Scan(quads.storedAnew(), given);
    try {
      runner.accept(query, scan);
      scan.handOver();
      Fiber.await(scan.adding);
      compared = query.catalog();
    } catch (RuntimeException failure) {
      Fiber.await(scan.adding.handle((_, _) -> true));
      if (!scan.gaveUp) {
        throw failure;
      }
    }
  }

  /** Copies solutions into blocks, which a worker takes while the next are found. */
  private final class Scan implements ResultSink {
    private final QuadSink sink;
    private final CompletableFuture<?> given;
    private final Slice term = new Slice();
    private Encoder block = new Encoder();
    private Encoder spare = new Encoder();
    CompletableFuture<Void> adding = CompletableFuture.completedFuture(null);
    boolean gaveUp;

    /** Whether the next row begins a block. */
    private boolean isFirst = true;

    Scan(QuadSink sink, CompletableFuture<?> given) {
      this.sink = sink;
      this.given = given;
      storedQuads = 0;
    }

    @Override
    public void rows(int[][] columns, int count, Terms terms) {
      for (int row = 0; row < count; row++) {
        terms.readAhead(columns, row, count);
        for (int[] column : columns) {
          // An empty term repeats the one above it.
          if (row > 0 && column[row] == column[row - 1] && !isFirst) {
            block.number(0);
          } else {
            terms.read(column[row], term);
            block.slice(term);
          }
        }
        isFirst = false;
        if (block.size() >= BLOCK_BYTES) {
          handOver();
        }
      }
      storedQuads += count;
      gaveUp =
          given.isCompletedExceptionally()
              || (given.isDone()
                  && storedQuads > Math.max(MANY_QUADS, LEAST_OVERLAP * quads.given()));
      if (gaveUp) {
        throw new HindsightException(ErrorCode.CANCELLED, "the rest need not be read");
      }
    }

    void handOver() {
      Fiber.await(adding);
      Encoder full = block;
      block = spare;
      spare = full;
      block.clear();
      isFirst = true;
      adding = CompletableFuture.runAsync(() -> add(full), workers);
    }

    private void add(Encoder full) {
      Slice[] quad = {new Slice(), new Slice(), new Slice(), new Slice()};
      for (Decoder in = new Decoder(full.array(), 0, full.size()); in.hasMore(); ) {
        for (Slice each : quad) {
          if (!in.skipsZero()) {
            in.slice(each);
          }
        }
        sink.accept(quad[0], quad[1], quad[2], quad[3]);
      }
    }

    @Override
    public boolean reset() {
      return storedQuads == 0;
    }
  }

  /** Whether the stored quads were read, and the difference is worth more than replacing all. */
  public boolean isSmall() {
    return compared != null
        && (Math.max(storedQuads, quads.given()) <= MANY_QUADS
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
    return drain(load, check);
  }

  /**
   * Puts all the wanted quads into a load, which must clear the stored ones. Those count as deleted
   * if they were read.
   */
  public QuadDifference.Counts fillWhole(BulkLoad load, Runnable check) {
    long cleared = compared == null ? 0 : storedQuads;
    compared = null;
    quads.storedAnew();
    long wanted = drain(load, check).wanted();
    return new QuadDifference.Counts(wanted, cleared, wanted);
  }

  private QuadDifference.Counts drain(BulkLoad load, Runnable check) {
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
          while (sinks.size() < quads.wanted().size()) {
            sinks.add(
                new QuadDifference.Sinks(
                    opened.apply(load.deleter()), opened.apply(load.inserter())));
          }
          QuadDifference.Counts counts = quads.drain(sinks, workers, check);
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
