package dev.hindsight.faults.load;

import static dev.hindsight.faults.load.Questions.anyMode;
import static dev.hindsight.faults.load.Questions.uncached;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RealTime;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.load.Recorder.Repeat;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Forks;
import dev.hindsight.faults.model.Requests;
import dev.hindsight.faults.model.Web;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The open-loop mix of reads and writes. */
public final class Workload implements AutoCloseable {
  private static final int FIRST_ENTRIES = 12_000;

  private static final int NARROW_FORKS_PER_SECOND = 20;
  private static final int CLAIM_TRIES = 30;
  private static final int TABLE_READS_PER_SECOND = 25;
  private static final int SURGE_QUERIES = 600;
  private static final int FLOOD_CLIENTS = 800;
  private static final long FLOOD_MICROS = 15_000_000;
  private static final View LARGEST = new View(Shape.PARTS, 0);

  private final Gateways gateways;
  private final Requests requests;
  private final Recorder recorder;
  private final Transfers transfers;
  private final RightsClient rights;
  private final StockClient stock;
  private final CopyWatch copies;
  private final ShardWatch shards;
  private final Setting setting;
  private final GraphClient graphs;
  private final TokenClient tokens;
  private final CancelClient cancels;
  private final RunClock clock;
  private final HomesClient homes;
  private final Memos memos;
  private final Questions questions;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final EntryWrites writes;
  private final Streams streams;

  private List<String> storesFound = List.of();
  private long loadBegan;
  private boolean asksNarrowForks;
  private volatile Forks.Side heavySide = Forks.Side.LEFT;

  public Workload(Gateways gateways, Setting setting, RunClock clock, long seed) {
    this.gateways = gateways;
    this.setting = setting;
    this.clock = clock;
    String run = Long.toString(RealTime.epochMillis(), Character.MAX_RADIX);
    requests = new Requests("http://faults.example/" + run + "/", setting.firstStores());
    recorder = new Recorder(gateways, requests);
    questions = new Questions(clock);
    writes = new EntryWrites(gateways, recorder, questions);
    transfers = new Transfers(gateways, recorder, writes::fresh);
    rights = new RightsClient(gateways, recorder, requests);
    stock = new StockClient(gateways, recorder, clock);
    copies = new CopyWatch(gateways);
    shards = new ShardWatch(gateways);
    graphs = new GraphClient(gateways, recorder);
    tokens = new TokenClient(gateways, requests);
    cancels = new CancelClient(gateways, requests, clock);
    homes = new HomesClient(gateways, requests);
    memos = new Memos(gateways, recorder, threads);
    streams = new Streams(clock, seed, threads);
  }

  /** Writes the first data, and starts the streams of requests. */
  public void start(double readsPerSecond, double writesPerSecond, List<Client> others)
      throws IOException, InterruptedException {
    if (setting.features().contains(Feature.REASONING)) {
      // Before any entry, which then adds to the answers by itself.
      recorder.prepare(new Change.WriteAxioms());
    }
    for (Change change :
        List.of(
            new Change.Setup(),
            new Change.LoadFixtures(),
            new Change.Load(writes.fresh(FIRST_ENTRIES)))) {
      recorder.prepare(change);
    }
    if (setting.features().contains(Feature.JOINS) || setting.features().contains(Feature.PATHS)) {
      recorder.prepare(new Change.LoadWeb());
    }
    storesFound = gateways.stores(0);
    loadBegan = clock.micros();
    streams.reads(readsPerSecond, random -> ask(questions.view(random), anyMode(random)));
    streams.writes(writesPerSecond, writes::small);
    streams.reads(0.5, _ -> () -> recorder.read(gateways.choose(), View.SCAN, Mode.UNCACHED));
    streams.writes(0.25, writes::bulk);
    streams.reads(readsPerSecond / 10, random -> ask(questions.tagView(random), anyMode(random)));
    if (requests.stores().size() > 1) {
      streams.writes(writesPerSecond / 20, writes::retag);
    }
    if (setting.features().contains(Feature.REASONING)) {
      AtomicLong kinds = new AtomicLong();
      streams.writes(
          1, random -> writes.send(new Change.Classify(kinds.incrementAndGet()), random));
    }
    streams.reads(readsPerSecond / 8, random -> fork(Shape.FORK, random, false));
    streams.reads(1, random -> fork(Shape.RARE_FORK, random, false));
    if (others.contains(Client.GRAPHS)) {
      streams.writes(1, random -> () -> graphs.write(random));
      streams.reads(4, random -> () -> graphs.read(random));
    }
    if (others.contains(Client.TOKENS)) {
      streams.writes(0.5, random -> () -> tokens.step(random));
    }
    if (others.contains(Client.CANCELS)) {
      streams.reads(0.25, random -> () -> cancels.step(random));
    }
    startOnStores(readsPerSecond);
    streams.reads(readsPerSecond / 10, random -> ask(questions.entryView(random), anyMode(random)));
    streams.reads(0.5, _ -> ask(View.BALLAST, Mode.UNCACHED));
    streams.reads(2, random -> ask(View.STOCK, anyMode(random)));
    streams.writes(0.25, writes::medium);
    streams.reads(1, _ -> () -> copies.look(gateways.choose()));
    List<Integer> masks = requests.homes().hiddenMasks();
    boolean limitsReaders =
        others.contains(Client.RIGHTS) || setting.features().contains(Feature.STREAMS);
    if (limitsReaders && masks.size() > 1) {
      keepTokens(false);
      streams.reads(readsPerSecond / 5, random -> askWithSomeRights(masks, random));
    }
    if (others.contains(Client.WRITERS) && masks.size() > 1) {
      keepTokens(true);
      streams.writes(2, random -> writeWithSomeRights(masks, random));
    }
    if (others.contains(Client.HOMES)) {
      streams.writes(1, random -> () -> homes.step(random));
    }
    // Fewer than two a second could not give the answers of views that every run must check.
    streams.reads(
        Math.max(2, readsPerSecond / 20),
        random ->
            ask(new View(Shape.PANEL, 1 + random.nextInt(Entries.PANEL_BOUNDS)), Mode.DEFAULT));
    startFeatures(readsPerSecond, limitsReaders ? masks : List.of(0));
  }

  private void startFeatures(double readsPerSecond, List<Integer> masks) {
    Set<Feature> features = setting.features();
    new FeatureQueries(gateways, recorder, questions, rights, masks)
        .start(streams, features, readsPerSecond);
    if (features.contains(Feature.TABLES)) {
      // The planners place tables only for stores that keep being asked.
      streams.reads(
          TABLE_READS_PER_SECOND, random -> ask(questions.entryView(random), Mode.STORES));
    }
    if (features.contains(Feature.PATCHES)) {
      streams.writes(0.5, writes::patch);
    }
    if (features.contains(Feature.ROLLBACKS)) {
      streams.writes(0.2, random -> () -> stock.step(random));
    }
    if (features.contains(Feature.SPLITS) || features.contains(Feature.VERSIONS)) {
      streams.reads(1, _ -> shards::look);
    }
    if (features.contains(Feature.JOINS)) {
      streams.reads(2, random -> analyze(Web.view(random)));
    }
    if (features.contains(Feature.NAMED)) {
      NamedClient named = new NamedClient(gateways, recorder, requests, rights, masks);
      streams.reads(NamedClient.PANELS / 2.0, random -> () -> named.step(random));
    }
  }

  private Callable<?> analyze(View view) {
    return () -> {
      int gateway = gateways.choose();
      boolean hasShortcutsInStores =
          Web.SHORTCUTS_ACROSS_STORES.containsKey(view.shape())
              || (setting.features().contains(Feature.TABLES)
                  && Web.SHORTCUTS_ON_TABLES.containsKey(view.shape()));
      return copies.analyze(gateway, view.shape(), requests.query(view), true)
          && (!hasShortcutsInStores
              || copies.analyze(gateway, view.shape(), requests.query(view), false));
    };
  }

  /** For a reader of the change stream who lacks the first store. */
  public ChangesClient.Limit limitedReader() {
    return new ChangesClient.Limit(
        setting.firstStores().getFirst(), () -> rights.secretOfReader(1).orElse("ended"));
  }

  /** Has a store follow the server. */
  public SourceClient follow(SourceServer server) throws IOException, InterruptedException {
    SourceClient client = new SourceClient(gateways, server, clock);
    client.start(streams);
    return client;
  }

  /** Adds the kinds of write that only the change stream can judge. */
  public void startChurn() {
    ChurnClient churn = new ChurnClient(gateways, requests);
    streams.writes(
        0.5,
        random ->
            () -> {
              churn.step(random);
              return true;
            });
  }

  private void keepTokens(boolean mayWrite) throws IOException, InterruptedException {
    if (!rights.makeTokens(mayWrite)) {
      throw new IOException("could not make the tokens for some stores");
    }
    streams.writes(0.2, _ -> () -> rights.makeTokens(mayWrite));
  }

  /** Serving copies would answer nearly everything else, and hide what the stores do. */
  private void startOnStores(double readsPerSecond) {
    streams.reads(
        readsPerSecond / 2, random -> ask(questions.view(random), uncached(random, true)));
    streams.reads(0.25, _ -> ask(View.SCAN, Mode.STORES));
    streams.reads(
        readsPerSecond / 20, random -> ask(questions.tagView(random), uncached(random, true)));
    streams.reads(
        readsPerSecond / 20, random -> ask(questions.entryView(random), uncached(random, true)));
    streams.reads(readsPerSecond / 8, random -> fork(Shape.FORK, random, true));
    streams.reads(1, random -> fork(Shape.RARE_FORK, random, true));
    streams.reads(readsPerSecond / 20, random -> ask(questions.caseView(random), Mode.STORES));
  }

  private Callable<?> askWithSomeRights(List<Integer> masks, SplittableRandom random) {
    View view = questions.entryView(random);
    int hidden = masks.get(random.nextInt(1, masks.size()));
    Mode mode = random.nextInt(5) == 0 ? uncached(random, true) : anyMode(random);
    return () -> rights.ask(view, hidden, mode);
  }

  private Callable<?> writeWithSomeRights(List<Integer> masks, SplittableRandom random) {
    int hidden = masks.get(random.nextInt(1, masks.size()));
    return () -> rights.write(hidden, writes.fresh(RightsClient.WIDE_ENTRIES), random);
  }

  private Callable<?> ask(View view, Mode mode) {
    return () -> recorder.read(gateways.choose(), view, mode);
  }

  private Callable<?> fork(Shape shape, SplittableRandom random, boolean onStores) {
    return ask(
        new View(
            shape, (shape == Shape.NARROW_FORK ? Forks.NARROW : Forks.WIDE).key(heavySide, random)),
        uncached(random, onStores));
  }

  /** Turns to the forks whose hub is on that side. No count and no constant's weight shows it. */
  public void askForks(Forks.Side heavy) {
    heavySide = heavy;
  }

  /**
   * From now on, also asks about the forks on which a plan must be learned. If they have misled
   * before, the search has rejected that plan and backed off, so it is told to start again.
   */
  public void startNarrowForks() throws IOException, InterruptedException {
    if (asksNarrowForks) {
      gateways.forgetShape(requests.query(new View(Shape.NARROW_FORK, 0)));
    } else {
      recorder.prepare(new Change.LoadNarrowForks());
      asksNarrowForks = true;
      streams.reads(NARROW_FORKS_PER_SECOND, random -> fork(Shape.NARROW_FORK, random, true));
    }
  }

  /** Whether each gateway answers the first narrow fork from the stores with a learned plan. */
  public boolean hasLearnedForks() throws InterruptedException {
    for (int gateway : gateways.inUse()) {
      if (!recorder.read(gateway, new View(Shape.NARROW_FORK, 0), Mode.STORES).learned()) {
        return false;
      }
    }
    return true;
  }

  public Gateways gateways() {
    return gateways;
  }

  public Transfers transfers() {
    return transfers;
  }

  /** Asks each gateway something that it can answer from the catalog alone. */
  public void askOfNoStore() throws InterruptedException {
    for (int gateway : gateways.inUse()) {
      recorder.read(gateway, new View(Shape.NOTHING, 0), Mode.UNCACHED);
    }
  }

  /** Has no client write during an action. */
  public void withoutWrites(Transfers.Interruption action)
      throws IOException, InterruptedException {
    streams.withoutWrites(action);
  }

  /** Makes the kinds of commit that change no shard, of which at least one is acknowledged. */
  public void commitToNoShard() throws IOException, InterruptedException {
    tokens.makeAndRevoke();
    memos.useAKey();
    homes.settle(false);
    for (int tries = 1; !homes.settle(true); tries++) {
      if (tries == CLAIM_TRIES) {
        throw new IOException("could not claim a prefix");
      }
      Thread.sleep(1000);
    }
  }

  public Memos memos() {
    return memos;
  }

  public ShardWatch shards() {
    return shards;
  }

  public CopyWatch copies() {
    return copies;
  }

  public StockClient stock() {
    return stock;
  }

  public Requests requests() {
    return requests;
  }

  /** Sends far more large queries at once than the cluster can serve, and waits for all. */
  public void surge() throws InterruptedException {
    threads.invokeAll(Collections.nCopies(SURGE_QUERIES, this::askMuch));
  }

  /** Has hundreds of clients send large queries, and go on soon after a refusal. */
  public void flood() throws InterruptedException {
    long end = clock.micros() + FLOOD_MICROS;
    Callable<Boolean> client =
        () -> {
          while (clock.micros() < end) {
            Thread.sleep(ThreadLocalRandom.current().nextInt(500));
            askMuch();
          }
          return true;
        };
    threads.invokeAll(Collections.nCopies(FLOOD_CLIENTS, client));
  }

  private Read askMuch() throws InterruptedException {
    Mode mode = ThreadLocalRandom.current().nextBoolean() ? Mode.UNCACHED : Mode.STORES;
    return recorder.read(gateways.choose(), LARGEST, mode);
  }

  /**
   * Begins writes on one gateway for two seconds, so that some are at each step when it returns.
   */
  public void crowd(int gateway) throws InterruptedException {
    for (int count = 0; count < 100; count++) {
      Change change = new Change.Swap(writes.fresh(2), Range.EMPTY);
      threads.submit(() -> recorder.write(gateway, change, Repeat.NEVER));
      Thread.sleep(20);
    }
  }

  /** Tries a wide write and a wide query on each gateway, and gives the first failure. */
  public Optional<Exchange> probe() throws InterruptedException {
    for (int gateway : gateways.inUse()) {
      Change wide = new Change.Swap(writes.fresh(12), Range.EMPTY);
      Exchange exchange = recorder.write(gateway, wide, Repeat.NEVER).attempts().getLast();
      for (Mode mode : List.of(Mode.STORES, Mode.UNCACHED)) {
        if (exchange.succeeded()) {
          exchange = recorder.read(gateway, new View(Shape.PARTS, 20), mode).exchange();
        }
      }
      if (!exchange.succeeded()) {
        return Optional.of(exchange);
      }
    }
    return Optional.empty();
  }

  /**
   * Stops the streams, waits for open requests, and reads everything back from each gateway and
   * from the stores.
   */
  public History finish(boolean faultsKnown, List<Episode> episodes)
      throws IOException, InterruptedException {
    streams.stop();
    streams.awaitStop();
    threads.close();
    shards.look();
    LastRead last = new LastRead(gateways, recorder, clock);
    List<View> views = new ArrayList<>(Entries.everything());
    views.add(View.BALLAST);
    views.addAll(memos.everything());
    List<Integer> unreadGateways = last.fromEachGateway(views);
    views.addAll(graphs.everything(Shape.GRAPH));
    views.addAll(graphs.everything(Shape.GRAPH_GET));
    List<String> receipts = last.fromTheStores(views);
    if (receipts != null) {
      rights.revokeTokens();
      memos.repeatKeys();
    }
    return new History(
        setting,
        requests.stores(),
        storesFound.stream().filter(store -> !requests.stores().contains(store)).toList(),
        recorder.reads(),
        recorder.writes(),
        List.of(),
        List.of(),
        Stream.concat(tokens.finish(receipts != null).stream(), rights.tokenRequests().stream())
            .toList(),
        Stream.concat(homes.finish(receipts != null).stream(), rights.forbiddenWrites().stream())
            .toList(),
        cancels.cancellations(),
        copies.finish(unreadGateways),
        shards.splits(),
        faultsKnown,
        episodes,
        receipts,
        loadBegan,
        clock.micros());
  }

  @Override
  public void close() {
    streams.stop();
    threads.shutdownNow();
  }
}
