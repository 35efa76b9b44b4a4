package dev.hindsight.learning;

import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.Runs;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.run.PreparedPlan;
import java.util.List;

/** Adds up runs of one plan. */
final class RunTotals {
  private final KnownClass knownClass;
  private final Selection selection;
  private final PreparedPlan plan;
  private final long[] rowsIn;
  private final long[] rowsOut;
  private Query query;
  private long version;
  private double queryMicros;
  private boolean detoured;
  private long count;
  private long covered;
  private long stores;
  private double micros;
  private double logWork;
  private double logWorkSquares;
  private double logLatency;
  private double logLatencySquares;

  RunTotals(KnownClass knownClass, Selection selection, PreparedPlan plan, Query query) {
    this.knownClass = knownClass;
    this.selection = selection;
    this.plan = plan;
    this.query = query;
    rowsIn = new long[knownClass.shape.outline.items()];
    rowsOut = new long[rowsIn.length];
  }

  /** The sample of a single run, which may have been cut off. */
  static Sample whole(
      Sample.Kind kind,
      KnownClass knownClass,
      PreparedPlan plan,
      Query query,
      RunStats run,
      long nanos) {
    return sample(
        kind,
        knownClass,
        plan,
        query.catalog().version(),
        runs(run, nanos),
        CardinalityModel.observed(plan, run));
  }

  static Runs runs(RunStats run, long nanos) {
    double work = run.work().micros();
    return run.finished()
        ? new Runs(
            1, 0, run.stores(), work, Moments.of(log(work), 1), Moments.of(log((double) nanos), 1))
        : new Runs(1, 1, run.stores(), work, Moments.NONE, Moments.NONE);
  }

  /** The sample of a run that ended in an error. */
  static Sample failure(KnownClass knownClass, PreparedPlan plan, Query query) {
    Runs runs = new Runs(1, 1, 0, 0, Moments.NONE, Moments.NONE);
    return sample(
        Sample.Kind.FAILURE, knownClass, plan, query.catalog().version(), runs, List.of());
  }

  void add(Query ran, RunStats run, long nanos) {
    query = QuerySample.bare(ran, selection);
    version = ran.catalog().version();
    queryMicros = run.work().micros();
    detoured = run.detoured();
    count++;
    covered += selection.forecast().covers(queryMicros) ? 1 : 0;
    stores |= run.stores();
    micros += queryMicros;
    double work = log(queryMicros);
    logWork += work;
    logWorkSquares += work * work;
    double latency = log((double) nanos);
    logLatency += latency;
    logLatencySquares += latency * latency;
    for (int item = 0; item < rowsIn.length; item++) {
      rowsIn[item] += run.rowsIn()[item];
      rowsOut[item] += run.rowsOut()[item];
    }
  }

  Observation observation() {
    Runs runs =
        new Runs(
            count,
            0,
            stores,
            micros,
            new Moments(count, logWork, logWorkSquares),
            new Moments(count, logLatency, logLatencySquares));
    List<FanOut> steps = CardinalityModel.observed(plan, rowsIn, rowsOut, count);
    Sample sample = sample(Sample.Kind.FOLDED, knownClass, plan, version, runs, steps);
    return new Observation(
        knownClass,
        selection,
        sample,
        query,
        queryMicros,
        detoured,
        covered,
        null,
        Observation.End.ANSWERED);
  }

  private static Sample sample(
      Sample.Kind kind,
      KnownClass knownClass,
      PreparedPlan plan,
      long version,
      Runs runs,
      List<FanOut> steps) {
    return new Sample(kind, knownClass.shape.id, knownClass.key, plan.id(), version, runs, steps);
  }

  private static double log(double value) {
    return Math.log(Math.max(1, value));
  }
}
