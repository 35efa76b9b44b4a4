package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.learning.history.ClassHistory;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.wire.Fiber;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An offline search for the best plans, to judge the ones in use. It changes no plan.
 *
 * <p>Classes are searched in order of the work that they take, until time is up. Each plan runs the
 * class's recent queries, and is cut off once it has done more work than the best so far. Work says
 * only roughly how long a plan takes, so the best, the one in use and the baseline are then timed.
 */
final class BestPlanSearch {
  private static final int MAX_SECONDS = 600;
  private static final long MAX_CLASS_MILLIS = 60_000;
  private static final int WORKERS = 4;
  private static final int ATTEMPTS = 90;
  private static final double BASELINE_CUT_OFF = 200;
  private static final int TIMINGS = 3;

  /** A class as it stood when the search was asked for. */
  private record Subject(KnownClass knownClass, Selection selection, long queries) {
    double micros() {
      return queries * selection.forecast().mean();
    }
  }

  /** Mean times of a run, in milliseconds. The best is the least of three plans'. */
  private record Times(double chosen, double baseline, double best) {}

  /** Mean work of a run, in microseconds. */
  private record Finding(
      Subject subject,
      double chosen,
      double baseline,
      double best,
      Times times,
      int plans,
      Choices inUse,
      Choices winner) {}

  private final TrialRunner laboratory;
  private final Selector selector;
  private final ArrayDeque<Subject> remaining;
  private final List<Finding> findings = new ArrayList<>();
  private final long allQueries;
  private final double allMicros;
  private final long endNanos;

  BestPlanSearch(
      TrialRunner laboratory, Selector selector, Collection<KnownShape> shapes, int seconds) {
    if (seconds < 1 || seconds > MAX_SECONDS) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "seconds must be from 1 to " + MAX_SECONDS);
    }
    this.laboratory = laboratory;
    this.selector = selector;
    endNanos = Time.nanos() + TimeUnit.SECONDS.toNanos(seconds);
    remaining =
        shapes.stream()
            .flatMap(shape -> shape.knownClasses.values().stream())
            .filter(knownClass -> !knownClass.classState.panel.isEmpty())
            .map(
                knownClass ->
                    new Subject(knownClass, knownClass.selected(), knownClass.classState.queries))
            .sorted(Comparator.comparingDouble(Subject::micros).reversed())
            .collect(Collectors.toCollection(ArrayDeque::new));
    allQueries = remaining.stream().mapToLong(Subject::queries).sum();
    allMicros = remaining.stream().mapToDouble(Subject::micros).sum();
  }

  CompletableFuture<Map<String, Object>> start() {
    return CompletableFuture.allOf(
            IntStream.range(0, WORKERS).mapToObj(_ -> work()).toArray(CompletableFuture[]::new))
        .thenApply(_ -> report());
  }

  private CompletableFuture<Boolean> work() {
    Subject subject = remaining.poll();
    if (subject == null || Time.nanos() - endNanos > 0) {
      return CompletableFuture.completedFuture(true);
    }
    KnownClass knownClass = subject.knownClass();
    List<QuerySample.Recent> panel = knownClass.classState.panel.shuffled();
    List<Choices> proven = Candidates.proven(knownClass, knownClass.selected()).toList();
    return laboratory
        .measure(
            knownClass,
            Deadline.afterMillis(MAX_CLASS_MILLIS),
            trial -> search(trial, subject, proven, panel))
        .thenCompose(
            outcome -> {
              Optional.ofNullable(outcome.result()).ifPresent(findings::add);
              return work();
            });
  }

  private Finding search(
      Trial trial, Subject subject, List<Choices> proven, List<QuerySample.Recent> panel) {
    KnownClass knownClass = subject.knownClass();
    Selection selection = subject.selection();
    double chosen = total(trial, selection.plan(), panel, Double.POSITIVE_INFINITY);
    double baseline =
        selection.isLearned()
            ? total(trial, selection.baseline(), panel, BASELINE_CUT_OFF * chosen)
            : chosen;
    double best = Math.min(chosen, baseline);
    Set<Long> tried =
        new HashSet<>(
            List.of(selection.plan().choices().id(), selection.baseline().choices().id()));
    ClassHistory history = new ClassHistory();
    int absorbed = 0;
    Choices winner = (baseline < chosen ? selection.baseline() : selection.plan()).choices();
    for (int attempt = 0; attempt < ATTEMPTS + proven.size(); attempt++) {
      trial.samples().listIterator(absorbed).forEachRemaining(history::add);
      absorbed = trial.samples().size();
      CardinalityModel model =
          selector.beliefs(knownClass).given(List.copyOf(history.steps().values()));
      int turn = attempt - proven.size();
      Choices plan =
          turn < 0
              ? proven.get(attempt)
              : selector.plan(
                  knownClass, () -> propose(knownClass, selection.catalog(), model, turn));
      if (tried.add(plan.id())) {
        Choices costed = knownClass.cost(selection.catalog(), model.likeliest(), plan);
        double micros = total(trial, selector.prepare(knownClass, costed), panel, best);
        winner = micros < best ? plan : winner;
        best = Math.min(best, micros);
      }
      Fiber.pass();
    }
    int runs = panel.size();
    Estimates learned =
        selector.beliefs(knownClass).given(List.copyOf(history.steps().values())).likeliest();
    return new Finding(
        subject,
        chosen / runs,
        baseline / runs,
        best / runs,
        time(trial, selection, selector.prepare(knownClass, winner), panel, chosen),
        tried.size(),
        knownClass.cost(selection.catalog(), learned, selection.plan().choices()),
        knownClass.cost(selection.catalog(), learned, winner));
  }

  /** The plans take turns on each query, and the least of a few times counts. */
  private static Times time(
      Trial trial,
      Selection selection,
      PreparedPlan winner,
      List<QuerySample.Recent> panel,
      double chosenMicros) {
    Map<String, PreparedPlan> plans = new LinkedHashMap<>();
    Stream.of(selection.plan(), selection.baseline(), winner)
        .forEach(plan -> plans.putIfAbsent(plan.id(), plan));
    Map<String, Double> millis = new HashMap<>();
    for (QuerySample.Recent recent : panel) {
      Map<String, Long> least = new HashMap<>();
      for (int turn = 0; turn < (plans.size() == 1 ? 1 : TIMINGS); turn++) {
        for (PreparedPlan plan : plans.values()) {
          long nanos = trial.run(plan, recent, BASELINE_CUT_OFF * chosenMicros).nanos();
          least.merge(plan.id(), nanos, Math::min);
        }
      }
      least.forEach((plan, nanos) -> millis.merge(plan, nanos / 1e6 / panel.size(), Double::sum));
    }
    return new Times(
        requireNonNull(millis.get(selection.plan().id())),
        requireNonNull(millis.get(selection.baseline().id())),
        Collections.min(millis.values()));
  }

  /** In turn: the model's best, a plan for a far-fetched world, and a plan that owes it nothing. */
  private static Choices propose(
      KnownClass knownClass, Catalog catalog, CardinalityModel model, int turn) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return switch (turn % 5) {
      case 0 -> knownClass.choose(catalog, model.likeliest());
      case 1 -> Optimizer.random(knownClass.shape.outline, catalog, random);
      default -> knownClass.choose(catalog, model.draw(random.nextLong(), turn % 5 - 1));
    };
  }

  /** The work for all of the panel, or at least the limit. */
  private static double total(
      Trial trial, PreparedPlan plan, List<QuerySample.Recent> panel, double limit) {
    double micros = 0;
    for (QuerySample.Recent recent : panel) {
      Trial.Run run = trial.run(plan, recent, limit - micros);
      micros += run.micros();
      if (!run.stats().finished() || micros >= limit) {
        return limit;
      }
    }
    return micros;
  }

  private Map<String, Object> report() {
    double chosen = weighted(Finding::chosen);
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("regret", chosen / weighted(Finding::best));
    report.put("baselineRegret", weighted(Finding::baseline) / weighted(Finding::best));
    report.put(
        "meanMillis",
        Reports.object(
            "chosen", meanMillis(Times::chosen),
            "baseline", meanMillis(Times::baseline),
            "best", meanMillis(Times::best)));
    report.put("classesSearched", findings.size());
    report.put("shareOfQueries", weighted(_ -> 1) / Math.max(1, allQueries));
    report.put(
        "shareOfWork",
        findings.stream().mapToDouble(found -> found.subject().micros()).sum()
            / Math.max(1, allMicros));
    report.put(
        "worst",
        findings.stream()
            .sorted(
                Comparator.comparingDouble(
                    found -> (found.best() - found.chosen()) * found.subject().queries()))
            .limit(20)
            .map(
                found ->
                    Reports.object(
                        "shape",
                        found.subject().knownClass().shape.id,
                        "class",
                        KnownClass.describe(found.subject().knownClass().key),
                        "queries",
                        found.subject().queries(),
                        "chosenMicros",
                        Math.round(found.chosen()),
                        "baselineMicros",
                        Math.round(found.baseline()),
                        "bestMicros",
                        Math.round(found.best()),
                        "plansTried",
                        found.plans(),
                        "chosenPredictedMicros",
                        Math.round(found.inUse().costMicros()),
                        "bestPredictedMicros",
                        Math.round(found.winner().costMicros()),
                        "chosenSteps",
                        Reports.steps(
                            found.subject().knownClass().shape.outline, found.inUse(), null),
                        "bestSteps",
                        Reports.steps(
                            found.subject().knownClass().shape.outline, found.winner(), null)))
            .toList());
    return report;
  }

  private double meanMillis(ToDoubleFunction<Times> time) {
    return weighted(found -> time.applyAsDouble(found.times())) / weighted(_ -> 1);
  }

  private double weighted(ToDoubleFunction<Finding> value) {
    double sum =
        findings.stream()
            .mapToDouble(found -> value.applyAsDouble(found) * found.subject().queries())
            .sum();
    return Math.max(Double.MIN_NORMAL, sum);
  }
}
