package dev.hindsight.gateway.write;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a home to the graphs that release 0.2.0 left without one when it replaced a store. It reads
 * each such store once, and the catalog then notes that it is done.
 */
public final class StrayGraphs {
  private static final Logger LOG = LoggerFactory.getLogger(StrayGraphs.class);
  private static final Duration TURN = Duration.ofMinutes(1);
  private static final Duration LONGEST = Duration.ofDays(1);

  private static final Duration REQUEST_PATIENCE = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Marks a store that has a stray left which only its operator can sort out. */
  private static final String SEARCHED = "searched/v1/";

  private static final long RETRY_SECONDS = 2;
  private static final int BATCH_QUADS = 4096;

  private final Backend backend;
  private final EventExecutor loop;
  private final ScheduledExecutorService timer;
  private final long startNanos = System.nanoTime();
  private volatile boolean open;

  /** What was found in each store, so that a repair that is tried again need not read it. */
  private final Map<Store, List<Term>> found = new HashMap<>();

  /** The mask of the stores that are dealt with. */
  private long done;

  /**
   * Starts the search.
   *
   * @param place the gateway's among all. Each leaves the work to those before it for a while
   */
  public StrayGraphs(
      Backend backend, EventExecutor loop, ScheduledExecutorService timer, int place) {
    this.backend = backend;
    this.loop = loop;
    this.timer = timer;
    searchIn(place * TURN.toSeconds());
  }

  /** Whether the gateway should not be called ready yet. */
  public boolean holdsBack() {
    Catalog catalog = backend.ledger().latest();
    return catalog != null && !isOpen(catalog) && System.nanoTime() - startNanos < TURN.toNanos();
  }

  /** Keeps a request from taking a stray for a graph that does not exist. */
  public void await(Exchange exchange) {
    if (open) {
      return;
    }
    Catalog catalog = backend.ledger().latest();
    while (catalog == null || !isOpen(catalog)) {
      if (System.nanoTime() - exchange.arrivalNanos() > REQUEST_PATIENCE.toNanos()) {
        throw new HindsightException(
            ErrorCode.NOT_READY, "stores are being searched for graphs after an upgrade");
      }
      if (catalog != null) {
        Fiber.sleepNanos(POLL.toNanos());
      }
      catalog = exchange.await(backend.ledger().snapshot());
    }
  }

  private boolean isOpen(Catalog catalog) {
    if (!open
        && suspects(catalog).stream()
            .allMatch(store -> catalog.settings().containsKey(SEARCHED + store.id()))) {
      open = true;
    }
    return open;
  }

  private List<Store> suspects(Catalog catalog) {
    return catalog.layout().liveStores().stream()
        .filter(store -> catalog.mayHoldStrays(store.id()))
        .toList();
  }

  private void searchIn(long seconds) {
    timer.schedule(
        () ->
            Fiber.start(loop, this::search)
                .whenComplete(
                    (finished, failure) -> {
                      if ((failure != null || !finished) && !timer.isShutdown()) {
                        searchIn(RETRY_SECONDS);
                      }
                    }),
        seconds,
        TimeUnit.SECONDS);
  }

  private boolean search() {
    boolean finished = true;
    for (Store store : suspects(snapshot())) {
      if ((done & store.mask()) != 0) {
        continue;
      }
      try {
        if (!found.containsKey(store)) {
          found.put(store, straysOf(store, snapshot()));
        }
        repair(store, requireNonNull(found.get(store)), snapshot());
        done |= store.mask();
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.BAD_REQUEST || failure.code() == ErrorCode.LIMIT_EXCEEDED) {
          // The catalog has no room for the names. Waiting for that would stop the cluster for
          // good.
          LOG.warn("Store {} keeps its strays: {}", store.name(), failure.getMessage());
          markSearched(store);
          done |= store.mask();
          continue;
        }
        LOG.debug("Store {} will be searched later: {}", store.name(), failure.getMessage());
        finished = false;
      }
    }
    return finished;
  }

  private void markSearched(Store store) {
    Fiber.await(backend.ledger().amend(new Change.Setting(SEARCHED + store.id(), "true")));
  }

  private Catalog snapshot() {
    return Fiber.await(backend.ledger().snapshot());
  }

  /**
   * A stray's name may since have gone to another store. Writes that were meant for the stray went
   * to the default store, and join it. What someone has put into any other must not change its
   * readers.
   */
  private void repair(Store store, List<Term> strays, Catalog catalog) {
    Map<Term, String> homes = new HashMap<>();
    List<Term> moved = new ArrayList<>();
    long yielding = 0;
    long tidied = store.mask();
    for (Term graph : strays) {
      int other = catalog.home(graph);
      if (other > 0 && other != store.id() && holdsTriples(graph, catalog)) {
        LOG.warn(
            "Store {} has triples of the graph {}, which lives in {}. Move or drop it there, and"
                + " restart a gateway",
            store.name(),
            graph,
            catalog.layout().store(other).name());
        tidied = 0;
        continue;
      }
      homes.put(graph, store.name());
      if (other != GraphHomes.NONE && other != store.id()) {
        moved.add(graph);
        yielding |= 1L << other;
      }
    }
    List<ReadSet.Entry> read = new ArrayList<>();
    for (Term graph : moved) {
      read.add(ReadSet.Entry.of(null, null, null).in(graph));
      read.add(ReadSet.ofGraphIn(catalog.home(graph)));
      // A prefix that its store claimed meanwhile would be lost.
      read.add(ReadSet.graphNamesOf(catalog.home(graph)));
    }
    Write write = Write.EMPTY.withHomes(homes).repairing(yielding, tidied);
    if (moved.isEmpty()) {
      Fiber.await(backend.writer().write(write));
    } else {
      move(moved, catalog, write.withReads(new ReadSet(catalog.version(), read, yielding)));
    }
    if (tidied == 0) {
      markSearched(store);
    }
    LOG.info("Store {} has been searched, and {} graphs given back", store.name(), homes.size());
  }

  private List<Term> straysOf(Store store, Catalog catalog) {
    List<Term> strays = new ArrayList<>();
    select(
        Queries.parse("SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }", null),
        Dataset.EVERYTHING,
        catalog,
        store.mask(),
        row -> {
          Term graph = requireNonNull(row[0]);
          if (catalog.home(graph) != store.id()) {
            strays.add(graph);
          }
        });
    return strays;
  }

  private boolean holdsTriples(Term graph, Catalog catalog) {
    List<Boolean> any = new ArrayList<>();
    select(Lookups.anyTriple(), Lookups.only(graph), catalog, Query.ALL_STORES, _ -> any.add(true));
    return !any.isEmpty();
  }

  private void move(List<Term> graphs, Catalog catalog, Write write) {
    BulkLoad load = Fiber.await(backend.writer().beginLoad(write));
    try {
      BulkLoad.Feed feed = load.inserter();
      List<Quad> batch = new ArrayList<>();
      Runnable pass =
          () -> {
            batch.forEach(feed::add);
            batch.clear();
          };
      for (Term graph : graphs) {
        select(
            Lookups.allTriples(),
            Lookups.only(graph),
            catalog,
            Query.ALL_STORES,
            row -> {
              batch.add(Lookups.quad(row, graph));
              if (batch.size() == BATCH_QUADS) {
                onWorker(pass);
              }
            });
      }
      onWorker(pass);
      onWorker(feed::close);
      Fiber.await(load.commit());
    } finally {
      load.abort();
    }
  }

  /** Feeds block. */
  private void onWorker(Runnable work) {
    Fiber.await(CompletableFuture.runAsync(work, backend.workers()));
  }

  private void select(
      ParsedQuery parsed, Dataset dataset, Catalog catalog, long stores, Lookups.Rows rows) {
    Deadline deadline = Deadline.afterMillis(LONGEST.toMillis());
    backend
        .runner()
        .run(
            new Query(
                parsed.shape(),
                parsed.parameters(),
                dataset,
                catalog,
                stores,
                deadline,
                true,
                false,
                null),
            Lookups.decoding(rows));
  }
}
