package dev.hindsight.query;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.fragment.FragmentService;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.prune.KeyFilterService;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores with real storage, fragments and plans in one process: all but sockets and the ledger. */
public final class TestFederation implements Network, AutoCloseable {

  private final EventLoopGroup loops = Loops.create("federation", 1);
  private final Map<Service, Handler> handlers = new ConcurrentHashMap<>();
  private final List<ShardStore> shards = new ArrayList<>();

  /** If there are any, the same rows as each shard's, in another order. */
  private final List<ShardStore> twins = new ArrayList<>();

  private final Map<Integer, List<Quad>> inserted = new HashMap<>();
  private final Set<String> down = ConcurrentHashMap.newKeySet();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();
  private final List<BiConsumer<CommitRecord, Catalog>> listeners = new ArrayList<>();
  private final FragmentService fragments;
  private final TestTables tables;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong randomRuns = new AtomicLong();

  /** For some nodes, the number of the last request to any node that they outlive. */
  private final Map<String, Long> lifespans = new ConcurrentHashMap<>();

  private final CompactStore merged = CompactStore.build(List.of(), Workers.CALLER);

  /** By the catalog's version. */
  private final NavigableMap<Long, Long> mergedVersions =
      new ConcurrentSkipListMap<>(Map.of(-1L, 0L));

  private final Map<Shortcut, Long> shortcuts = new ConcurrentHashMap<>();

  private volatile Catalog catalog;

  /** Stores "s0", "s1"... with the given shard counts. Store s0 is on nodes "s0-a" and "s0-b". */
  public TestFederation(Path folder, int... shardCounts) {
    this(folder, MemoryAccount.PROCESS, shardCounts);
  }

  /** Stores with the given shard counts, and the memory that the replicas share. */
  public TestFederation(Path folder, MemoryAccount replicas, int... shardCounts) {
    Layout layout = Layout.EMPTY;
    for (int store = 0; store < shardCounts.length; store++) {
      layout =
          layout.with(
              new LayoutChange.AddStore(
                  "s" + store,
                  Collections.nCopies(
                      shardCounts[store], List.of("s" + store + "-a", "s" + store + "-b"))));
    }
    catalog = Catalog.of(layout).atLevel(level());
    layout
        .shards()
        .forEach(shard -> shards.add(ShardStore.open(folder.resolve("shard-" + shard.id()))));

    AtomicInteger opened = new AtomicInteger();
    ShardViews views =
        (shard, _, version, _) -> {
          boolean twin = !twins.isEmpty() && Integer.bitCount(opened.incrementAndGet()) % 2 == 0;
          return CompletableFuture.completedFuture(
              (twin ? twins : shards).get(shard).view(version));
        };
    tables = new TestTables(views, () -> catalog.layout());
    fragments = FragmentService.start(this, tables, replicas);
    KeyFilterService.start(this, views);
  }

  /**
   * Each request is answered by one of two replicas, which give their rows in different orders.
   * Under random plans, every other query asks the stores' tables, which now and then refuse.
   */
  public static TestFederation withUnlikeReplicas(Path folder, int... shardCounts) {
    TestFederation federation = new TestFederation(folder, shardCounts);
    for (int shard = 0; shard < federation.shards.size(); shard++) {
      federation.twins.add(ShardStore.open(folder.resolve("twin-" + shard)));
    }
    federation.refuseParts(count -> count % 11 == 0 ? ErrorCode.VERSION_GONE : null);
    return federation;
  }

  /** Stores whose catalog says that some nodes may still be of release 0.5.0. */
  public static TestFederation atSecondLevel(Path folder, int... shardCounts) {
    TestFederation federation = new TestFederation(folder, shardCounts);
    federation.catalog = Catalog.of(federation.catalog.layout()).atLevel(Release.SECOND_LEVEL);
    return federation;
  }

  /** A triple of IRIs under {@code urn:x:}, in a store's own graph. */
  public static Quad quad(int store, String subject, String predicate, String object) {
    return new Quad(
        Term.iri("urn:x:" + subject),
        Term.iri("urn:x:" + predicate),
        Term.iri("urn:x:" + object),
        Term.iri("urn:store:s" + store));
  }

  /** The host's nodes hold the store too. */
  public void mirror(int store, int host) {
    catalog = catalog.apply(new LayoutChange.AddMirror("s" + store, "s" + host));
  }

  @Override
  public int level() {
    return Release.OWN.highestLevel();
  }

  public EventLoopGroup loops() {
    return loops;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Inserts into a store, which must be the home of the quads' graphs. */
  public void insert(int store, Collection<Quad> quads) {
    inserted.computeIfAbsent(store, _ -> new ArrayList<>()).addAll(quads);
    write(store, quads, true, true);
  }

  public void delete(int store, Collection<Quad> quads) {
    write(store, quads, false, true);
  }

  /** Deletes all of a store's quads, with a record that names none, as DROP does. */
  public void clear(int store) {
    write(store, Set.copyOf(inserted.getOrDefault(store, List.of())), false, false);
  }

  /** Takes a predicate that a store has no triples of out of the catalog. */
  public void forget(int store, Term predicate) {
    write(store, List.of(), false, true, CommitRecord.builder().forget(store, List.of(predicate)));
  }

  private void write(int store, Collection<Quad> quads, boolean insert, boolean listed) {
    write(store, quads, insert, listed, CommitRecord.builder());
  }

  private void write(
      int store,
      Collection<Quad> quads,
      boolean insert,
      boolean listed,
      CommitRecordBuilder builder) {
    Map<Shard, List<Quad>> byShard =
        quads.stream()
            .collect(
                Collectors.groupingBy(
                    quad -> catalog.layout().shardFor(store, quad.subject().hash())));
    byShard.forEach(
        (shard, own) ->
            own.forEach(
                quad -> {
                  if (!listed) {
                    builder.deleteAny(store).shard(shard.id());
                  } else if (insert) {
                    builder.insert(shard, quad);
                  } else {
                    builder.delete(shard, quad.subject(), quad.predicate(), quad.object());
                  }
                }));
    CommitRecord record = builder.build(new WriteId(catalog.version(), 0, 0));
    catalog = catalog.apply(record);
    byShard.forEach(
        (shard, own) -> {
          apply(shards.get(shard.id()), own, insert);
          if (!twins.isEmpty()) {
            apply(twins.get(shard.id()), own.reversed(), insert);
          }
        });
    mergedVersions.put(
        catalog.version(), merged.apply(store, change(List.copyOf(quads), insert), null));
    if (!twins.isEmpty() && quads.size() % 2 == 0) {
      merged.settle();
    }
    listeners.forEach(listener -> listener.accept(record, catalog));
  }

  private void apply(ShardStore store, List<Quad> quads, boolean insert) {
    store.apply(catalog.version(), change(quads, insert));
  }

  private static ShardChange change(List<Quad> quads, boolean insert) {
    return ShardChange.of(List.of(), insert ? List.of() : quads, insert ? quads : List.of());
  }

  /** Puts the shards' quads into files now, which a large write otherwise does a moment later. */
  public void flush() {
    shards.forEach(ShardStore::flush);
  }

  /** Makes the catalog count so many more triples of a known predicate, all of new terms. */
  public void overcount(int store, Term predicate, long triples) {
    Degrees unique = new Degrees(triples, (double) triples, Map.of());
    count(store, predicate, new Counts(triples, unique, unique));
  }

  /** Adds counts to the catalog, as a load does. Inserts tell it nothing of hubs. */
  public void count(int store, Term predicate, Counts counts) {
    catalog =
        catalog.apply(
            CommitRecord.builder()
                .load(store, predicate, Namespaces.NONE, Namespaces.NONE, counts)
                .build(new WriteId(catalog.version(), 0, 0)));
  }

  /** Folds the copy's changes into its tables. */
  public void settleCopy() {
    merged.settle();
  }

  /** A serving copy that has all rows, but claims to cover only so much. */
  public ServingCopy copy(Coverage coverage) {
    return at ->
        new CopyState(coverage, merged, mergedVersions.floorEntry(at.version()).getValue());
  }

  /** Equal states tell the engine that a copy which has lost a version has no successor. */
  private record CopyState(Coverage coverage, CompactStore tables, long version)
      implements ServingCopy.State {
    @Override
    public ShardView open(long stores) {
      return tables.view(version, stores);
    }
  }

  public void listen(BiConsumer<CommitRecord, Catalog> listener) {
    listeners.add(listener);
  }

  /** An engine whose key filters hear of later inserts. */
  public QueryEngine engineWithFilters() {
    QueryEngine engine = new QueryEngine(this, Endpoints.NONE);
    engine.keyFilters().jumped(catalog);
    listen(engine.keyFilters()::changed);
    return engine;
  }

  /** The answer under the baseline plan. Unbound is null. */
  public List<List<Term>> select(String text) {
    return select(new QueryEngine(this, Endpoints.NONE), text, new ArrayList<>());
  }

  public List<List<Term>> select(QueryEngine engine, String text, List<RunStats> stats) {
    return select(engine, query(Queries.parse(text, null)), stats);
  }

  public List<List<Term>> select(QueryEngine engine, Query query, List<RunStats> stats) {
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    Rows rows = new Rows();
    stats.add(
        run(
            engine,
            query,
            new PreparedPlan(blocks, Optimizer.choose(blocks, catalog, 0, Estimates.CATALOG)),
            Double.POSITIVE_INFINITY,
            rows));
    return rows.all;
  }

  /** The answer under random legal plans and sizes, with re-plans in the middle of runs. */
  public List<List<Term>> select(ParsedQuery parsed, RandomGenerator random) {
    return select(query(parsed), random);
  }

  /**
   * The answer under random plans, beside a copy that covers everything, or some predicates of some
   * stores.
   */
  public List<List<Term>> selectOnCopy(ParsedQuery parsed, long stores, RandomGenerator random) {
    return select(onSomeCopy(parsed, stores, random), random);
  }

  public Query onSomeCopy(ParsedQuery parsed, long stores, RandomGenerator random) {
    long salt = random.nextLong() | 1;
    Coverage partial =
        predicate -> {
          long draw = (predicate == null ? 1 : predicate.hash()) * salt;
          return draw < 0 ? -1L : draw >>> 40;
        };
    return query(parsed, stores).on(copy(random.nextBoolean() ? Coverage.ALL : partial));
  }

  public List<List<Term>> select(Query query, RandomGenerator random) {
    return select(query, Endpoints.NONE, random);
  }

  /** A query in a cluster whose stores have tables. See {@link TestTables#placedIn}. */
  public Query onTables(Query query) {
    return query.replay(TestTables.placedIn(query.catalog()), query.deadline());
  }

  /** Gives the failure of each request for a part, by their count so far, or null to serve it. */
  public void refuseParts(LongFunction<@Nullable ErrorCode> refusals) {
    tables.refusals = refusals;
  }

  /** How many fragments have run on tables. */
  public long servedByTables() {
    return tables.served();
  }

  public List<List<Term>> select(Query given, Endpoints endpoints, RandomGenerator random) {
    boolean asksTables = !twins.isEmpty() && Long.bitCount(randomRuns.incrementAndGet()) % 2 == 0;
    Query query =
        asksTables && given.transaction() == null && given.footprint() == null
            ? onTables(given)
            : given;
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    int[] sizes = {1, 2, 3, 7, 64, 8192};
    int batchRows = sizes[random.nextInt(sizes.length)];
    QueryEngine engine =
        new QueryEngine(
            this,
            endpoints,
            new QueryEngine.Limits(
                batchRows,
                sizes[random.nextInt(sizes.length)],
                1L << 30,
                1L << 31,
                random.nextBoolean() ? 0 : Long.MAX_VALUE,
                batchRows == 2 ? 0 : batchRows == 3 ? 1000 : 1L << 29,
                batchRows == 7 || batchRows == 8192 ? 2_000_000L * (randomRuns.get() % 2) : 0));
    // Under most sizes, stars travel whole wherever the data allows.
    if (batchRows % 2 == 1 || batchRows == 8192) {
      engine.keyFilters().jumped(query.catalog());
      engine.proveStars(query, blocks, loops.next());
    }
    Rows rows = new Rows();
    while (true) {
      Choices choices =
          random.nextInt(4) == 0
              ? Optimizer.choose(
                  blocks,
                  catalog,
                  query.isLocal(blocks) ? ShapeClass.ON_COPY : 0,
                  Estimates.CATALOG)
              : Optimizer.random(blocks, catalog, random);
      if (run(
              engine,
              query,
              new PreparedPlan(
                  blocks,
                  choices,
                  // With no guess, or a bad one, scouts find the detour.
                  (_, _, _) ->
                      Optional.of(Optimizer.random(blocks, catalog, random))
                          .filter(_ -> random.nextBoolean())),
              random.nextInt(4) == 0 ? random.nextDouble(300) : Double.POSITIVE_INFINITY,
              rows)
          .finished()) {
        rows.shortcuts.forEach(taken -> shortcuts.merge(taken, 1L, Long::sum));
        return rows.all;
      }
    }
  }

  public Query query(ParsedQuery parsed) {
    return query(parsed, Query.ALL_STORES);
  }

  /** For a caller who may read only some stores. */
  public Query query(ParsedQuery parsed, long stores) {
    return new Query(
        parsed.shape(),
        parsed.parameters(),
        parsed.dataset(),
        catalog,
        stores,
        Deadline.afterMillis(120_000),
        false,
        false,
        null);
  }

  public RunStats run(
      QueryEngine engine, Query query, PreparedPlan plan, double budgetMicros, ResultSink sink) {
    RunStats stats =
        Fiber.await(Fiber.start(loops.next(), () -> engine.run(query, plan, budgetMicros, sink)));
    RepetitionCheck.of(plan);
    return stats;
  }

  /** From now on the node refuses connections. */
  public void kill(String node) {
    down.add(node);
  }

  /** Kills a node once so many more requests have been sent to any. */
  public void killAfter(int more, String node) {
    lifespans.put(node, requests.get() + more);
  }

  /** Undoes {@link #kill} and {@link #pause}. */
  public void revive(String node) {
    down.remove(node);
    lifespans.remove(node);
    silent.remove(node);
  }

  /** From now on the node never answers. */
  public void pause(String node) {
    silent.add(node);
  }

  /** How many fragments, and how many runs under random plans, have taken a shortcut. */
  public long timesTaken(Shortcut shortcut) {
    return shortcuts.getOrDefault(shortcut, 0L) + fragments.fragmentsThatTook(shortcut);
  }

  /** The fragments that wait between pages, once all messages so far have been handled. */
  public int openCursors() {
    for (int turn = 0; turn < 8; turn++) {
      loops.submit(() -> {}).syncUninterruptibly();
    }
    return fragments.openCursors();
  }

  @Override
  public String self() {
    return "gateway";
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] request, long timeoutMillis) {
    if (requests.incrementAndGet() > lifespans.getOrDefault(node, Long.MAX_VALUE)
        || down.contains(node)) {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.NODE_UNREACHABLE, node + " is down"));
    }
    if (silent.contains(node)) {
      return new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(handlers.get(service)::handle, loops)
        .whenCompleteAsync((_, _) -> {}, loops);
  }

  @Override
  public void serve(Service service, Handler handler) {
    handlers.put(service, handler);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    shards.forEach(ShardStore::close);
    twins.forEach(ShardStore::close);
    merged.close();
    tables.close();
  }

  /** Keeps a result. */
  public static final class Rows implements ResultSink {
    public final List<List<Term>> all = new ArrayList<>();
    public final Set<Shortcut> shortcuts = EnumSet.noneOf(Shortcut.class);

    @Override
    public void took(Set<Shortcut> taken) {
      shortcuts.addAll(taken);
    }

    @Override
    public void rows(int[][] columns, int count, Terms terms) {
      IntStream.range(0, count)
          .forEach(
              row ->
                  all.add(
                      Arrays.stream(columns)
                          .map(
                              column ->
                                  column[row] == Terms.UNBOUND ? null : terms.term(column[row]))
                          .toList()));
    }

    @Override
    public boolean reset() {
      all.clear();
      return true;
    }
  }
}
