package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.plan.Work;
import dev.hindsight.query.run.Budget;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import java.util.ArrayList;
import java.util.List;

/**
 * Shadow runs of a shape's recent queries on one snapshot. It runs in a fiber, and no user waits.
 * However heavy the queries are, it stops at its budget of work and at its deadline.
 */
final class Trial {
  static final double BUDGET_MICROS = 1_000_000;

  private static final long DEADLINE_MILLIS = 10_000;

  /** A trial of heavy queries may take as much work as so many runs of the heaviest. */
  private static final double BUDGET_RUNS = 4;

  private static final double MOST_BUDGET_MICROS = 60_000_000;

  /** However heavy they are, there must be room for the one run that renews a lease. */
  private static final double LEAST_BUDGET_RUNS = 1.5;

  /**
   * A heavy plan is adopted only if it saves more than this, so its baseline seldom gets as far.
   */
  private static final double HEAVY_ROUT_FACTOR = 1.25;

  private static final double ROUT_FACTOR = 2;
  private static final double LEAST_CUT_OFF_MICROS = 200;

  record Run(RunStats stats, long nanos) {
    double micros() {
      return stats.work().micros();
    }

    /** Whether it was cut off, with more work and time than a user's query had needed. */
    boolean isBeatenBy(QuerySample.Recent served) {
      return !stats.finished() && micros() > served.micros() && nanos >= served.nanos();
    }
  }

  /** One query of a duel, and the class whose plans it sets against each other. */
  record Bout(
      KnownClass knownClass, Selection selection, PreparedPlan learned, QuerySample.Recent recent) {
    /** Whether a heavy run of the learned plan is on record, which can stand for its side. */
    boolean isTimedByUser() {
      return recent.micros() >= Forecast.HEAVY_MICROS
          && recent.nanos() > 0
          && recent.plan().equals(learned.id());
    }

    static List<Bout> all(
        KnownClass knownClass,
        Selection selection,
        PreparedPlan learned,
        List<QuerySample.Recent> queries) {
      return queries.stream()
          .map(recent -> new Bout(knownClass, selection, learned, recent))
          .toList();
    }
  }

  private final QueryEngine engine;
  private final Selector selector;
  private final KnownClass knownClass;
  private final Catalog snapshot;
  private final List<Sample> samples = new ArrayList<>();
  private final List<QuerySample.Recent> measured = new ArrayList<>();
  private final double budgetMicros;
  private final Deadline deadline;
  private double spentMicros;

  Trial(
      QueryEngine engine,
      Selector selector,
      KnownClass knownClass,
      Catalog snapshot,
      double budgetMicros,
      Deadline deadline) {
    this.budgetMicros = budgetMicros;
    this.deadline = deadline;
    this.engine = engine;
    this.selector = selector;
    this.knownClass = knownClass;
    this.snapshot = snapshot;
  }

  /** The work that a trial on some queries may take. */
  static double budgetFor(List<QuerySample.Recent> queries) {
    double heaviest = queries.stream().mapToDouble(QuerySample.Recent::micros).max().orElse(0);
    double most = Math.max(MOST_BUDGET_MICROS, LEAST_BUDGET_RUNS * heaviest);
    return Math.clamp(BUDGET_RUNS * heaviest, BUDGET_MICROS, most);
  }

  /** Trials yield to users, so their work may take several times as long. */
  static Deadline deadlineFor(double budgetMicros) {
    return Deadline.afterMillis(Math.max(DEADLINE_MILLIS, (long) (3 * budgetMicros / 1000)));
  }

  /**
   * Runs the challenger until it has won or lost. Work does not depend on the moment, so the
   * incumbent runs only where a user's query has not already shown what it needs. A run whose work
   * a stall added to ends the contest with the pairs that it has.
   */
  PairedComparison challenge(
      PreparedPlan challenger, Selection selection, List<QuerySample.Recent> panel) {
    PreparedPlan incumbent = selection.plan();
    PairedComparison comparison =
        new PairedComparison(
            panel.stream().mapToDouble(QuerySample.Recent::micros).average().orElse(0),
            panel.size(),
            ShapeClass.isOnCopy(knownClass.shapeClass()));
    for (QuerySample.Recent recent : panel) {
      double needed = recent.micros();
      if (!recent.plan().equals(incumbent.id())) {
        Run theirs = run(incumbent, recent, Math.max(needed, selection.forecast().budget()));
        if (theirs.stats().detoured()) {
          break;
        }
        needed = theirs.micros();
      }
      Run run = run(challenger, recent, comparison.cutOff(needed));
      if (run.stats().detoured() || (!run.stats().finished() && isSpent())) {
        break; // It has not lost.
      }
      comparison.add(
          run.stats().finished()
              ? run.micros()
              : 2 * Math.max(run.micros(), comparison.cutOff(needed)),
          needed);
      if (!run.stats().finished() || comparison.isWon() || comparison.isHopeless()) {
        break;
      }
    }
    return comparison;
  }

  /** Times what users get against the baselines, on these queries in turn. */
  PlanComparison duel(PlanComparison duel, List<Bout> bouts) {
    long lastNanos = 0;
    for (int turn = 0;
        turn < duel.maxTurns() && duel.verdict() == PlanComparison.Verdict.UNDECIDED;
        turn++) {
      Bout bout = bouts.get(turn % bouts.size());
      QuerySample.Recent recent = bout.recent();
      if (spentMicros + recent.micros() > budgetMicros) {
        duel.endEarly();
        break;
      }
      PreparedPlan baseline = bout.selection().baseline();
      double limit = Math.max(ROUT_FACTOR * recent.micros(), bout.selection().forecast().budget());
      // Who goes first alternates, because the second finds the caches warm.
      Run early = null;
      if (turn == 0 && bout.isTimedByUser()) {
        early = chase(bout.knownClass(), baseline, recent);
        if (early.isBeatenBy(recent) && !early.stats().detoured()) {
          duel.addRout(!early.stats().disturbed());
          continue;
        }
      } else if (turn % 2 == 1) {
        early = run(bout.knownClass(), baseline, recent, rout(recent.micros()), lastNanos);
      }
      Run ours = serve(bout, limit);
      lastNanos = ours.nanos();
      double cutOff = ours.stats().finished() ? rout(ours.micros()) : limit;
      boolean enough =
          early != null
              && (early.stats().finished()
                  || (early.micros() >= cutOff && time(early, ours) >= time(ours, early)));
      Run theirs =
          enough
              ? requireNonNull(early)
              : run(bout.knownClass(), baseline, recent, cutOff, ours.nanos());
      if (ours.stats().finished() || !isSpent()) {
        score(duel, ours, theirs);
      }
    }
    return duel;
  }

  Run run(PreparedPlan plan, QuerySample.Recent recent, double cutOffMicros) {
    return run(knownClass, plan, recent, cutOffMicros, 0);
  }

  /** Runs a plan until it has clearly needed more than a user's query did on another. */
  Run chase(KnownClass owner, PreparedPlan plan, QuerySample.Recent served) {
    return run(owner, plan, served, HEAVY_ROUT_FACTOR * served.micros(), served.nanos());
  }

  /** Runs a query as a user's would run, with its restarts, for so much work in all. */
  private Run serve(Bout bout, double cutOffMicros) {
    long start = Time.nanos();
    Selection selection = bout.selection();
    Replanner replanner =
        new Replanner(
            selector,
            bout.knownClass(),
            selection.running(bout.learned(), selection.forecast(), ""),
            bout.recent().query().replay(snapshot, deadline),
            bout.knownClass().shape.restarts::hasToken);
    Work spent = Work.NONE;
    while (true) {
      double most = Math.min(cutOffMicros - spent.micros(), budgetMicros - spentMicros);
      Budget budget =
          new Budget(
              Math.min(replanner.budget(), most),
              budgetMicros - spentMicros,
              soFar -> soFar.work().micros() > most ? 0 : Math.min(replanner.overrun(soFar), most));
      RunStats stats = run(bout.knownClass(), replanner.plan(), bout.recent(), budget).stats();
      spent = spent.plus(stats.work());
      if (stats.finished() || !replanner.restart()) {
        return new Run(stats.withWork(spent), Time.nanos() - start);
      }
    }
  }

  /** It is cut off once it has passed both the work and the time. */
  private Run run(
      KnownClass owner,
      PreparedPlan plan,
      QuerySample.Recent recent,
      double cutOffMicros,
      long leastNanos) {
    double leftMicros = budgetMicros - spentMicros;
    long start = Time.nanos();
    return run(
        owner,
        plan,
        recent,
        new Budget(
            Math.min(cutOffMicros, leftMicros),
            leftMicros,
            soFar ->
                Time.nanos() - start < leastNanos && soFar.work().micros() < leftMicros
                    ? soFar.work().micros() + LEAST_CUT_OFF_MICROS
                    : 0));
  }

  private Run run(KnownClass owner, PreparedPlan plan, QuerySample.Recent recent, Budget budget) {
    Query query = inPlace(owner, recent.query().replay(snapshot, deadline));
    owner.replaying = query;
    long start = Time.nanos();
    RunStats stats = engine.run(query, plan, budget, ResultSink.DISCARD);
    Run run = new Run(stats, Time.nanos() - start);
    spentMicros += run.micros();
    samples.add(RunTotals.whole(Sample.Kind.TRIAL, owner, plan, query, stats, run.nanos()));
    if (stats.finished() && !stats.detoured()) {
      measured.add(new QuerySample.Recent(recent.query(), plan.id(), run.micros(), run.nanos()));
    }
    return run;
  }

  /**
   * The copy may have come or gone since the query ran. What a trial shows is told to all gateways,
   * so it must run where its class does.
   */
  private static Query inPlace(KnownClass owner, Query query) {
    boolean local = query.isLocal(owner.shape.outline);
    if (local == ShapeClass.isOnCopy(owner.shapeClass())) {
      return query;
    }
    if (!local) {
      throw new HindsightException(ErrorCode.NOT_READY, "the copy no longer covers the shape");
    }
    return query.on(ServingCopy.NONE);
  }

  List<Sample> samples() {
    return samples;
  }

  /** What each run that finished needed. */
  List<QuerySample.Recent> measured() {
    return measured;
  }

  double spentMicros() {
    return spentMicros;
  }

  private boolean isSpent() {
    return spentMicros >= budgetMicros;
  }

  private static void score(PlanComparison duel, Run ours, Run theirs) {
    boolean timed = isTimed(ours, theirs);
    if (theirs.stats().finished()) {
      duel.add(
          ours.stats().finished() ? time(ours, theirs) : Long.MAX_VALUE, time(theirs, ours), timed);
    } else if (ours.stats().finished() && time(theirs, ours) >= time(ours, theirs)) {
      duel.addRout(timed);
    }
  }

  /** If either run of a pair met a stalled replica, their work stands in for their latency. */
  private static long time(Run run, Run other) {
    return isTimed(run, other) ? run.nanos() : Math.round(run.micros() * 1000);
  }

  private static boolean isTimed(Run run, Run other) {
    return !run.stats().disturbed() && !other.stats().disturbed();
  }

  private static double rout(double micros) {
    return ROUT_FACTOR * micros + LEAST_CUT_OFF_MICROS;
  }
}
