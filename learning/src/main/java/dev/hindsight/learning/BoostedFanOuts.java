package dev.hindsight.learning;

import dev.hindsight.algebra.Operand;
import dev.hindsight.learning.history.FanOut;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Outline;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.plan.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ml.dmlc.xgboost4j.java.Booster;
import ml.dmlc.xgboost4j.java.DMatrix;
import ml.dmlc.xgboost4j.java.XGBoost;
import ml.dmlc.xgboost4j.java.XGBoostError;

/**
 * The rival of {@link Beliefs}: boosted trees that predict the logarithm of a step's ratio to the
 * catalog from its predicate, its neighbours' and those of all that ran before it.
 */
final class BoostedFanOuts {
  private static final int BUCKETS = 127;
  private static final int NUMBERS = 6;
  private static final int WIDTH = NUMBERS + 4 * BUCKETS;
  private static final int TREES = 200;

  private final Booster booster;

  BoostedFanOuts(Collection<Cell> cells) throws XGBoostError {
    List<float[]> rows = new ArrayList<>();
    List<FanOut> seen = new ArrayList<>();
    for (Cell cell : cells) {
      Map<Long, FanOut> unused = new HashMap<>(cell.study.history.steps());
      Choices layout = cell.selected().baseline().choices();
      cell.choose(
          cell.selected().catalog(),
          (step, fromCatalog) -> {
            FanOut known = unused.remove(Beliefs.key(step));
            if (known != null) {
              rows.add(features(cell.shape.outline, layout, step, fromCatalog));
              seen.add(known);
            }
            return fromCatalog;
          });
    }
    float[] matrix = new float[rows.size() * WIDTH];
    float[] labels = new float[rows.size()];
    float[] weights = new float[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      System.arraycopy(rows.get(row), 0, matrix, row * WIDTH, WIDTH);
      labels[row] = (float) Math.log(seen.get(row).ratio());
      weights[row] = (float) Math.min(1, seen.get(row).runs() / 4);
    }
    DMatrix training = new DMatrix(matrix, rows.size(), WIDTH, Float.NaN);
    training.setLabel(labels);
    training.setWeight(weights);
    Map<String, Object> settings = Map.of("eta", 0.1, "max_depth", 8, "nthread", 1);
    booster = XGBoost.train(training, settings, TREES, Map.of(), null, null);
  }

  /** For one shape; {@code layout} is any plan of it. */
  Estimates estimates(Outline outline, Choices layout) {
    Map<Step, Double> ratios = new HashMap<>();
    return (step, fromCatalog) ->
        fromCatalog
            * ratios.computeIfAbsent(
                step, _ -> ratio(features(outline, layout, step, fromCatalog)));
  }

  private double ratio(float[] features) {
    if (features[2] + features[3] + features[4] + features[5] == 0) {
      return 1; // A whole scan, which the catalog counts exactly and history seldom shows.
    }
    try {
      return Math.exp(booster.inplace_predict(features, 1, WIDTH, Float.NaN)[0][0]);
    } catch (XGBoostError failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static float[] features(Outline outline, Choices layout, Step step, double fromCatalog) {
    float[] features = new float[WIDTH];
    Pattern own = outline.pattern(step.item());
    features[0] = (float) Math.log(Math.max(1e-9, fromCatalog));
    features[1] = Long.bitCount(step.before());
    features[NUMBERS + bucket(outline, step.item())] = 1;
    if (own == null) {
      return features;
    }
    features[2] = own.subject() instanceof Operand.Variable ? 0 : 1;
    features[3] = own.object() instanceof Operand.Variable ? 0 : 1;
    for (List<Choices.Move> block : layout.blocks()) {
      if (step.before() == -1 || block.stream().noneMatch(it -> it.step().item() == step.item())) {
        continue;
      }
      for (Choices.Move move : block) {
        Pattern other = outline.pattern(move.step().item());
        if (other != null && (step.before() >>> move.position() & 1) != 0) {
          int bucket = bucket(outline, move.step().item());
          List<Operand> ends = List.of(other.subject(), other.object());
          features[NUMBERS + BUCKETS + bucket] = 1;
          for (int end = 0; end < 2; end++) {
            if (ends.contains(end == 0 ? own.subject() : own.object())) {
              features[4 + end] = 1;
              features[NUMBERS + (2 + end) * BUCKETS + bucket] = 1;
            }
          }
        }
      }
    }
    return features;
  }

  private static int bucket(Outline outline, int item) {
    Pattern pattern = outline.pattern(item);
    Object name = pattern == null ? outline.describe(item).split(" ")[0] : pattern.predicate();
    return Math.floorMod(name.hashCode(), BUCKETS);
  }
}
