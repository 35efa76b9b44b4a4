package dev.hindsight.bench.traffic;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.heavy.HeavyShape;
import dev.hindsight.bench.shape.Evaluator.Outcome;
import dev.hindsight.bench.shape.Zipf;
import dev.hindsight.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The heavy workload's traffic: a sample of queries that is answered beforehand, and sent in turn.
 * Any stretch of it has each shape in nearly its exact share, so that short runs compare.
 */
public final class HeavyTraffic implements Traffic {
  public static final int USUAL_DRAWS = 10_000;
  public static final int LEAST_ENTRIES = 10_000;
  public static final int MOST_ENTRIES = 4_000_000;

  /** The size from which queries have their full weight. */
  private static final long FULL_EDGES = 4_500_000;

  private static final int MOST_ATTEMPTS = 2_000;
  private static final int MOST_TOO_HEAVY = 200;
  private static final double GOLDEN_RATIO = 0.6180339887498949;
  private static final double EXPONENT = 0.8;
  private static final Map<String, Double> SHARES_BY_KIND =
      Map.of(
          "chain", 0.12,
          "cycle", 0.13,
          "topk", 0.17,
          "split", 0.17,
          "correlated", 0.14,
          "rollup", 0.14,
          "path", 0.06,
          "optional", 0.07);

  /** A drawn query, with the index entries that the model read for it. */
  public record Draw(HeavyShape shape, long[] constants, Query query, int entries) {}

  private final Workload workload;
  private final Graph graph;
  private final Map<HeavyShape, Double> shares = new LinkedHashMap<>();
  private final List<Draw> sample;
  private final AtomicLong sent = new AtomicLong();

  public HeavyTraffic(Workload workload, int draws) {
    this.workload = workload;
    this.graph = workload.graph();
    List<HeavyShape> shapes = HeavyShape.all(graph);
    for (HeavyShape shape : shapes) {
      List<HeavyShape> alike =
          shapes.stream().filter(it -> it.kind().equals(shape.kind())).toList();
      double inKind = new Zipf(alike.size(), EXPONENT).share(alike.indexOf(shape));
      shares.put(shape, SHARES_BY_KIND.getOrDefault(shape.kind(), 0.0) * inKind);
    }
    this.sample =
        IntStream.range(0, draws)
            .parallel()
            .mapToObj(index -> draw(shapeAt(index * GOLDEN_RATIO % 1), index))
            .flatMap(Optional::stream)
            .toList();
  }

  /** Each shape, with its share of the traffic. */
  public Map<HeavyShape, Double> shares() {
    return shares;
  }

  public List<Draw> sample() {
    return sample;
  }

  /** The number of different queries in the sample. */
  public long different() {
    return sample.stream().map(draw -> draw.query.text()).distinct().count();
  }

  /** So many queries of a shape, drawn as the traffic's are. A tiny graph may have none. */
  public List<Draw> examples(HeavyShape shape, int count) {
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(index -> draw(shape, ~index))
        .flatMap(Optional::stream)
        .toList();
  }

  @Override
  public Query next(SplittableRandom random) {
    return sample.get((int) (sent.getAndIncrement() % sample.size())).query;
  }

  @Override
  public List<Query> examples(int each) {
    List<Query> queries = new ArrayList<>();
    shares.keySet().forEach(it -> examples(it, each).forEach(draw -> queries.add(draw.query)));
    return queries;
  }

  @Override
  public Optional<Writes> writes() {
    var popularFirst =
        shares.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(shape -> shape.getKey().links());
    return Optional.of(new Writes(workload, popularFirst.toList()));
  }

  private HeavyShape shapeAt(double quantile) {
    double sum = 0;
    for (Map.Entry<HeavyShape, Double> shape : shares.entrySet()) {
      sum += shape.getValue();
      if (quantile < sum) {
        return shape.getKey();
      }
    }
    return shares.keySet().iterator().next();
  }

  /**
   * Draws constants until the query has the workload's weight and an answer with a row. If none is
   * heavy enough, as happens on small graphs, it takes the heaviest.
   */
  private Optional<Draw> draw(HeavyShape shape, int index) {
    long least = LEAST_ENTRIES * Math.min(graph.edges(), FULL_EDGES) / FULL_EDGES;
    var random =
        new SplittableRandom(
            Dice.roll(Dice.roll(graph.seed(), index), Fingerprint.hash(shape.name())));
    Draw heaviest = null;
    int tooHeavy = 0;
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      long[] row = shape.draw(workload.constants(), random);
      if (row == null) {
        continue;
      }
      String text = shape.text(row);
      Outcome outcome =
          workload.outcomes().answer(graph, text, () -> shape.answer(row, MOST_ENTRIES));
      if (outcome == null && heaviest == null && ++tooHeavy == MOST_TOO_HEAVY) {
        throw new IllegalArgumentException(
            "at this size, the queries of " + shape.name() + " read or return too much");
      }
      if (outcome != null
          && outcome.answer().rows() > 0
          && (heaviest == null || outcome.entries() > heaviest.entries)) {
        Query query = Query.computing(shape.name(), text, shape.ordered(), outcome.answer());
        heaviest = new Draw(shape, row, query, outcome.entries());
        if (outcome.entries() >= least) {
          break;
        }
      }
    }
    return Optional.ofNullable(heaviest);
  }
}
