package dev.hindsight.bench.workload;

import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.shape.Constants;
import dev.hindsight.bench.shape.Outcomes;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.shape.Zipf;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws the stand-in's shapes, and ranks them so that the traffic has the stated weight whatever
 * the seed. Both use one reference graph, so that every size of a seed gets the same shapes.
 */
final class StandInShapes {
  private static final int SHAPES = 500;

  /** Index entries, bytes of JSON, non-empty share, heavy share and patterns of the mean query. */
  private static final double[] TARGETS = {530, 14_800, 0.905, 0.012, 5.4};

  private static final double[] TOLERANCES = {10, 300, 0.005, 0.0005, 0.15};

  /** The ranks that carry enough traffic to need a precise weight. */
  private static final int HEAD = 48;

  private static final int ATTEMPTS_PER_OUTLINE = 400;

  private record Candidate(Shape shape, double[] measures, boolean precise) {}

  private final Graph graph;
  private final Constants constants;
  private final Outcomes outcomes;

  StandInShapes(Graph reference, Outcomes outcomes) {
    this.outcomes = outcomes;
    this.graph = reference;
    this.constants = new Constants(reference);
  }

  /** The shapes, the most popular first. */
  List<Shape> ranked() {
    Candidate[] ranks =
        IntStream.range(0, SHAPES).parallel().mapToObj(this::invent).toArray(Candidate[]::new);
    SplittableRandom random = new SplittableRandom(graph.seed());
    do {
      IntStream.range(0, HEAD)
          .parallel()
          .filter(rank -> !ranks[rank].precise)
          .forEach(rank -> ranks[rank] = weigh(ranks[rank].shape, true));
      balance(ranks, random);
    } while (!Arrays.stream(ranks, 0, HEAD).allMatch(Candidate::precise));
    return Stream.of(ranks).map(Candidate::shape).toList();
  }

  /**
   * A shape that is new with high probability: most of the small ones recur, so it is not small.
   */
  Shape oneOff(SplittableRandom random) {
    while (true) {
      Outline outline = Outline.draw(random);
      for (int attempt = 0; attempt < 20 && outline.patterns() > 2; attempt++) {
        Shape shape = Inventor.attempt(graph, outline, random);
        if (shape != null) {
          return shape;
        }
      }
    }
  }

  private Candidate invent(int index) {
    SplittableRandom random = new SplittableRandom(Dice.roll(graph.seed(), ~index));
    while (true) {
      Outline outline = Outline.draw(random);
      for (int attempt = 0; attempt < ATTEMPTS_PER_OUTLINE; attempt++) {
        Shape shape = Inventor.attempt(graph, outline, random);
        if (shape != null && isPlausible(Weight.of(graph, constants, outcomes, shape, 10))) {
          return weigh(shape, false);
        }
      }
    }
  }

  private static boolean isPlausible(Weight weight) {
    return weight.nonEmpty() >= 0.75
        && weight.excluded() < 0.15
        && weight.entries() >= 30
        && weight.entries() <= 4_000
        && weight.jsonBytes() <= 80_000;
  }

  private Candidate weigh(Shape shape, boolean precise) {
    Weight weight = Weight.of(graph, constants, outcomes, shape, precise ? 400 : 40);
    double[] measures = {
      weight.entries(),
      weight.jsonBytes(),
      weight.nonEmpty(),
      weight.heavy(),
      shape.triples().size()
    };
    return new Candidate(shape, measures, precise);
  }

  /** Swaps random ranks, keeping the swaps that bring the traffic closer to the targets. */
  private static void balance(Candidate[] ranks, SplittableRandom random) {
    Zipf zipf = Workload.popularity(ranks.length);
    double[] means = new double[TARGETS.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      for (int i = 0; i < means.length; i++) {
        means[i] += zipf.share(rank) * ranks[rank].measures[i];
      }
    }
    for (int swap = 0; swap < 200_000 && error(means) > 1; swap++) {
      int one = random.nextInt(ranks.length);
      int other = random.nextInt(ranks.length);
      double[] after = means.clone();
      for (int i = 0; i < means.length; i++) {
        after[i] +=
            (zipf.share(one) - zipf.share(other))
                * (ranks[other].measures[i] - ranks[one].measures[i]);
      }
      if (error(after) < 0.98 * error(means)) {
        Collections.swap(Arrays.asList(ranks), one, other);
        means = after;
      }
    }
  }

  private static double error(double[] means) {
    double error = 0;
    for (int i = 0; i < means.length; i++) {
      double miss = (means[i] - TARGETS[i]) / TOLERANCES[i];
      error += miss * miss;
    }
    return error;
  }
}
