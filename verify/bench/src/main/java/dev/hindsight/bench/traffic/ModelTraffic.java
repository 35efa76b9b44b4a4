package dev.hindsight.bench.traffic;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.shape.Evaluator;
import dev.hindsight.bench.shape.Evaluator.Outcome;
import dev.hindsight.bench.shape.QueryText;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.shape.Zipf;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A workload's traffic. A large sample of its recurring queries is drawn and answered beforehand;
 * one-off shapes are invented and answered in the background, and each is sent once.
 */
public final class ModelTraffic implements Traffic {
  public static final int LEAST_USUAL_DRAWS = 200_000;

  private static final int ONE_OFF_RESERVE = 500;
  private static final int MOST_ONE_OFF_ENTRIES = 8_000;
  private static final int HOT_SHAPES = 3;

  /**
   * How the traffic is drawn.
   *
   * @param draws the size of the sample of recurring queries
   * @param hotShare if not 0, the share of traffic that goes to the three most popular shapes
   * @param withBulk whether answers are also needed for the graph with its bulk file
   */
  public record Options(int draws, double hotShare, boolean withBulk) {}

  /** A drawn query with its model's measures. */
  public record Draw(Shape shape, long[] constants, Query query, Outcome outcome) {}

  /** Only what recurs is worth remembering. */
  @FunctionalInterface
  private interface Model {
    @Nullable Outcome answer(Graph graph, boolean withBulk, Shape shape, long[] row);
  }

  private final Workload workload;
  private final Options options;
  private final List<Shape> shapes;
  private final IdentityHashMap<Shape, Template> recurring = new IdentityHashMap<>();
  private final Model model;
  private final Zipf popularity;
  private final Query[] sample;
  private final long different;
  private final Queue<Query> oneOffs = new ConcurrentLinkedQueue<>();
  private final AtomicInteger oneOffCount = new AtomicInteger();
  private final AtomicBoolean refilling = new AtomicBoolean();
  private final Set<Long> templates = ConcurrentHashMap.newKeySet();

  public ModelTraffic(Workload workload, Options options) {
    this(workload, options, Evaluator::answer);
  }

  private ModelTraffic(Workload workload, Options options, Model model) {
    this.workload = workload;
    this.model = model;
    this.options = options;
    this.shapes = workload.shapes();
    this.popularity = Workload.popularity(shapes.size());
    shapes.forEach(this::isNew);
    shapes.forEach(shape -> recurring.put(shape, new Template(workload.graph(), shape)));
    Map<Long, Optional<Query>> answered = new ConcurrentHashMap<>();
    this.sample =
        IntStream.range(0, options.draws)
            .parallel()
            .mapToObj(index -> recurring(index, answered, Draw::query))
            .toArray(Query[]::new);
    this.different = answered.values().stream().filter(Optional::isPresent).count();
  }

  /**
   * A workload's traffic, with the answers that a file has. Those that it lacked are added to it.
   */
  public static ModelTraffic prepared(Workload workload, Options options, Path file)
      throws IOException {
    return workload
        .outcomes()
        .using(file, () -> new ModelTraffic(workload, options, workload.outcomes()::answer));
  }

  /** A sample that reads enough of a graph of that size for no cache to hold it. */
  public static int usualDraws(Workload workload) {
    return Math.clamp(workload.graph().edges() / 1_000_000 * 20_000, LEAST_USUAL_DRAWS, 10_000_000);
  }

  /** The number of different queries in the sample. */
  public long different() {
    return different;
  }

  @Override
  public Query next(SplittableRandom random) {
    if (random.nextDouble() < Workload.ONE_OFF_SHARE) {
      Query oneOff = oneOffs.poll();
      int left = oneOff == null ? 0 : oneOffCount.decrementAndGet();
      if (left < ONE_OFF_RESERVE / 2 && refilling.compareAndSet(false, true)) {
        Thread.ofPlatform().daemon().name("one-off shapes").start(this::refill);
      }
      if (oneOff != null) {
        return oneOff;
      }
    }
    return sample[random.nextInt(sample.length)];
  }

  @Override
  public List<Query> examples(int each) {
    SplittableRandom random = new SplittableRandom(workload.graph().seed());
    List<Query> queries = new ArrayList<>();
    for (Shape shape : shapes) {
      // Evenly spread from hubs to rare constants; one that is too heavy gives way to another.
      IntStream.range(0, 20 * each)
          .mapToDouble(i -> (i % each + random.nextDouble()) / each)
          .mapToObj(
              quantile ->
                  answer(
                      shape, workload.constants().draw(shape, quantile, random), Evaluator::answer))
          .filter(Optional::isPresent)
          .limit(each)
          .forEach(draw -> queries.add(draw.orElseThrow().query));
    }
    return queries;
  }

  @Override
  public void prepare(long queries) {
    int wanted = ONE_OFF_RESERVE + (int) (queries * Workload.ONE_OFF_SHARE);
    IntStream.range(oneOffCount.get(), wanted).parallel().forEach(_ -> addOneOff());
  }

  @Override
  public Optional<Writes> writes() {
    return Optional.of(new Writes(workload, shapes.stream().map(Shape::links).toList()));
  }

  /** A repeatable sample of the traffic, one-off shapes included, with its measures. */
  public List<Draw> measure(int draws) {
    Map<Long, Optional<Draw>> answered = new ConcurrentHashMap<>();
    return IntStream.range(0, draws)
        .parallel()
        .mapToObj(
            index ->
                index < draws * Workload.ONE_OFF_SHARE
                    ? oneOff(new SplittableRandom(index))
                    : recurring(index, answered, draw -> draw))
        .toList();
  }

  private void refill() {
    while (oneOffCount.get() < ONE_OFF_RESERVE) {
      addOneOff();
    }
    refilling.set(false);
  }

  /** One-off shapes are not seeded, or a second run would find them already learned. */
  private void addOneOff() {
    oneOffs.add(oneOff(new SplittableRandom(ThreadLocalRandom.current().nextLong())).query);
    oneOffCount.incrementAndGet();
  }

  private Draw oneOff(SplittableRandom random) {
    while (true) {
      Shape shape = workload.oneOff(random);
      long[] row = workload.constants().draw(shape, random.nextDouble(), random);
      Draw draw = isNew(shape) ? answer(shape, row, Evaluator::answer).orElse(null) : null;
      if (draw != null
          && draw.outcome.entries() < MOST_ONE_OFF_ENTRIES
          && (draw.outcome.answer().rows() > 0 || random.nextInt(5) == 0)) {
        return draw;
      }
    }
  }

  private boolean isNew(Shape shape) {
    return templates.add(Fingerprint.hash(QueryText.template(workload.graph().schema(), shape)));
  }

  private <T> T recurring(int index, Map<Long, Optional<T>> answered, Function<Draw, T> kept) {
    SplittableRandom random = new SplittableRandom(Dice.roll(workload.graph().seed(), index));
    Shape shape = shapes.get(rank(random));
    for (int attempt = 1; ; attempt++) {
      long[] row = workload.constants().draw(shape, random.nextDouble(), random);
      Shape drawn = shape;
      long key = Arrays.stream(row).reduce(Fingerprint.hash(shape.name()), Dice::roll);
      Optional<T> draw = answered.computeIfAbsent(key, _ -> answer(drawn, row, model).map(kept));
      if (draw.isPresent()) {
        return draw.get();
      }
      if (attempt % 100 == 0) {
        shape = shapes.get(rank(random));
      }
    }
  }

  private int rank(SplittableRandom random) {
    if (random.nextDouble() * (1 - Workload.ONE_OFF_SHARE) < options.hotShare) {
      return random.nextInt(HOT_SHAPES);
    }
    int rank;
    do {
      rank = popularity.rank(random.nextDouble());
    } while (options.hotShare > 0 && rank < HOT_SHAPES);
    return rank;
  }

  private Optional<Draw> answer(Shape shape, long[] row, Model by) {
    Graph graph = workload.graph();
    Outcome before = by.answer(graph, false, shape, row);
    Outcome after = options.withBulk ? by.answer(graph, true, shape, row) : before;
    if (before == null || after == null) {
      return Optional.empty();
    }
    Template template = recurring.get(shape);
    if (template == null) {
      template = new Template(QueryText.of(graph, shape, row));
    }
    boolean ordered = shape.output().ordered();
    Query query =
        new Query(
            shape.name(),
            template,
            template.constants(row),
            ordered,
            before.answer(),
            after.answer(),
            Fingerprint.Numbers.AS_WRITTEN);
    return Optional.of(new Draw(shape, row, query, before));
  }
}
