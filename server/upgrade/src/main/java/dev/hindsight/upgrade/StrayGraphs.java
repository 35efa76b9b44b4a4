package dev.hindsight.upgrade;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.call.StartupRepair;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a home to the graphs that release 0.2.0 left without one when it replaced a store. It reads
 * each such store once, and the catalog then notes that it is done. Requests wait for that, unless
 * it keeps failing and is put off: see {@link LegacyStrayGraphs}.
 */
public final class StrayGraphs implements StartupRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StrayGraphs.class);
  private static final Duration TURN = Duration.ofMinutes(1);
  private static final Duration LONGEST = Duration.ofDays(1);

  private static final Duration REQUEST_PATIENCE = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(200);

  /** A repair that fails so long after its first try is put off. */
  private static final Duration INSISTENCE = Duration.ofSeconds(4);

  private static final long RETRY_SECONDS = 2;
  private static final int BATCH_QUADS = 4096;

  private final Backend backend;
  private final EventExecutor loop;
  private final ScheduledExecutorService timer;
  private volatile boolean open;
  private volatile String obstacle = "";

  /** What was found in each store, so that a repair that is tried again need not read it. */
  private final Map<Store, List<Term>> found = new HashMap<>();

  /** The mask of the stores that are dealt with. */
  private long done;

  private final Map<Store, Long> firstTryNanos = new HashMap<>();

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

  @Override
  public boolean holdsBack() {
    Catalog catalog = backend.ledger().latest();
    return catalog != null && !isOpen(catalog);
  }

  /** Keeps a request from taking a stray for a graph that does not exist. */
  @Override
  public void await(Call call) {
    if (open) {
      return;
    }
    // Writes are judged by the latest catalog, which must not be from before a repair.
    Catalog catalog = backend.ledger().latest();
    if (catalog != null && LegacyStrayGraphs.putOff(catalog) != 0) {
      catalog = call.renewCatalog();
    }
    while (catalog == null || !isOpen(catalog)) {
      if (Time.nanos() - call.exchange().arrivalNanos() > ScaledTime.realNanos(REQUEST_PATIENCE)) {
        throw new HindsightException(
            ErrorCode.NOT_READY, explain(catalog, call.rights().read() == Rights.ALL));
      }
      if (catalog != null) {
        Fiber.sleepNanos(POLL.toNanos());
      }
      catalog = call.renewCatalog();
    }
  }

  private String explain(@Nullable Catalog catalog, boolean naming) {
    String general = "stores are being searched for graphs after an upgrade";
    return catalog == null || !naming
        ? general
        : LegacyStrayGraphs.suspects(catalog).stream()
            .map(store -> "store " + store.name())
            .collect(Collectors.joining(", ", general + ": ", obstacle));
  }

  private boolean isOpen(Catalog catalog) {
    if (!open && LegacyStrayGraphs.suspects(catalog).isEmpty()) {
      open = true;
    }
    return open
        || LegacyStrayGraphs.suspects(catalog).stream()
            .allMatch(store -> LegacyStrayGraphs.isPutOff(catalog, store));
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
    Catalog catalog = snapshot();
    for (Store store : catalog.layout().liveStores()) {
      if (!catalog.mayHoldStrays(store.id()) || (done & store.mask()) != 0) {
        continue;
      }
      long beganNanos = firstTryNanos.computeIfAbsent(store, _ -> Time.nanos());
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
          Fiber.await(backend.ledger().amend(LegacyStrayGraphs.givingUp(store)));
          done |= store.mask();
          continue;
        }
        String cause = "; " + failure.getMessage();
        if (finished && !cause.equals(obstacle)) {
          obstacle = cause;
          LOG.warn("Store {} cannot be searched for graphs yet{}", store.name(), cause);
        }
        finished = false;
        if (Time.nanos() - beganNanos >= INSISTENCE.toNanos()) {
          putOff(store);
        }
      }
    }
    return finished;
  }

  private void putOff(Store store) {
    Change.Setting note = LegacyStrayGraphs.puttingOff(store, found.getOrDefault(store, List.of()));
    String noted = snapshot().settings().get(note.key());
    if (noted == null || noted.length() < note.value().length()) {
      Fiber.await(backend.ledger().amend(note));
    }
  }

  private Catalog snapshot() {
    return Fiber.await(backend.ledger().snapshot());
  }

  /**
   * A stray's name may since have gone to another store. Writes that were meant for the stray went
   * to the default store, and join it. What someone has put into any other must not change its
   * readers, and so that stray gets a new name. So it does once that store's graph has been served,
   * even as empty.
   */
  private void repair(Store store, List<Term> strays, Catalog catalog) {
    if (!strays.isEmpty()) {
      // The ledger would change no home, and a load would ask it for a minute.
      OutageGate.requireInService(catalog, Query.ALL_STORES);
    }
    Map<Term, String> homes = new HashMap<>();
    Map<Term, Term> renamed = new HashMap<>();
    List<Term> moved = new ArrayList<>();
    long yielding = 0;
    for (Term stray : strays) {
      Term graph = stray;
      int holder = catalog.home(stray);
      if (holder > 0
          && holder != store.id()
          && (LegacyStrayGraphs.isPutOff(catalog, store) || holdsTriples(stray, catalog))) {
        graph = LegacyStrayGraphs.recovered(store, stray);
        renamed.put(stray, graph);
      }
      homes.put(graph, store.name());
      int other = catalog.home(graph);
      if (other != GraphHomes.NONE && other != store.id()) {
        moved.add(graph);
        yielding |= 1L << other;
      }
    }
    Write write =
        Write.EMPTY
            .withHomes(homes)
            .repairing(new Write.Repair(yielding, store.mask(), List.copyOf(renamed.keySet())));
    if (moved.isEmpty() && renamed.isEmpty()) {
      Fiber.await(backend.writer().write(write));
    } else {
      Fiber.await(backend.ledger().amend(LegacyStrayGraphs.partingAfter(catalog.version())));
      load(
          write.withReads(readsOf(moved, renamed.keySet(), store, catalog)),
          quads -> {
            moved.forEach(graph -> read(graph, catalog, quads));
            readRenamed(renamed, store, catalog, quads);
          });
    }
    renamed.forEach(
        (stray, graph) ->
            LOG.warn("The triples of {} in store {} are now in {}", stray, store.name(), graph));
    LOG.info("Store {} has been searched, and {} graphs given back", store.name(), homes.size());
  }

  private static ReadSet readsOf(
      List<Term> moved, Set<Term> evicted, Store store, Catalog catalog) {
    Map<Term, Integer> sources = new HashMap<>();
    moved.forEach(graph -> sources.put(graph, catalog.home(graph)));
    evicted.forEach(graph -> sources.put(graph, store.id()));
    List<Region> read = new ArrayList<>();
    long stores = 0;
    for (Map.Entry<Term, Integer> source : sources.entrySet()) {
      read.add(Region.of(null, null, null).in(source.getKey()));
      read.add(ReadSet.ofGraphIn(source.getValue()));
      // A prefix that its store claimed meanwhile would be lost.
      read.add(ReadSet.graphNamesOf(source.getValue()));
      stores |= 1L << source.getValue();
    }
    return new ReadSet(catalog.version(), read, stores);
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

  private void read(Term graph, Catalog catalog, Consumer<Quad> quads) {
    select(
        Lookups.allTriples(),
        Lookups.only(graph),
        catalog,
        Query.ALL_STORES,
        row -> quads.accept(Lookups.quad(row, graph)));
  }

  /** By its name, a stray would be looked for in the other store. */
  private void readRenamed(
      Map<Term, Term> renamed, Store store, Catalog catalog, Consumer<Quad> quads) {
    if (!renamed.isEmpty()) {
      select(
          Queries.parse("SELECT ?s ?p ?o ?g { GRAPH ?g { ?s ?p ?o } }", null),
          Dataset.EVERYTHING,
          catalog,
          store.mask(),
          row -> {
            Term graph = renamed.get(row[3]);
            if (graph != null) {
              quads.accept(Lookups.quad(row, graph));
            }
          });
    }
  }

  /** Commits a write with all the quads that a source gives. */
  private void load(Write write, Consumer<Consumer<Quad>> source) {
    BulkLoad load = Fiber.await(backend.writer().beginLoad(write));
    try {
      LoadInput loadInput = load.inserter();
      List<Quad> batch = new ArrayList<>();
      Runnable pass =
          () -> {
            batch.forEach(loadInput::add);
            batch.clear();
          };
      source.accept(
          quad -> {
            batch.add(quad);
            if (batch.size() == BATCH_QUADS) {
              onWorker(pass);
            }
          });
      onWorker(pass);
      onWorker(loadInput::close);
      Fiber.await(load.commit());
    } finally {
      load.abort();
    }
  }

  /** Inlets block. */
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
                LegacyStrayGraphs.putOff(catalog) == 0
                    ? catalog
                    : LegacyStrayGraphs.forRepair(catalog),
                stores,
                deadline,
                true,
                false,
                null),
            Lookups.decoding(rows));
  }
}
