package dev.hindsight.learning;

import dev.hindsight.engine.Deadline;
import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.query.PreparedPlan;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import ml.dmlc.xgboost4j.java.XGBoostError;

/**
 * Trains both models of fan-outs on the history of this gateway's recurring shapes, and compares
 * the plans that they pick, with no trials, for recent queries of those and of one-off shapes.
 */
final class ModelComparison {
  private static final int RECURRING_QUERIES = 500;
  private static final int UNSEEN_QUERIES = 200;
  private static final double CUT_OFF_MICROS = 200_000;
  private static final double MUCH_WORSE = 1.5;
  private static final List<String> MODELS = List.of("catalog", "pooled", "trees");

  private record Case(Cell cell, Panel.Recent recent, Map<Long, FanOut> history) {}

  private final List<Case> recurring = new ArrayList<>();
  private final List<Case> unseen = new ArrayList<>();
  private final SharedFanOuts pooled;
  private final BoostedFanOuts trees;
  private final Map<String, Object> report = new LinkedHashMap<>();

  /** Call it on the learning thread. */
  ModelComparison(Collection<KnownShape> shapes) {
    List<Cell> training = new ArrayList<>();
    for (KnownShape shape : shapes) {
      boolean isOneOff = shape.traffic.queries() == 1;
      for (Cell cell : shape.cells.values()) {
        if (!isOneOff && !cell.study.panel.isEmpty()) {
          training.add(cell);
        }
        Map<Long, FanOut> history = isOneOff ? Map.of() : Map.copyOf(cell.study.history.steps());
        cell.study
            .panel
            .shuffled()
            .forEach(
                recent -> (isOneOff ? unseen : recurring).add(new Case(cell, recent, history)));
      }
    }
    long start = System.nanoTime();
    pooled = SharedFanOuts.of(training.stream().map(cell -> cell.study.history));
    long between = System.nanoTime();
    try {
      trees = new BoostedFanOuts(training);
    } catch (XGBoostError failure) {
      throw new IllegalStateException(failure);
    }
    report.put("classes", training.size());
    report.put(
        "trainingMillis",
        Reports.object(
            "pooled", (between - start) / 1e6, "trees", (System.nanoTime() - between) / 1e6));
  }

  /** Call it in a fiber. */
  Map<String, Object> run(Laboratory laboratory) {
    report.put("unseen", compare(laboratory, unseen, UNSEEN_QUERIES));
    report.put("recurring", compare(laboratory, recurring, RECURRING_QUERIES));
    return report;
  }

  private Map<String, Object> compare(Laboratory laboratory, List<Case> all, int most) {
    Collections.shuffle(all);
    List<Case> cases = all.subList(0, Math.min(most, all.size()));
    double[] micros = new double[MODELS.size()];
    double[] planningMillis = new double[MODELS.size()];
    int[] worse = new int[MODELS.size()];
    for (Case each : cases) {
      double baseline = 0;
      for (int model = 0; model < MODELS.size(); model++) {
        long start = System.nanoTime();
        Choices plan = each.cell.choose(each.cell.selected().catalog(), estimates(model, each));
        planningMillis[model] += (System.nanoTime() - start) / 1e6;
        double work = work(laboratory, each, each.cell.prepare(plan));
        baseline = model == 0 ? work : baseline;
        micros[model] += work;
        worse[model] += work > MUCH_WORSE * baseline ? 1 : 0;
      }
    }
    Map<String, Object> result = Reports.object("queries", cases.size());
    for (int model = 0; model < MODELS.size(); model++) {
      result.put(
          MODELS.get(model),
          Reports.object(
              "meanWorkMicros",
              Math.round(micros[model] / cases.size()),
              "muchWorse",
              worse[model],
              "planningMillis",
              planningMillis[model] / cases.size()));
    }
    return result;
  }

  private Estimates estimates(int model, Case each) {
    return switch (model) {
      case 0 -> Estimates.CATALOG;
      case 1 -> new Beliefs(each.history, pooled).likeliest();
      default ->
          trees.estimates(each.cell.shape.outline, each.cell.selected().baseline().choices());
    };
  }

  private static double work(Laboratory laboratory, Case each, PreparedPlan plan) {
    return Fiber.await(
            laboratory.measure(
                each.cell,
                Deadline.afterMillis(Trial.DEADLINE_MILLIS),
                trial -> trial.run(plan, each.recent, CUT_OFF_MICROS)))
        .spentMicros();
  }
}
