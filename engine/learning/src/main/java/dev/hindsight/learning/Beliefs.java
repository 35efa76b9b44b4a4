package dev.hindsight.learning;

import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The model of fan-outs: how far off the catalog is for a step, and how sure that is. It goes by
 * the nearest evidence: the step itself, then like steps of the same class, then those of any
 * shape.
 */
final class Beliefs {
  // Standard deviations of the logarithm of a ratio.
  private static final double SEEN_SPREAD = 0.5;
  private static final double ALIKE_SPREAD = 1.0;
  private static final double UNSEEN_SPREAD = 1.5;

  /** How many shapes' votes the catalog's own estimate is worth. */
  private static final double CATALOG_VOTES = 0.25;

  private record Belief(double logRatio, double spread) {}

  private final Map<Long, FanOut> seen;
  private final Map<Long, Moments> alike = new HashMap<>();
  private final SharedFanOuts shared;

  Beliefs(Map<Long, FanOut> seen, SharedFanOuts shared) {
    this.seen = seen;
    this.shared = shared;
    for (FanOut step : seen.values()) {
      alike.merge(step.signature(), Moments.of(Math.log(step.ratio()), 1), Moments::plus);
    }
  }

  static long key(Step step) {
    return mix(mix(mix(step.item()) + step.before()) + step.entry());
  }

  /** What a plan's runs show of its steps. */
  static List<FanOut> observed(Choices choices, long[] rowsIn, long[] rowsOut, long runs) {
    List<FanOut> steps = new ArrayList<>();
    for (List<Choices.Move> block : choices.blocks()) {
      for (Choices.Move move : block) {
        Step step = move.step();
        double expected = rowsIn[step.item()] * move.catalogFanOut();
        if (expected > 0) {
          steps.add(new FanOut(key(step), step.signature(), runs, rowsOut[step.item()], expected));
        }
      }
    }
    return steps;
  }

  /**
   * The same for one run. One that was cut off shows only which steps gave more than was thought.
   */
  static List<FanOut> observed(Choices choices, RunStats run) {
    long[] rowsIn = run.rowsIn().clone();
    if (!run.finished()) {
      choices.blocks().stream()
          .flatMap(List::stream)
          .filter(
              move ->
                  run.rowsOut()[move.step().item()] <= rowsIn[move.step().item()] * move.fanOut())
          .forEach(move -> rowsIn[move.step().item()] = 0);
    }
    return observed(choices, rowsIn, run.rowsOut(), 1);
  }

  /** These beliefs, for a query whose own rows are known. */
  Beliefs given(List<FanOut> steps) {
    Map<Long, FanOut> known = new HashMap<>(seen);
    steps.forEach(step -> known.put(step.key(), step));
    return new Beliefs(known, shared);
  }

  Estimates likeliest() {
    return (step, fromCatalog) -> fromCatalog * Math.exp(about(step).logRatio());
  }

  /** Every doubtful step gives more rows than is likely, which favours plans that are known. */
  Estimates cautious() {
    return (step, fromCatalog) -> {
      Belief belief = about(step);
      return fromCatalog * Math.exp(belief.logRatio() + belief.spread() / 2);
    };
  }

  /** One world that the evidence allows. Planning for such worlds tries what might be best. */
  Estimates draw(long seed, double boldness) {
    return (step, fromCatalog) -> {
      Belief belief = about(step);
      long bits = mix(seed + step.signature());
      double normal = (Long.bitCount(bits) - Long.SIZE / 2.0) / 4;
      return fromCatalog * Math.exp(belief.logRatio() + boldness * belief.spread() * normal);
    };
  }

  private Belief about(Step step) {
    FanOut own = seen.get(key(step));
    if (own != null) {
      return new Belief(Math.log(own.ratio()), SEEN_SPREAD / Math.sqrt(1 + own.runs()));
    }
    Moments near = alike.get(step.signature());
    if (near != null) {
      return new Belief(near.mean(), near.spread(ALIKE_SPREAD));
    }
    Moments votes = shared.votes(step.signature());
    return new Belief(votes.sum() / (votes.weight() + CATALOG_VOTES), votes.spread(UNSEEN_SPREAD));
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
