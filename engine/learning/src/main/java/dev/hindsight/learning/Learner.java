package dev.hindsight.learning;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Background;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.StepClock;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a gateway's queries on the best plans that it knows, and learns from how they ran.
 *
 * <p>Methods that report on or change a shape wait for the learning thread: call them in a fiber.
 * They give maps and lists that are ready for JSON, and never show a query's constants.
 */
public final class Learner implements QueryRunner, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Learner.class);

  private static final long TICK_MILLIS = 250;
  private static final int TICKS_PER_FOLD = 8;
  private static final int LEAST_TICKS_PER_EXCHANGE = 2;
  private static final int MOST_TICKS_PER_EXCHANGE = 12;
  private static final int GATEWAYS_PER_TICK = 8;

  /** A shape that may never come again should not count as heavy by a small error of estimate. */
  private static final double FIRST_ESTIMATE_SHARE = 0.1;

  private static final String WITHIN_RIGHTS =
      "it is the baseline for the stores that you may read, and analysis runs it on them; the plan"
          + " in use rests on other stores too, and is not shown";

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Background.threads("learning"));
  private final ExecutorService planning =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().name("planning-", 0).daemon().factory());
  private final ExecutorService widePlanning =
      Executors.newFixedThreadPool(2, Background.threads("wide-planning"));
  private final List<SampleBuffer> recorders = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // One for each learner, which lives as long as its threads.
  private final ThreadLocal<SampleBuffer> recorder = ThreadLocal.withInitial(this::newRecorder);

  private final Decisions decisions = new Decisions();
  private final KnownShapes shapes = new KnownShapes(decisions, Time::nanos);
  private final QueryEngine engine;
  private final LogClient log;
  private final Selector selector;
  private final TrialRunner laboratory;
  private final RegressionGuard guard;
  private final Explorer explorer;
  private final SampleIntake intake;
  private final Controls controls;
  private final PeerBroadcast peers;
  private final SearchOrder turns;

  /** Many gateways each call less often, so that planners get about as many calls as from few. */
  private final int ticksPerExchange;

  private volatile Map<String, Number> metrics = Map.of();
  private long ticks = -1;

  private Learner(
      QueryEngine engine,
      Network network,
      EventExecutorGroup loops,
      Supplier<CompletableFuture<Catalog>> snapshots,
      List<String> planners,
      Supplier<List<String>> gateways) {
    this.engine = engine;
    log = new LogClient(planners, network, thread, this::hearFromLog);
    selector = new Selector(decisions, log::fanOuts, engine::colocation, planning, widePlanning);
    laboratory = new TrialRunner(engine, selector, loops, snapshots, thread, log);
    ticksPerExchange =
        Math.clamp(
            gateways.get().size() / GATEWAYS_PER_TICK,
            LEAST_TICKS_PER_EXCHANGE,
            MOST_TICKS_PER_EXCHANGE);
    peers = new PeerBroadcast(network, gateways);
    guard =
        new RegressionGuard(peers, shapes::find, decisions, selector, laboratory, log, Time::nanos);
    turns = new SearchOrder(peers);
    explorer = new Explorer(laboratory, selector, guard, turns);
    intake = new SampleIntake(log, decisions, explorer, guard, new RestartGuard(laboratory));
    controls = new Controls(decisions, guard, peers);
  }

  /**
   * Starts learning, and returns at once. Queries may follow, whether or not a planner is up.
   *
   * @param loops where trials run
   * @param snapshots gives each trial its snapshot
   * @param planners the names of all planner nodes
   * @param gateways the names of all gateway nodes, this one included
   */
  public static Learner start(
      QueryEngine engine,
      Network network,
      EventExecutorGroup loops,
      Supplier<CompletableFuture<Catalog>> snapshots,
      List<String> planners,
      Supplier<List<String>> gateways) {
    Learner learner = new Learner(engine, network, loops, snapshots, planners, gateways);
    network.serve(Service.GUARD, learner::hearFromGateway);
    return learner.ticking();
  }

  /** Starts one that neither tells any other node anything, nor hears from one. */
  public static Learner startAlone(
      QueryEngine engine,
      Network network,
      EventExecutorGroup loops,
      Supplier<CompletableFuture<Catalog>> snapshots) {
    return new Learner(engine, network, loops, snapshots, List.of(), List::of).ticking();
  }

  private Learner ticking() {
    thread.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    return this;
  }

  @Override
  public void run(Query query, ResultSink sink) {
    KnownClass knownClass = knownClassOf(query);
    shapes.done(knownClass.shape);
    Selection selection = select(knownClass, query);
    if (skipsHistory(query)) {
      runBaseline(query, selection, sink);
    } else {
      new Execution(engine, selector, recorder.get(), knownClass, selection, query).run(sink);
    }
  }

  /** Frees what it keeps of shapes. The decisions about their plans stay. */
  public void dropShapes() {
    shapes.clear();
  }

  /** Counts a query that needed no run, so that its shape ranks by all that is asked of it. */
  public void countCached(Query query) {
    KnownShape shape = shapes.find(query.shape().id());
    if (shape != null) {
      shape.cached.increment();
    }
  }

  /**
   * About how much CPU time the query will take, on all nodes: by its own constants where they have
   * lately run in a heavy class, or timed out. It plans a shape that is new.
   */
  public double predictedMicros(Query query) {
    KnownShape shape = shapes.find(query.shape().id());
    KnownClass knownClass = shape == null ? null : shape.knownClassOf(query);
    Selection selection = knownClass == null ? null : knownClass.selection.get();
    if (knownClass == null || selection == null) {
      return FIRST_ESTIMATE_SHARE
          * selector
              .select(knownClassOf(query), query.catalog(), query.deadline())
              .forecast()
              .mean();
    }
    return skipsHistory(query)
        ? selection.baseline().choices().costMicros()
        : knownClass.predictedMicros(query, selection);
  }

  /** Which plan the query gets and why. With {@code analyze} it runs, for its actual rows. */
  public Map<String, Object> explain(Query query, boolean analyze) {
    // Whoever asks may well look at the shape next, or pin it.
    KnownClass knownClass = shapes.remember(query.shape()).knownClassOf(query);
    Selection selected = select(knownClass, query);
    Map<String, Object> report =
        query.stores() == Query.ALL_STORES
            ? explain(knownClass, selected, query, analyze)
            : explainWithinRights(knownClass, query, analyze);
    report.put("sources", engine.explainSources(query, knownClass.shape.outline));
    return report;
  }

  /**
   * The plan in use, its detours and the work on a copy all follow from the counts of every store.
   * So whoever may read only some is shown a plan, and a run, in which the others have no part.
   */
  private Map<String, Object> explainWithinRights(
      KnownClass knownClass, Query query, boolean analyze) {
    QueryBlocks blocks = knownClass.shape.outline;
    Choices choices =
        selector.plan(
            knownClass,
            query.deadline(),
            () -> Optimizer.within(query.stores(), blocks, query.parameters(), query.catalog()));
    PreparedPlan plan = new PreparedPlan(blocks, choices);
    Selection selection = Selection.ofBaseline(query.catalog(), plan, WITHIN_RIGHTS, 0);
    Trial.Run actual = null;
    StepClock clock = new StepClock(Time::nanos);
    Set<Shortcut> shortcuts = EnumSet.noneOf(Shortcut.class);
    if (analyze) {
      long start = Time.nanos();
      RunStats stats =
          runBaseline(
              query.on(ServingCopy.NONE),
              selection,
              ResultSink.discarding(clock, shortcuts::addAll));
      actual = new Trial.Run(stats, Time.nanos() - start);
    }
    Map<String, Object> report =
        Reports.explanation(knownClass, selection, plan, PlanSource.BASELINE, actual);
    Reports.addTimes(report, clock);
    Reports.addShortcuts(report, shortcuts);
    Reports.addPlanned(report, engine.explainShortcuts(query.on(ServingCopy.NONE), plan));
    Reports.hideEstimates(report);
    return report;
  }

  private Map<String, Object> explain(
      KnownClass knownClass, Selection selected, Query query, boolean analyze) {
    boolean plain = skipsHistory(query);
    Selection selection =
        plain ? selected.toBaseline("the request asked for the baseline") : selected;
    PreparedPlan plan = selection.plan();
    PlanSource source = selection.source();
    Trial.Run actual = null;
    StepClock clock = new StepClock(Time::nanos);
    Set<Shortcut> shortcuts = EnumSet.noneOf(Shortcut.class);
    if (analyze) {
      long start = Time.nanos();
      Execution execution =
          new Execution(engine, selector, recorder.get(), knownClass, selection, query);
      ResultSink sink = ResultSink.discarding(clock, shortcuts::addAll);
      RunStats stats = plain ? runBaseline(query, selection, sink) : execution.run(sink);
      actual = new Trial.Run(stats, Time.nanos() - start);
      plan = execution.plan();
      source = execution.source();
    }
    Choices choices = plan.choices();
    Estimates estimates = plain ? Estimates.CATALOG : selector.beliefs(knownClass).likeliest();
    PreparedPlan costed =
        knownClass.prepare(
            selector.plan(
                knownClass,
                query.deadline(),
                () -> costedAsRun(knownClass, query.catalog(), estimates, choices, clock)));
    Map<String, Object> report = Reports.explanation(knownClass, selection, costed, source, actual);
    report.put("plan", plan.id());
    Reports.addTimes(report, clock);
    Reports.addShortcuts(report, shortcuts);
    Reports.addPlanned(report, engine.explainShortcuts(query, plan));
    return report;
  }

  /** A plan with its joins in the order that they ran, and the estimates of that order. */
  private static Choices costedAsRun(
      KnownClass knownClass,
      Catalog catalog,
      Estimates estimates,
      Choices planned,
      StepClock clock) {
    Choices asRun = planned;
    for (List<Integer> order : clock.orders()) {
      asRun = asRun.inOrder(order);
    }
    try {
      return knownClass.cost(catalog, estimates, asRun);
    } catch (IllegalArgumentException _) {
      // A run may take a step in a way that no plan can name, so the estimates stay those planned.
      return asRun;
    }
  }

  /** The shapes that this gateway has run, busiest first. */
  public List<Map<String, Object>> shapes() {
    return ask(() -> Reports.shapes(shapes.all(), decisions));
  }

  /** Fails with {@code NOT_FOUND} unless this gateway has run the shape. It does not wait. */
  public void requireKnown(String id) {
    var _ = known(id);
  }

  /** One shape's traffic, classes, plans, evidence and changes of plan. */
  public Map<String, Object> shape(String id) {
    return ask(() -> Reports.shape(known(id), decisions, Time.nanos()));
  }

  /**
   * Holds a shape to one of its plans, or to {@code baseline}, on all gateways, until forgotten.
   *
   * @param only the name of the one class to hold, or null for all
   */
  public Map<String, Object> pin(String id, String plan, @Nullable String only) {
    return steer(id, shape -> controls.pin(shape, plan, only));
  }

  /** Drops a shape's pins, or one class's, on all gateways, and keeps what has been learned. */
  public Map<String, Object> unpin(String id, @Nullable String only) {
    return steer(id, shape -> controls.unpin(shape, only));
  }

  /** Drops a shape's pin and learned plans on all gateways. Learning starts again. */
  public Map<String, Object> forget(String id) {
    return steer(id, controls::forget);
  }

  /** An operator's decision must be numbered after all in the log, and be there when it answers. */
  private Map<String, Object> steer(String id, Consumer<KnownShape> control) {
    KnownShape shape = ask(() -> known(id));
    boolean informed = Fiber.await(ask(() -> log.catchUp(id)));
    CompletableFuture<Boolean> stored =
        ask(
            () -> {
              control.accept(shape);
              return log.store(id, decisions.all(id));
            });
    if (!Fiber.await(stored) || !informed) {
      throw new HindsightException(
          ErrorCode.NODE_UNREACHABLE,
          "no planner answers. The change holds on this gateway for now, but may not last; run the command again when a planner is up");
    }
    return shape(id);
  }

  /**
   * Searches for the best plans for about this long, and compares the ones in use with them.
   *
   * @param only the id of the one shape to search, or null for all
   */
  public Map<String, Object> regret(int seconds, @Nullable String only) {
    return Fiber.await(
        ask(
            () -> {
              Collection<KnownShape> some = only == null ? shapes.all() : List.of(known(only));
              return new BestPlanSearch(laboratory, selector, some, seconds).start();
            }));
  }

  /** Values by Prometheus name, a moment old. Names that end in {@code _total} are counters. */
  public Map<String, Number> metrics() {
    return metrics;
  }

  /** Stops learning. What has not reached the log by now is given one chance to. */
  @Override
  public void close() {
    if (!thread.isShutdown()) {
      thread.execute(() -> log.exchange(Time.nanos()));
    }
    thread.close();
    planning.shutdown();
    widePlanning.shutdown();
  }

  /** The guard vouches for a learned plan only on queries that it could replay. */
  private Selection select(KnownClass knownClass, Query query) {
    Selection selection = selector.select(knownClass, query.catalog(), query.deadline());
    boolean mixed =
        !ShapeClass.isOnCopy(knownClass.shapeClass())
            && query.mayReadCopy(knownClass.shape.outline);
    if (knownClass.mixed != mixed) {
      knownClass.mixed = mixed;
    }
    return selection.isLearned() && !selection.pinned() && !QuerySample.canKeep(query)
        ? selection.running(
            selection.baseline(), selection.forecast(), "its constants are too long for trials")
        : selection;
  }

  private static boolean skipsHistory(Query query) {
    return query.baseline() || query.transaction() != null;
  }

  private RunStats runBaseline(Query query, Selection selection, ResultSink sink) {
    sink.plan(query.shown(selection.baseline().id()), PlanSource.BASELINE);
    return engine.run(query, selection.baseline(), Double.POSITIVE_INFINITY, sink);
  }

  private KnownClass knownClassOf(Query query) {
    return shapes.of(query.shape()).knownClassOf(query);
  }

  private KnownShape known(String id) {
    KnownShape shape = shapes.find(id);
    if (shape == null) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "this gateway has not run shape " + id);
    }
    return shape;
  }

  private <T> T ask(Supplier<T> question) {
    return Fiber.await(
        CompletableFuture.supplyAsync(
            () -> {
              drain(true);
              return question.get();
            },
            thread));
  }

  private SampleBuffer newRecorder() {
    SampleBuffer created = new SampleBuffer();
    recorders.add(created);
    return created;
  }

  private void hearFromLog(Decision decision) {
    guard.hearFromLog(decision);
  }

  private CompletableFuture<byte[]> hearFromGateway(byte[] message) {
    return CompletableFuture.supplyAsync(
        () -> {
          PeerBroadcast.News news = peers.hear(message);
          news.decisions().forEach(guard::hearFromGateway);
          news.searches().forEach(search -> turns.hear(search, Time.nanos()));
          return new byte[0];
        },
        thread);
  }

  private void tick() {
    try {
      drain(++ticks % TICKS_PER_FOLD == 0);
      guard.advance();
      explorer.advance();
      peers.flush();
      if (ticks % ticksPerExchange == 0 && !log.isSettled()) {
        log.exchange(Time.nanos());
      }
      metrics = measure();
    } catch (RuntimeException failure) {
      LOG.error("Learning skipped a turn", failure); // Or else no lease would ever run out.
    }
  }

  private void drain(boolean foldsToo) {
    List<Observation> observations = new ArrayList<>();
    for (SampleBuffer each : recorders) {
      observations.addAll(each.takeWhole());
      if (foldsToo) {
        each.takeFolds().forEach(fold -> observations.add(fold.observation()));
        intake.takePassing(each.takePassing());
      }
    }
    intake.take(observations, Time.nanos());
  }

  private Map<String, Number> measure() {
    Map<String, Number> values = new TreeMap<>();
    LogClient.Counts counts = log.counts();
    values.put(
        "hindsight_samples_produced_total",
        laboratory.runs() + recorders.stream().mapToLong(SampleBuffer::produced).sum());
    values.put("hindsight_samples_logged_total", counts.logged());
    values.put(
        "hindsight_samples_shed_total",
        counts.shed() + recorders.stream().mapToLong(SampleBuffer::shed).sum());
    values.put(
        "hindsight_samples_shed_whole_total",
        counts.shedWhole() + recorders.stream().mapToLong(SampleBuffer::shedWhole).sum());
    values.put("hindsight_learning_cpu_seconds_total", Explorer.threadMicros() / 1e6);
    values.put("hindsight_samples_waiting", counts.waiting());
    values.put("hindsight_trial_runs_total", laboratory.runs());
    values.put("hindsight_trial_work_seconds_total", laboratory.spentMicros() / 1e6);
    values.put("hindsight_shapes", shapes.size());
    intake.addMetrics(values);
    guard.addMetrics(values);
    return Collections.unmodifiableMap(values);
  }
}
