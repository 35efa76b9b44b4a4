package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers the queries of heavy shapes from kept aggregates, and passes on all others. It must hear
 * of every change, in order, before a query can see it.
 */
public final class Views implements QueryRunner, MemoryAccount.Cache {
  public static final long TICK_MILLIS = 250;

  /** The order of {@link #describe}. */
  public static final Comparator<Map<String, Object>> MOST_SAVED_FIRST =
      Comparator.comparingDouble(report -> -(Double) requireNonNull(report.get("savedSeconds")));

  /** In place of a plan's id. */
  static final String PLAN = "view";

  /** What admission is told that an answer from views takes. */
  private static final double ANSWER_MICROS = 200;

  private static final double VERY_HEAVY_MICROS = 10_000;
  private static final int TICKS_PER_SWEEP = 120;
  private static final int MOST_SHAPES = 1024;
  private static final int MOST_SHAPE_BYTES = Shape.MOST_NARROW_BYTES;
  private static final long UNUSED_NANOS = TimeUnit.MINUTES.toNanos(20);
  private static final long NEVER_USED_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** All that is known of one unbroken history. */
  private record Era(RecentChanges log, Map<String, HeavyShape> shapes) {}

  private record Held(HeavyShape shape, Rewrite rewrite, View view) {}

  private final QueryRunner next;
  private final ViewContext context;
  private final FillsAhead ahead = new FillsAhead();
  private final LongAdder dropped = new LongAdder();
  private final AtomicBoolean ticking = new AtomicBoolean();
  private volatile @Nullable Era era;
  private volatile boolean anyKept;
  private volatile long bytes;
  private long ticks;
  private volatile Consumer<Query> answerListener = _ -> {};

  /** {@code predictedMicros} is what history says that a query takes if it is passed on. */
  public Views(
      QueryRunner next,
      QueryEngine engine,
      ToDoubleFunction<Query> predictedMicros,
      ViewSettings settings) {
    this.next = next;
    context =
        new ViewContext(
            engine,
            settings,
            predictedMicros,
            new Balance.Totals(),
            new Doorkeeper(),
            new PriorityBoost(),
            MemoryAccount.PROCESS.share(settings.limitBytes()),
            new AtomicLong());
    MemoryAccount.PROCESS.include(this);
  }

  /** The listener hears of each query that is answered from here, on that query's thread. */
  public void reportAnswersTo(Consumer<Query> listener) {
    answerListener = listener;
  }

  public synchronized void changed(Change change, Catalog after) {
    requireNonNull(era).log.add(change, after, anyKept);
  }

  public synchronized void jumped(Catalog to) {
    era =
        new Era(
            new RecentChanges(to, context.settings().limitBytes() / 8), new ConcurrentHashMap<>());
  }

  /** Drops all views, and what it has noticed of shapes. */
  public synchronized void dropShapes() {
    jumped(requireNonNull(era).log.latest());
  }

  @Override
  public void run(Query query, ResultSink sink) {
    Era now = era;
    if (now == null || !isOpenToViews(query)) {
      next.run(query, sink);
      return;
    }
    HeavyShape shape = now.shapes.get(query.shape().id());
    if (shape != null && shape.answer(query, sink)) {
      answerListener.accept(query);
      return;
    }
    long start = Fiber.computingNanos();
    try {
      next.run(query, sink);
    } finally {
      long nanos = Fiber.computingNanos() - start;
      if (nanos >= context.settings().heavyNanos() && context.isHeavy(query)) {
        noteHeavy(now, query, nanos);
      }
    }
  }

  @Override
  public boolean awaitOthers(Query query) {
    Rewrite rewrite = rewriteFor(query);
    return rewrite != null && rewrite.awaitFills(query);
  }

  /** Whether a shape with an aggregate, or the like, has lately had a heavy run here. */
  public boolean hasNoticed(Shape shape) {
    Era now = era;
    return now != null && now.shapes.containsKey(shape.id());
  }

  /** Whether a query is of the kind that gets a view. It says so before this gateway fills any. */
  public boolean wouldKeep(Query query) {
    HeavyShape shape = shapeOf(query);
    return shape != null
        && isOpenToViews(query)
        && shape.isNearlyProven()
        && context.isHeavy(query);
  }

  private static boolean isOpenToViews(Query query) {
    return query.cache()
        && !query.baseline()
        && query.transaction() == null
        && query.copy() != ServingCopy.NONE;
  }

  private void noteHeavy(Era now, Query query, long nanos) {
    HeavyShape shape = notice(now, query);
    if (shape != null) {
      shape.ranHeavily(query, nanos);
    }
  }

  /** Null if the shape can have no view, or there is no room for it. */
  private @Nullable HeavyShape notice(Era now, Query query) {
    HeavyShape shape = now.shapes.get(query.shape().id());
    if (shape == null
        && now.shapes.size() < MOST_SHAPES
        && query.shape().bytes() + Terms.bytesHeldBy(Arrays.asList(query.parameters()))
            <= MOST_SHAPE_BYTES
        && !Subquery.in(query.shape().root(), List.of()).isEmpty()) {
      shape =
          now.shapes.computeIfAbsent(
              query.shape().id(), _ -> new HeavyShape(query, context, now.log));
    }
    if (shape != null) {
      anyKept = true;
    }
    return shape;
  }

  /**
   * Has views filled, from the next tick on and in this order, for queries that views answered in
   * an earlier process. None of them is run or counted.
   */
  public void expect(List<Query> queries) {
    Era now = requireNonNull(era);
    // All are heard first, since each constant that is seen to vary makes other views.
    for (Query query : queries) {
      HeavyShape shape = isOpenToViews(query) ? notice(now, query) : null;
      if (shape != null) {
        shape.expect(query);
      }
    }
    for (Query query : queries) {
      Rewrite rewrite = rewriteFor(query);
      if (rewrite != null) {
        rewrite.wantedBy(query).forEach(ahead::add);
      }
    }
  }

  /** Whether partitions that no query has come for yet are being filled, or are about to be. */
  public boolean isFillingAhead() {
    return ahead.isBusy();
  }

  /**
   * About how much CPU time a query that has just arrived will take. One that is expected to be
   * very heavy counts as a heavy run at once: under overload it may never get to run without a
   * view.
   */
  public double predictedMicros(Query query) {
    Rewrite rewrite = rewriteFor(query);
    if (rewrite != null && rewrite.isReady(query)) {
      return ANSWER_MICROS;
    }
    double micros = context.predictedMicros().applyAsDouble(query);
    Era now = era;
    if (micros >= VERY_HEAVY_MICROS && rewrite == null && now != null && isOpenToViews(query)) {
      noteHeavy(now, query, (long) (1000 * micros));
    }
    return micros;
  }

  private @Nullable Rewrite rewriteFor(Query query) {
    HeavyShape shape = shapeOf(query);
    return shape != null && isOpenToViews(query) ? shape.rewriteFor(query) : null;
  }

  private @Nullable HeavyShape shapeOf(Query query) {
    Era now = era;
    return now == null ? null : now.shapes.get(query.shape().id());
  }

  /**
   * Drops what no longer pays or fits, and brings idle views up to date. Call it every {@link
   * #TICK_MILLIS}, in a fiber. Says false if the last call is still at work.
   */
  public boolean tick() {
    Era now = era;
    if (now == null || !ticking.compareAndSet(false, true)) {
      return false;
    }
    try {
      ticks++;
      long time = Time.nanos();
      now.shapes
          .values()
          .removeIf(
              shape ->
                  time - shape.askedAtNanos()
                      > (shape.rewrite() == null ? NEVER_USED_NANOS : UNUSED_NANOS));
      anyKept = !now.shapes.isEmpty();
      for (Held each : held()) {
        tend(each, time);
        Fiber.maybeYield();
      }
      now.shapes.values().forEach(shape -> shape.guard().advance(next));
      weigh();
      shed(bytes - context.settings().limitBytes());
      MemoryAccount.PROCESS.trimCaches();
      ahead.start(view -> hasRoomAhead() && isHeld(view));
      return true;
    } finally {
      ticking.set(false);
    }
  }

  /** A guess must not push out what queries have asked for. */
  private boolean hasRoomAhead() {
    return bytes() < context.settings().limitBytes() / 4 * 3;
  }

  private boolean isHeld(View view) {
    HeavyShape shape = shapeOf(view.maintenance().atLatest(0).like());
    Rewrite rewrite = shape == null ? null : shape.rewrite();
    return rewrite != null && rewrite.views().contains(view);
  }

  private void tend(Held held, long time) {
    View view = held.view;
    if (!view.balance().pays() || time - view.askedAtNanos() > UNUSED_NANOS) {
      drop(held, !view.balance().pays());
      return;
    }
    if (ticks % TICKS_PER_SWEEP == 0) {
      view.partitions().all().stream()
          .filter(
              cached ->
                  time - cached.readAtNanos > (cached.hits == 0 ? NEVER_USED_NANOS : UNUSED_NANOS))
          .forEach(view.partitions()::drop);
    }
    view.maintenance().keepUp(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
    view.maintenance().takeEmptied(time - NEVER_USED_NANOS).stream()
        .map(cached -> new FillsAhead.Wanted(view, List.of(cached.key()), cached.parameters()))
        .forEach(ahead::add);
  }

  private void drop(Held held, boolean atFault) {
    held.rewrite.drop(held.view, atFault);
    dropped.increment();
  }

  private List<Held> held() {
    Era now = era;
    List<Held> all = new ArrayList<>();
    for (HeavyShape shape : now == null ? List.<HeavyShape>of() : now.shapes.values()) {
      Rewrite rewrite = shape.rewrite();
      if (rewrite != null) {
        rewrite.views().forEach(view -> all.add(new Held(shape, rewrite, view)));
      }
    }
    return all;
  }

  private void weigh() {
    Era now = era;
    context.unweighedBytes().set(0);
    bytes =
        (now == null ? 0 : now.log.bytes())
            + held().stream().mapToLong(each -> each.view.partitions().bytes()).sum();
  }

  @Override
  public long bytes() {
    return bytes + context.unweighedBytes().get();
  }

  /** The partitions that save least for their size go first. */
  @Override
  public void shed(long excess) {
    record Candidate(Held held, CachedPartition cached, double worth) {}
    if (excess <= 0) {
      return;
    }
    long time = Time.nanos();
    List<Held> all = held();
    List<Candidate> candidates = new ArrayList<>();
    all.forEach(
        each ->
            each.view
                .partitions()
                .all()
                .forEach(
                    cached -> candidates.add(new Candidate(each, cached, cached.worth(time)))));
    candidates.sort(Comparator.comparingDouble(Candidate::worth));
    // A little more goes, so that this is not done again at once.
    long left = excess + bytes / 32;
    for (int at = 0; at < candidates.size() && left > 0; at++) {
      View view = candidates.get(at).held.view;
      left -= view.partitions().drop(candidates.get(at).cached);
    }
    all.stream()
        .filter(each -> each.view.partitions().isMostlyUnusedTerms())
        .forEach(each -> drop(each, false));
    weigh();
  }

  /** Each view, why it is kept, and what it costs and saves, ready for JSON. */
  public List<Map<String, Object>> describe() {
    return held().stream()
        .map(each -> ViewReports.of(each.shape, each.view))
        .sorted(MOST_SAVED_FIRST)
        .toList();
  }

  /** Whether views would answer a query, and which, or else why not. */
  public Map<String, Object> explain(Query query) {
    return ViewReports.explanation(query, isOpenToViews(query), shapeOf(query));
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    List<Held> all = held();
    Map<String, Number> metrics = ViewReports.metrics(context.totals());
    metrics.put("hindsight_views", all.size());
    metrics.put(
        "hindsight_view_partitions",
        all.stream().mapToInt(each -> each.view.partitions().all().size()).sum());
    metrics.put("hindsight_view_bytes", bytes);
    metrics.put("hindsight_views_dropped_total", dropped.sum());
    return metrics;
  }
}
