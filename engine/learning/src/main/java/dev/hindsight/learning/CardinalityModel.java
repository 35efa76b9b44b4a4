package dev.hindsight.learning;

import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Colocation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Step;
import dev.hindsight.query.run.PreparedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/**
 * The model of fan-outs: how far off the catalog is for a step, and how sure that is. It goes by
 * the nearest evidence: the step itself, then like steps of the same class, then those of any
 * shape.
 */
final class CardinalityModel {
  // Standard deviations of the logarithm of a ratio.
  private static final double SEEN_SPREAD = 0.5;
  private static final double ALIKE_SPREAD = 1.0;
  private static final double UNSEEN_SPREAD = 1.5;

  /** Fewer rows pass unmerged, and say nothing of a merge. */
  private static final long LEAST_MERGED_ROWS = 200;

  /** How many shapes' votes the catalog's own estimate is worth. */
  private static final double CATALOG_VOTES = 0.25;

  private record Belief(double logRatio, double spread) {
    static Belief from(FanOut own) {
      return new Belief(Math.log(own.ratio()), SEEN_SPREAD / Math.sqrt(1 + own.runs()));
    }

    double ratio(double deviations) {
      return Math.exp(logRatio + deviations * spread);
    }
  }

  private final Map<Long, FanOut> seen;
  private final Map<Long, Moments> alike = new HashMap<>();
  private final SharedFanOuts shared;
  private final Colocation colocation;

  CardinalityModel(Map<Long, FanOut> seen, SharedFanOuts shared, Colocation colocation) {
    this.colocation = colocation;
    this.seen = seen;
    this.shared = shared;
    for (FanOut step : seen.values()) {
      alike.merge(step.signature(), Moments.of(Math.log(step.ratio()), 1), Moments::plus);
    }
  }

  static long key(Step step) {
    return mix(mix(mix(step.item()) + step.before()) + step.entry());
  }

  /**
   * What a plan's runs show of its steps. A step with steps inside it has no estimate that stays
   * the same as they are learned, so its rows are kept as they are, against one for each row in.
   */
  static List<FanOut> observed(PreparedPlan plan, long[] rowsIn, long[] rowsOut, long runs) {
    List<FanOut> steps = new ArrayList<>();
    for (List<Choices.Move> block : plan.choices().blocks()) {
      for (Choices.Move move : block) {
        boolean isWhole = plan.blocks().isEstimatedFromParts(move.step().item());
        Step step = isWhole ? asWhole(move.step()) : move.step();
        double expected = rowsIn[step.item()] * (isWhole ? 1 : move.catalogFanOut());
        if (expected > 0) {
          steps.add(new FanOut(key(step), step.signature(), runs, rowsOut[step.item()], expected));
        }
      }
    }
    for (int block = 0; block < plan.choices().blocks().size(); block++) {
      if (plan.blocks().mayMerge(block) && plan.choices().merges(block)) {
        addMerges(plan.choices().blocks().get(block), rowsIn, rowsOut, runs, steps);
      }
    }
    return steps;
  }

  /** What a merge leaves shows in the rows that go into the next step. */
  private static void addMerges(
      List<Choices.Move> moves, long[] rowsIn, long[] rowsOut, long runs, List<FanOut> steps) {
    for (int at = 1; at < moves.size(); at++) {
      Step before = moves.get(at - 1).step();
      long given = rowsOut[before.item()];
      long left = rowsIn[moves.get(at).step().item()];
      if (given >= LEAST_MERGED_ROWS * runs && left > 0 && left <= given) {
        Step merge = asWhole(before.merge());
        steps.add(new FanOut(key(merge), merge.signature(), runs, left, given));
      }
    }
  }

  /** What one run shows. One that was cut off shows only which steps gave more than was thought. */
  static List<FanOut> observed(PreparedPlan plan, RunStats run) {
    long[] rowsIn = run.rowsIn().clone();
    if (!run.finished()) {
      plan.choices().blocks().stream()
          .flatMap(List::stream)
          .filter(
              move ->
                  run.rowsOut()[move.step().item()] <= rowsIn[move.step().item()] * move.fanOut())
          .forEach(move -> rowsIn[move.step().item()] = 0);
    }
    return observed(plan, rowsIn, run.rowsOut(), 1);
  }

  /** Under a key and a signature of its own, since release 0.5.0 logged ratios under the step's. */
  private static Step asWhole(Step step) {
    return new Step(step.item(), step.before(), ~step.entry(), ~step.signature());
  }

  /** These beliefs, for a query whose own rows are known. */
  CardinalityModel given(List<FanOut> steps) {
    Map<Long, FanOut> known = new HashMap<>(seen);
    steps.forEach(step -> known.put(step.key(), step));
    return new CardinalityModel(known, shared, colocation);
  }

  Estimates likeliest() {
    return deviating(_ -> 0);
  }

  /** Every doubtful step gives more rows than is likely, which favours plans that are known. */
  Estimates cautious() {
    return deviating(_ -> 0.5);
  }

  /** One world that the evidence allows. Planning for such worlds tries what might be best. */
  Estimates draw(long seed, double boldness) {
    return deviating(
        step -> boldness * (Long.bitCount(mix(seed + step.signature())) - Long.SIZE / 2.0) / 4);
  }

  /** Each step's fan-out is so many standard deviations above the likeliest. */
  private Estimates deviating(ToDoubleFunction<Step> deviations) {
    return new Estimates() {
      @Override
      public Colocation colocation() {
        return colocation;
      }

      @Override
      public double fanOut(Step step, double fromCatalog) {
        return fromCatalog * about(step).ratio(deviations.applyAsDouble(step));
      }

      @Override
      public double fanOutOfWhole(Step step, double fromParts) {
        FanOut own = seen.get(key(asWhole(step)));
        double deviation = deviations.applyAsDouble(step);
        return own == null
            ? fromParts * new Belief(0, ALIKE_SPREAD).ratio(deviation)
            : Belief.from(own).ratio(deviation);
      }
    };
  }

  private Belief about(Step step) {
    FanOut own = seen.get(key(step));
    if (own != null) {
      return Belief.from(own);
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
