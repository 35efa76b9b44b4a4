package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Step;
import dev.hindsight.bench.graph.Terms;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Draws the constants of queries. Every entity of the graph can be drawn: its place and its unit
 * each follow a Zipf law, so the population grows with the graph while queries stay equally heavy.
 */
public final class Constants {
  private static final double EXPONENT = 0.8;

  /** The spread, in natural logarithms, between an entity's place and its rank in the traffic. */
  private static final double RANK_NOISE = 2;

  private static final int WALKS = 8;

  private record Population(int[] places, Zipf zipf) {}

  private final Graph graph;
  private final Zipf units;
  private final Map<Integer, Population> populations = new ConcurrentHashMap<>();

  public Constants(Graph graph) {
    this.graph = graph;
    this.units = new Zipf(graph.units(), EXPONENT);
  }

  /** A row with the shape's constants filled in; the quantile places the first by popularity. */
  public long[] draw(Shape shape, double quantile, SplittableRandom random) {
    long[] row = new long[shape.slots().size()];
    long anchor = 0;
    for (Parameter parameter : shape.parameters()) {
      row[parameter.slot()] =
          switch (parameter) {
            case Parameter.Popular(_, Step step, var through) -> {
              long entity = popular(step, anchor == 0 ? quantile : random.nextDouble(), random);
              anchor = anchor == 0 ? entity : anchor;
              yield through == null ? entity : graph.value(through, entity);
            }
            case Parameter.Related(_, List<Step> path) -> related(anchor, path, random);
            case Parameter.Name(_, int entity, var identifier) ->
                graph.value(identifier, row[entity]);
            case Parameter.Choice(_, long[] terms) -> terms[random.nextInt(terms.length)];
          };
    }
    return row;
  }

  /** An entity that has the step, if any has. */
  public long popular(Step step, double quantile, SplittableRandom random) {
    Population population = populations.computeIfAbsent(step.id(), _ -> population(step));
    int place = population.places[population.zipf.rank(quantile)];
    int unit = (units.rank(random.nextDouble()) + place) % graph.units();
    return Terms.entity(step.start(), unit, place);
  }

  private long related(long anchor, List<Step> path, SplittableRandom random) {
    for (int walk = 0; walk < WALKS; walk++) {
      long entity = anchor;
      for (Step step : path) {
        int degree = graph.degree(step, entity);
        entity =
            degree == 0
                ? 0
                : graph.neighbour(step.link(), step.forward(), entity, random.nextInt(degree));
      }
      if (entity != 0) {
        return entity;
      }
    }
    Step last = path.getLast();
    return popular(new Step(last.link(), !last.forward()), random.nextDouble(), random);
  }

  private Population population(Step step) {
    Kind kind = step.start();
    Random noise = new Random(Dice.roll(graph.seed(), kind.id()));
    double[] ranks = new double[graph.size(kind)];
    Arrays.setAll(ranks, place -> StrictMath.log(place + 1) + RANK_NOISE * noise.nextGaussian());
    int[] places =
        IntStream.range(0, ranks.length)
            .filter(place -> graph.degree(step, Terms.entity(kind, 0, place)) > 0)
            .boxed()
            .sorted(Comparator.comparingDouble(place -> ranks[place]))
            .mapToInt(Integer::intValue)
            .toArray();
    int[] some = places.length == 0 ? new int[1] : places;
    return new Population(some, new Zipf(some.length, EXPONENT));
  }
}
