package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.Runs;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.StepClock;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.PlannedShortcuts;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Work;
import dev.hindsight.query.run.PreparedPlan;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is known of queries and shapes, as maps and lists for JSON. Parameters show as $n. */
final class Reports {
  private static final int MAX_LISTED_SHAPES = 1_000;

  private Reports() {}

  /** From names and values in turn. */
  static Map<String, Object> object(Object... fields) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int field = 0; field < fields.length; field += 2) {
      object.put((String) fields[field], fields[field + 1]);
    }
    return object;
  }

  static Map<String, Object> explanation(
      KnownClass knownClass,
      Selection selection,
      PreparedPlan plan,
      PlanSource source,
      Trial.@Nullable Run actual) {
    Forecast forecast = selection.forecast();
    Map<String, Object> report =
        object(
            "shape", knownClass.shape.id,
            "class", KnownClass.describe(knownClass.key),
            "plan", plan.id(),
            "source", name(source),
            "why",
                source == PlanSource.REPLANNED
                    ? "plan " + selection.plan().id() + " far exceeded its predicted work"
                    : selection.reason(),
            "baselinePlan", selection.baseline().id(),
            "predictedWorkMicros", forecast(forecast),
            "steps",
                steps(
                    knownClass.shape.outline,
                    plan.choices(),
                    actual == null ? null : actual.stats()));
    if (actual != null) {
      Work work = actual.stats().work();
      report.put(
          "actual",
          object(
              "rows",
              actual.stats().resultRows(),
              "millis",
              rounded(actual.nanos() / 1e6),
              "workMicros",
              rounded(work.micros()),
              "requests",
              work.requests(),
              "rounds",
              work.rounds(),
              "indexLookups",
              work.probes(),
              "indexEntries",
              work.entries(),
              "stores",
              storeNames(selection.catalog(), actual.stats().stores())));
    }
    return report;
  }

  static void addTimes(Map<String, Object> explanation, StepClock clock) {
    for (Map<String, Object> step : stepsOf(explanation)) {
      Long nanos = clock.nanos((Integer) requireNonNull(step.get("item")));
      if (nanos != null) {
        step.put("actualMillis", rounded(nanos / 1e6));
      }
    }
  }

  /** Names the shortcuts that an analysis took in the gateway, if it took any. */
  static void addShortcuts(Map<String, Object> explanation, Set<Shortcut> shortcuts) {
    if (!shortcuts.isEmpty()) {
      explanation.put("shortcuts", names(shortcuts));
    }
  }

  /** Names, at each step, the shortcuts that it is set to take. */
  static void addPlanned(Map<String, Object> explanation, PlannedShortcuts planned) {
    for (Map<String, Object> step : stepsOf(explanation)) {
      Set<Shortcut> own = planned.of((Integer) requireNonNull(step.get("item")));
      if (!own.isEmpty()) {
        step.put("plannedShortcuts", names(own));
      }
    }
  }

  private static List<String> names(Set<Shortcut> shortcuts) {
    return shortcuts.stream().map(each -> name(each).replace('_', ' ')).toList();
  }

  @SuppressWarnings("unchecked") // They are what steps() made.
  private static List<Map<String, Object>> stepsOf(Map<String, Object> explanation) {
    return (List<Map<String, Object>>) requireNonNull(explanation.get("steps"));
  }

  /** Classes and estimates are for users who may read every store. */
  static void hideEstimates(Map<String, Object> explanation) {
    explanation.keySet().removeAll(Set.of("class", "predictedWorkMicros"));
    for (Object step : (List<?>) requireNonNull(explanation.get("steps"))) {
      ((Map<?, ?>) step)
          .keySet()
          .removeAll(Set.of("estimatedRows", "catalogFanOut", "estimatedFanOut"));
    }
  }

  static List<Map<String, Object>> shapes(Collection<KnownShape> shapes, Decisions decisions) {
    // The counts go on growing, so each is read once.
    return shapes.stream()
        .map(shape -> Map.entry(shape, shape.traffic.queries() + shape.cached.sum()))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_LISTED_SHAPES)
        .map(ranked -> summary(ranked.getKey(), decisions))
        .toList();
  }

  static Map<String, Object> shape(KnownShape shape, Decisions decisions, long nowNanos) {
    Map<String, Object> report = summary(shape, decisions);
    List<Long> pinned = decisions.pinnedClasses(shape.id);
    report.put(
        "classes",
        planned(shape)
            .map(knownClass -> shapeClass(knownClass, pinned.contains(knownClass.key), nowNanos))
            .toList());
    report.put(
        "changes",
        Stream.concat(
                decisions.all(shape.id).stream(),
                planned(shape).flatMap(knownClass -> knownClass.classState.ownChanges.stream()))
            .sorted(Comparator.comparingLong(Decision::timeMillis))
            .map(Reports::change)
            .toList());
    report.put("latency", shape.traffic.periods().stream().map(Reports::period).toList());
    return report;
  }

  private static Stream<KnownClass> planned(KnownShape shape) {
    return shape.knownClasses.values().stream()
        .filter(knownClass -> knownClass.selection.get() != null)
        .sorted(Comparator.comparingLong(knownClass -> knownClass.key));
  }

  private static Map<String, Object> summary(KnownShape shape, Decisions decisions) {
    ShapeTraffic traffic = shape.traffic;
    List<ShapeTraffic.Period> periods = traffic.periods();
    return object(
        "id", shape.id,
        "patterns",
            IntStream.range(0, shape.outline.items()).mapToObj(shape.outline::describe).toList(),
        "queries", traffic.queries(),
        "cached", shape.cached.sum(),
        "meanWorkMicros", rounded(traffic.micros() / Math.max(1, traffic.queries())),
        "latencyMillis", periods.isEmpty() ? 0 : millis(periods.getLast().logLatency()),
        "source",
            planned(shape).anyMatch(knownClass -> knownClass.selected().isLearned())
                ? "learned"
                : "baseline",
        "pinned", planned(shape).anyMatch(knownClass -> knownClass.selected().pinned()),
        "planChanges", decisions.all(shape.id).size());
  }

  private static Map<String, Object> shapeClass(
      KnownClass knownClass, boolean ownPin, long nowNanos) {
    Selection selection = knownClass.selected();
    ClassState classState = knownClass.classState;
    return object(
        "class", KnownClass.describe(knownClass.key),
        "meaning", knownClass.meaning(),
        "queries", classState.queries,
        "pinned", selection.pinned(),
        "ownPin", ownPin,
        "plan", selection.plan().id(),
        "source", name(selection.source()),
        "why", selection.reason(),
        "baselinePlan", selection.baseline().id(),
        "leaseSeconds",
            selection.isLearned()
                ? TimeUnit.NANOSECONDS.toSeconds(classState.lease.remainingNanos(nowNanos))
                : 0,
        "predictedWorkMicros", forecast(selection.forecast()),
        "steps", steps(knownClass.shape.outline, selection.plan().choices(), null),
        "plans",
            classState.history.plans().entrySet().stream()
                .map(plan -> evidence(knownClass, plan.getKey(), plan.getValue()))
                .toList());
  }

  private static Map<String, Object> evidence(KnownClass knownClass, String plan, Runs runs) {
    return object(
        "plan", plan,
        "runs", runs.count(),
        "unfinished", runs.failed(),
        "meanWorkMicros", rounded(runs.meanWork()),
        "latencyMillis", millis(runs.logLatency()),
        "stores", storeNames(knownClass.selected().catalog(), runs.stores()),
        "verdict",
            knownClass.classState.verdicts.getOrDefault(Long.parseUnsignedLong(plan, 16), ""));
  }

  private static Map<String, Object> change(Decision decision) {
    return object(
        "time", Instant.ofEpochMilli(decision.timeMillis()).toString(),
        "class",
            decision.shapeClass() == Decisions.WHOLE_SHAPE
                ? "all"
                : KnownClass.describe(Decisions.subjectOf(decision)),
        "number", decision.number(),
        "plan", planOf(decision),
        "reason", decision.reason());
  }

  /** When a pin ends, each class goes back to its own plan, which need not be the baseline. */
  private static String planOf(Decision decision) {
    if (!decision.isBaseline()) {
      return decision.plan();
    }
    return Decisions.isPin(decision.shapeClass()) ? "unpinned" : Decisions.BASELINE;
  }

  private static Map<String, Object> period(ShapeTraffic.Period period) {
    return object(
        "time",
        Instant.ofEpochMilli(period.startMillis()).toString(),
        "queries",
        period.queries(),
        "learned",
        period.learned(),
        "latencyMillis",
        millis(period.logLatency()),
        "baselineMillis",
        millis(period.baselineLogLatency()),
        "learnedMillis",
        millis(period.learnedLogLatency()));
  }

  static List<Map<String, Object>> steps(
      QueryBlocks outline, Choices choices, @Nullable RunStats actual) {
    List<Map<String, Object>> steps = new ArrayList<>();
    for (int block = 0; block < choices.blocks().size(); block++) {
      // A block that was answered from an index's counts, or never reached, had no rows to count.
      boolean counted =
          actual != null
              && choices.blocks().get(block).stream()
                  .map(move -> move.step().item())
                  .anyMatch(item -> actual.rowsIn()[item] != 0 || actual.rowsOut()[item] != 0);
      for (Choices.Move move : choices.blocks().get(block)) {
        int item = move.step().item();
        Map<String, Object> step =
            object(
                "block",
                block,
                "item",
                item,
                "inner",
                outline.blocksOf(item),
                "step",
                outline.describe(item),
                "method",
                name(move.method()),
                "estimatedRows",
                rounded(move.rows() * move.fanOut()),
                "catalogFanOut",
                rounded(move.catalogFanOut()),
                "estimatedFanOut",
                rounded(move.fanOut()));
        if (outline.mayMerge(block)) {
          step.put("mergesRows", choices.merges(block));
        }
        if (actual != null && counted) {
          step.put("actualRowsIn", actual.rowsIn()[item]);
          step.put("actualRows", actual.rowsOut()[item]);
        }
        steps.add(step);
      }
    }
    return steps;
  }

  private static Map<String, Object> forecast(Forecast forecast) {
    return object(
        "mean", rounded(forecast.mean()),
        "low", rounded(forecast.low()),
        "high", rounded(forecast.high()),
        "runs", forecast.runs());
  }

  private static List<String> storeNames(Catalog catalog, long stores) {
    return catalog.layout().stores().stream()
        .filter(store -> (stores >>> store.id() & 1) != 0)
        .map(Store::name)
        .toList();
  }

  /** The geometric mean. */
  private static double millis(Moments logNanos) {
    return logNanos.weight() == 0 ? 0 : rounded(Math.exp(logNanos.mean()) / 1e6);
  }

  private static double rounded(double value) {
    return Double.isFinite(value)
        ? new BigDecimal(value).round(new MathContext(3)).doubleValue()
        : Double.MAX_VALUE;
  }

  private static String name(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
