package dev.hindsight.learning;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs trials on the event loops, and brings what they show back to the learning thread. */
final class TrialRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TrialRunner.class);

  /** How a trial ended: with a result, or with none if a run failed. */
  record Outcome<T>(@Nullable T result, double spentMicros) {}

  private final QueryEngine engine;
  private final Selector selector;
  private final EventExecutorGroup loops;
  private final Supplier<CompletableFuture<Catalog>> snapshots;
  private final Executor thread;
  private final LogClient log;
  private long runs;
  private double spentMicros;

  TrialRunner(
      QueryEngine engine,
      Selector selector,
      EventExecutorGroup loops,
      Supplier<CompletableFuture<Catalog>> snapshots,
      Executor thread,
      LogClient log) {
    this.engine = engine;
    this.selector = selector;
    this.loops = loops;
    this.snapshots = snapshots;
    this.thread = thread;
    this.log = log;
  }

  /** Runs one trial. The future completes, never exceptionally, on the learning thread. */
  <T> CompletableFuture<Outcome<T>> run(
      KnownClass knownClass, List<QuerySample.Recent> queries, Function<Trial, T> experiment) {
    double budget = Trial.budgetFor(queries);
    return start(
        knownClass,
        budget,
        Trial.deadlineFor(budget),
        experiment,
        trial -> absorb(knownClass, trial));
  }

  CompletableFuture<Outcome<PlanComparison>> duel(
      KnownClass knownClass, PlanComparison duel, List<Trial.Bout> bouts) {
    return run(
        knownClass,
        bouts.stream().map(Trial.Bout::recent).toList(),
        trial -> trial.duel(duel, bouts));
  }

  /** Runs a trial that has no budget but a deadline. Nothing is learned from it. */
  <T> CompletableFuture<Outcome<T>> measure(
      KnownClass knownClass, Deadline deadline, Function<Trial, T> experiment) {
    return start(knownClass, Double.POSITIVE_INFINITY, deadline, experiment, Trial::spentMicros);
  }

  long runs() {
    return runs;
  }

  double spentMicros() {
    return spentMicros;
  }

  private <T> CompletableFuture<Outcome<T>> start(
      KnownClass knownClass,
      double budgetMicros,
      Deadline deadline,
      Function<Trial, T> experiment,
      Function<Trial, Double> settle) {
    AtomicReference<@Nullable Trial> begun = new AtomicReference<>();
    return Fiber.start(
            loops.next(),
            () -> {
              Trial trial =
                  new Trial(
                      engine,
                      selector,
                      knownClass,
                      Fiber.await(snapshots.get()),
                      budgetMicros,
                      deadline);
              begun.set(trial);
              return experiment.apply(trial);
            })
        .handleAsync(
            (result, failure) -> {
              if (failure != null && HindsightException.of(failure).code() == ErrorCode.INTERNAL) {
                LOG.warn("A trial of shape {} failed", knownClass.shape.id, failure);
              }
              Trial trial = begun.get();
              return new Outcome<>(result, trial == null ? 0 : settle.apply(trial));
            },
            thread);
  }

  private double absorb(KnownClass knownClass, Trial trial) {
    ClassState classState = knownClass.classState;
    for (Sample sample : trial.samples()) {
      knownClass
          .shape
          .knownClasses
          .getOrDefault(sample.shapeClass(), knownClass)
          .classState
          .history
          .add(sample);
      log.append(sample);
    }
    classState.measured = trial.measured();
    knownClass.fanOuts = Map.copyOf(classState.history.steps());
    runs += trial.samples().size();
    spentMicros += trial.spentMicros();
    return trial.spentMicros();
  }
}
