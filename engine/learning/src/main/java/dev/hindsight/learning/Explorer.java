package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Time;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.wire.Fiber;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks for better plans, where most time is lost, within a budget.
 *
 * <p>Searches that find nothing are paid for from a purse that fills with a small share of the work
 * that users' queries do, and a larger share of the work that learning has saved them. Every second
 * miss doubles the work that a class must do before its next search, so a settled workload pays
 * next to nothing.
 *
 * <p>Heavy classes have a purse of their own. Their queries come seldom and one trial costs as much
 * as a run, so they also pay in a large share of the work that they are believed to lose. That
 * halves with each search of the shape that finds nothing. A workload of many shapes would take
 * long to learn that its plans are good, so all but the worst classes also pay less after every few
 * trials that are lost in a row, in any shape.
 */
final class Explorer {
  private static final double SHARE_OF_WORK = 0.02;
  private static final double SHARE_OF_SAVINGS = 0.02;
  private static final double MOST_SAVINGS_COUNTED = 3;
  private static final double FULL_PURSE_MICROS = 2_000_000;
  private static final double SHARE_OF_HEAVY_WORK = 0.15;
  private static final double SHARE_OF_HEAVY_WORK_ON_COPY = 0.02;
  private static final double SHARE_OF_LOST_WORK = 0.4;
  private static final double FULL_HEAVY_PURSE_MICROS = 30_000_000;
  private static final int CORES_PER_HEAVY_SEARCH = 4;

  /** The model may see no better plan where there is one. */
  private static final double LEAST_LOST_SHARE = 0.05;

  /**
   * A class that needs over a second is more likely than not to be one that the model misjudges.
   */
  private static final double LEAST_LOST_SHARE_OF_WORST = 0.6;

  /** A win pays in what its plan saves in this many runs, so searching is quick while it pays. */
  private static final int REWARD_RUNS = 10;

  private static final double MOST_REWARD_MICROS = 100_000;
  private static final double CLEAR_GAIN = 1.7;

  /** A narrow winner must be quicker on at least this many different queries. */
  private static final int LEAST_QUERIES_TO_ENTER = 7;

  private static final int MAX_RUNNING = 16;

  private static final int MAX_WAITING = 4_096;
  private static final int LEAST_QUERIES = 2;

  /** On a copy a join finds its own order, so only a class that has cost this much is searched. */
  private static final double LEAST_ON_COPY_MICROS = 50_000;

  private static final int FREE_MISSES = 3;

  /** After those, a class does at least this many times the work of a search before its next. */
  private static final int PATIENCE = 4;

  /**
   * What a plan costs drifts with the data and with the key filters held, so no verdict is final.
   */
  private static final int MISSES_TO_RETRY = 12;

  private static final int MAX_DOUBLINGS = 12;
  private static final long MAX_TURN_NANOS = 20_000_000;

  private record Result(PairedComparison comparison, boolean slow) {}

  private final TrialRunner laboratory;
  private final Selector selector;
  private final RegressionGuard guard;
  private final SearchOrder turns;
  private final SearchBudget light = new SearchBudget(FULL_PURSE_MICROS, MAX_RUNNING);
  private final SearchBudget heavy =
      new SearchBudget(
          FULL_HEAVY_PURSE_MICROS,
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_HEAVY_SEARCH));

  /** The classes whose search is due, each with the purse that is to pay for it. */
  private final Map<KnownClass, SearchBudget> waiting = new HashMap<>();

  Explorer(TrialRunner laboratory, Selector selector, RegressionGuard guard, SearchOrder turns) {
    this.turns = turns;
    this.laboratory = laboratory;
    this.selector = selector;
    this.guard = guard;
  }

  /** The CPU time that the calling thread has used. */
  static double threadMicros() {
    return Time.cpuNanos() / 1e3;
  }

  void onTraffic(KnownClass knownClass, double micros, long nowNanos) {
    double saved = knownClass.selected().isLearned() ? knownClass.classState.gain - 1 : 0;
    double share = SHARE_OF_WORK + SHARE_OF_SAVINGS * Math.min(saved, MOST_SAVINGS_COUNTED);
    light.deposit(
        share
            * (knownClass.classState.panel.isHeavy()
                ? Math.min(micros, Forecast.HEAVY_MICROS)
                : micros));

    turns.catchUp(knownClass);
    knownClass.classState.microsSinceSearch += micros;
    if (enlist(knownClass) && !knownClass.classState.onTrial) {
      knownClass.classState.silentSinceNanos =
          Math.max(knownClass.classState.silentSinceNanos - nowNanos, 0) + nowNanos;
    }
    if (waiting.get(knownClass) == heavy) {
      heavy.deposit(heavyShare(knownClass) * micros);
    }
  }

  /** Starts as many trials as there is room and budget for. */
  void advance() {
    if (!light.hasRoom() && !heavy.hasRoom()) {
      return;
    }
    long start = Time.nanos();
    waiting.keySet().forEach(turns::catchUp);
    waiting.keySet().removeIf(knownClass -> !isDue(knownClass));
    do {
      KnownClass knownClass =
          waiting.entrySet().stream()
              .filter(entry -> entry.getValue().hasRoom())
              .map(Map.Entry::getKey)
              .filter(candidate -> !candidate.classState.onTrial && turns.isMine(candidate, start))
              .max(Comparator.comparingDouble(it -> promise(it) * it.classState.lostShare))
              .orElse(null);
      if (knownClass == null) {
        return;
      }
      search(knownClass, requireNonNull(waiting.remove(knownClass)));
    } while (Time.nanos() - start < MAX_TURN_NANOS);
  }

  private static double promise(KnownClass knownClass) {
    return halved(knownClass.classState.microsSinceSearch, knownClass.classState.misses / 2);
  }

  private static double halved(double value, int times) {
    return Math.scalb(value, -Math.min(times, MAX_DOUBLINGS));
  }

  /** A heavy shape's queries may each fall into a class of their own. */
  private static boolean recurs(KnownClass knownClass) {
    return knownClass.classState.queries >= LEAST_QUERIES
        || (knownClass.shape.traffic.queries() > LEAST_QUERIES
            && knownClass.classState.panel.isHeavy());
  }

  private static boolean isDue(KnownClass knownClass) {
    ClassState classState = knownClass.classState;
    return recurs(knownClass)
        && !classState.panel.isEmpty()
        && (!ShapeClass.isOnCopy(knownClass.shapeClass())
            || classState.microsSinceSearch >= LEAST_ON_COPY_MICROS)
        && (classState.misses < FREE_MISSES
            || promise(knownClass) >= PATIENCE * classState.lastSearchMicros)
        && !knownClass.selected().pinned();
  }

  /** Returns whether the class has just begun to wait. */
  private boolean enlist(KnownClass knownClass) {
    if (waiting.size() >= MAX_WAITING) {
      waiting.clear(); // Those with traffic come back.
    }
    if (waiting.containsKey(knownClass) || !isDue(knownClass)) {
      return false;
    }
    boolean isHeavy = knownClass.classState.panel.isHeavy();
    knownClass.classState.lostShare = isHeavy ? lostShare(knownClass) : 1;
    waiting.put(knownClass, isHeavy ? heavy : light);
    return true;
  }

  /** What the model expects to save, trusted half as much for each miss in the class's shape. */
  private double lostShare(KnownClass knownClass) {
    double expected = Candidates.expectedSaving(knownClass, model(knownClass));
    double least = isAmongWorst(knownClass) ? LEAST_LOST_SHARE_OF_WORST : LEAST_LOST_SHARE;
    return halved(Math.max(least, expected), knownClass.shape.heavyMisses);
  }

  /** The share of a waiting heavy class's work that goes into the purse. */
  private double heavyShare(KnownClass knownClass) {
    double share = usualShare(knownClass) + SHARE_OF_LOST_WORK * knownClass.classState.lostShare;
    return afterLosses(share, heavy.lostInARow(), isAmongWorst(knownClass));
  }

  /** What is left of such a share once so many trials have been lost in a row. */
  static double afterLosses(double share, int lostInARow, boolean isAmongWorst) {
    return isAmongWorst
        ? share
        : Math.max(Math.min(share, SHARE_OF_WORK), halved(share, lostInARow / FREE_MISSES));
  }

  private static boolean isAmongWorst(KnownClass knownClass) {
    return knownClass.selected().forecast().mean() > Trial.BUDGET_MICROS;
  }

  private static double usualShare(KnownClass knownClass) {
    return ShapeClass.isOnCopy(knownClass.shapeClass())
        ? SHARE_OF_HEAVY_WORK_ON_COPY
        : halved(SHARE_OF_HEAVY_WORK, knownClass.shape.heavyMisses / FREE_MISSES);
  }

  private CardinalityModel model(KnownClass knownClass) {
    knownClass.fanOuts = Map.copyOf(knownClass.classState.history.steps());
    return selector.beliefs(knownClass);
  }

  private void search(KnownClass knownClass, SearchBudget purse) {
    Selection selection = knownClass.selected();
    double start = threadMicros();
    Choices candidate = Candidates.next(knownClass, selection, model(knownClass));
    double planningMicros = threadMicros() - start;
    if (candidate == null || selection.pinned() || knownClass.classState.panel.isEmpty()) {
      missed(knownClass, purse, planningMicros, true);
      return;
    }
    PreparedPlan challenger = selector.prepare(knownClass, candidate);
    List<QuerySample.Recent> panel = knownClass.classState.panel.shuffled();

    double stake =
        Math.min(
            Trial.budgetFor(panel),
            panel.stream().mapToDouble(QuerySample.Recent::micros).sum() / 2);
    purse.begin(stake);
    knownClass.classState.onTrial = true;
    turns.tell(knownClass);
    laboratory
        .run(
            knownClass,
            panel,
            trial -> {
              Fiber.becomeLong(); // Nothing is timed, so users may go first.
              return trial.challenge(challenger, selection, panel);
            })
        .thenCompose(outcome -> vet(knownClass, selection, challenger, outcome))
        .thenAccept(
            outcome -> {
              purse.end(stake);
              knownClass.classState.onTrial = false;
              judge(
                  knownClass,
                  purse,
                  selection,
                  challenger,
                  outcome.result(),
                  planningMicros + outcome.spentMicros());
              advance();
            });
  }

  /** A narrow winner may yet be slower than the baseline, so it is timed before anyone runs it. */
  private CompletableFuture<TrialRunner.Outcome<Result>> vet(
      KnownClass knownClass,
      Selection selection,
      PreparedPlan challenger,
      TrialRunner.Outcome<PairedComparison> tried) {
    PairedComparison comparison = tried.result();
    if (comparison == null
        || !comparison.isWon()
        || challenger.id().equals(selection.baseline().id())
        || isClearWin(knownClass, selection, comparison)) {
      return CompletableFuture.completedFuture(
          new TrialRunner.Outcome<>(
              comparison == null ? null : new Result(comparison, false), tried.spentMicros()));
    }
    if (knownClass.classState.panel.size() < LEAST_QUERIES_TO_ENTER) {
      return CompletableFuture.completedFuture(
          new TrialRunner.Outcome<>(null, tried.spentMicros()));
    }
    List<Trial.Bout> bouts =
        Trial.Bout.all(knownClass, selection, challenger, knownClass.classState.panel.shuffled());
    return laboratory
        .duel(knownClass, PlanComparison.forEntry(), bouts)
        .thenApply(
            timed -> {
              PlanComparison duel = timed.result();
              return new TrialRunner.Outcome<>(
                  duel == null || !duel.isBorneOut()
                      ? null
                      : new Result(comparison, duel.verdict() != PlanComparison.Verdict.HOLDS),
                  tried.spentMicros() + timed.spentMicros());
            });
  }

  /** Whether even a middling query needs so much less work that it will be quicker too. */
  private static boolean isClearWin(
      KnownClass knownClass, Selection tried, PairedComparison comparison) {
    return !knownClass.classState.revoked
        && gain(knownClass, tried, Math.max(comparison.ratio(), comparison.medianRatio()))
            >= (comparison.isHeavy() ? 1 / PairedComparison.MARGIN : CLEAR_GAIN);
  }

  /** The baseline's work over that of a challenger which needs this share of the incumbent's. */
  private static double gain(KnownClass knownClass, Selection tried, double ratio) {
    return (tried.isLearned() ? knownClass.classState.gain : 1) / Math.max(1e-6, ratio);
  }

  private void judge(
      KnownClass knownClass,
      SearchBudget purse,
      Selection tried,
      PreparedPlan challenger,
      @Nullable Result result,
      double micros) {
    Selection now = knownClass.selected();
    if (result == null || now.plan() != tried.plan() || now.pinned()) {
      missed(knownClass, purse, micros, false);
      return;
    }

    PairedComparison comparison = result.comparison();
    String evidence =
        String.format(
            Locale.ROOT,
            "%.2g of the work of plan %s in %d trials, %.3f ms against %.3f ms a query",
            comparison.ratio(),
            tried.plan().id(),
            comparison.pairs(),
            comparison.meanMicros() / 1000,
            comparison.incumbentMeanMicros() / 1000);
    if (comparison.isWon() && !result.slow()) {
      String bound =
          String.format(Locale.ROOT, " (95%% bound on the share: %.2g)", comparison.upperBound());
      guard.adopt(knownClass, challenger, comparison.meanMicros(), "needed " + evidence + bound);
      if (!knownClass.selected().plan().id().equals(challenger.id())) {
        // Decisions no longer reach a class whose shape was evicted. It would win again for ever.
        missed(knownClass, purse, micros, false);
        return;
      }
      knownClass.classState.gain = gain(knownClass, tried, comparison.ratio());
      double savedPerRun = comparison.meanMicros() * (1 / Math.max(1e-6, comparison.ratio()) - 1);
      purse.deposit(Math.min(MOST_REWARD_MICROS, REWARD_RUNS * savedPerRun));
      purse.won();
      if (comparison.isHeavy()) {
        knownClass.isExemplar = true;
        knownClass.shape.heavyMisses = 0;
      }
      knownClass.classState.misses = 0;
      turns.tell(knownClass);
      enlist(knownClass);
      return;
    }
    if (result.slow()) {
      knownClass.classState.reject(
          challenger.choices().id(), "needed " + evidence + ", but was slower than the baseline");
    } else if (comparison.ratio() > comparison.margin() || comparison.pairs() == QuerySample.SIZE) {
      knownClass.classState.reject(
          challenger.choices().id(), "not clearly better: needed at least " + evidence);
    }
    purse.lost();
    missed(knownClass, purse, micros, purse == heavy || micros < Trial.BUDGET_MICROS);
  }

  /** Unless {@code mayGoOn}, the next search waits for more of the class's queries. */
  private void missed(KnownClass knownClass, SearchBudget purse, double micros, boolean mayGoOn) {
    ClassState classState = knownClass.classState;
    purse.deposit(-micros);
    knownClass.shape.heavyMisses += purse == heavy && micros >= Forecast.HEAVY_MICROS / 2 ? 1 : 0;
    classState.lastSearchMicros = micros;
    if (classState.misses % MISSES_TO_RETRY == MISSES_TO_RETRY - 1) {
      classState.verdicts.clear();
    }
    if (++classState.misses >= FREE_MISSES) {
      classState.microsSinceSearch = 0;
    } else if (mayGoOn) {
      enlist(knownClass);
    }
    turns.tell(knownClass);
  }
}
