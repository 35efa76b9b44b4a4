package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.query.PreparedPlan;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every learned plan at least as quick as its baseline, and tells the other gateways and the
 * log of each change of plan. It needs no planner.
 *
 * <p>A lease is renewed by whichever gateway's turn comes first, and that one tells the rest. So
 * each shape has an owner, and when the owner is dead or sees none of its traffic, the next steps
 * in.
 */
final class Guard {
  private static final int MAX_RUNNING = 16;
  private static final int BACKLOG_PER_TRIAL = 4;
  private static final int MAX_WAITING = 16_384;

  private final Peers peers;
  private final Function<String, @Nullable KnownShape> shapes;
  private final Decisions decisions;
  private final Selector selector;
  private final Laboratory laboratory;
  private final LogClient log;
  private final LinkedHashSet<Cell> waiting = new LinkedHashSet<>();

  private int running;
  private long adoptions;
  private long renewals;
  private long doubts;
  private long revocations;
  private long lapses;

  Guard(
      Peers peers,
      Function<String, @Nullable KnownShape> shapes,
      Decisions decisions,
      Selector selector,
      Laboratory laboratory,
      LogClient log) {
    this.peers = peers;
    this.shapes = shapes;
    this.decisions = decisions;
    this.selector = selector;
    this.laboratory = laboratory;
    this.log = log;
  }

  void onTraffic(Cell cell, long nowNanos) {
    Selection selection = cell.selected();
    Study study = cell.study;
    // A shape that is asked once needs no lease. One that comes back does.
    if (guarded(selection) == null || study.queries < 2) {
      return;
    }
    if (study.lease.onTraffic(nowNanos, turn(cell))
        && !study.panel.isEmpty()
        && waiting.size() < MAX_WAITING) {
      waiting.add(cell);
    }
    if (selection.isLearned() && study.lease.hasLapsed(nowNanos)) {
      lapses++;
      cell.update(
          current ->
              current
                  .toBaseline("the lease of plan " + selection.plan().id() + " ran out")
                  .reserving(selection.plan())
                  .expecting(selection.forecast()));
    }
  }

  /** Starts the trials that are due. */
  void advance() {
    for (Iterator<Cell> cells = waiting.iterator(); cells.hasNext() && running < room(); ) {
      Cell cell = cells.next();
      if (!cell.study.onTrial) {
        cells.remove();
        check(cell);
      }
    }
  }

  /** Puts a plan to use that has won its trials. Its latency is checked with its next queries. */
  void adopt(Cell cell, PreparedPlan plan, double micros, String reason) {
    adoptions++;
    boolean isBaseline = plan.id().equals(cell.selected().baseline().id());
    decide(decisions.next(cell.shape.id, cell.key, isBaseline ? null : plan, micros, reason));
    cell.study.remeasure(plan.id());
    cell.study.lease.probation();
  }

  void decide(Decision decision) {
    hear(decision, true);
    announce(decision);
  }

  /**
   * Takes in a decision.
   *
   * @param leased whether its plan has just passed a trial, as opposed to coming from the log
   */
  void hear(Decision decision, boolean leased) {
    boolean isNews = decisions.add(decision);
    KnownShape shape = shapes.apply(decision.shape());
    if (shape == null || !holds(decision)) {
      return;
    }
    for (Cell cell : shape.cells.values()) {
      boolean concerned =
          cell.key == decision.shapeClass() || decision.shapeClass() == Decisions.WHOLE_SHAPE;
      Selection selection = cell.selection.get();
      if (!concerned || selection == null) {
        continue;
      }
      boolean runsAnother = !selection.pinned() && !selection.plan().id().equals(decision.plan());
      if (isNews || (leased && !decision.isBaseline() && runsAnother)) {
        cell.update(current -> selector.decided(cell, current));
        cell.study.lease.probation();
        cell.study.queriesOfThisPlan = 0;
        cell.rare = true;
      }
      if (leased && cell.selected().plan().id().equals(decision.plan())) {
        cell.study.lease.renew(System.nanoTime());
      }
    }
  }

  void addMetrics(Map<String, Number> metrics) {
    metrics.put("hindsight_plans_adopted_total", adoptions);
    metrics.put("hindsight_leases_renewed_total", renewals);
    metrics.put("hindsight_leases_doubted_total", doubts);
    metrics.put("hindsight_leases_revoked_total", revocations);
    metrics.put("hindsight_leases_lapsed_total", lapses);
  }

  /** Trials run few at a time, so that users do not feel them, unless they are falling behind. */
  private int room() {
    return Math.min(MAX_RUNNING, 1 + waiting.size() / BACKLOG_PER_TRIAL);
  }

  private boolean holds(Decision decision) {
    return Decision.ORDER.compare(
            decision, requireNonNull(decisions.current(decision.shape(), decision.shapeClass())))
        == 0;
  }

  private static @Nullable PreparedPlan guarded(Selection selection) {
    if (selection.pinned()) {
      return null;
    }
    return selection.isLearned() ? selection.plan() : selection.reserve();
  }

  /** Owners' turns are spread over the window, and the other gateways follow one by one. */
  private double turn(Cell cell) {
    int hash = cell.shape.id.hashCode();
    double rank = peers.rank(hash);
    double stagger = Math.floorMod(hash + 37 * cell.key, 100) * 0.0075;
    return rank == 0 ? stagger : stagger + 0.1 + 0.15 * rank;
  }

  private void check(Cell cell) {
    Selection selection = cell.selected();
    PreparedPlan plan = guarded(selection);
    if (plan == null || !cell.study.lease.isDue()) {
      return;
    }
    List<Study.Recent> panel = cell.study.shuffledPanel();
    running++;
    cell.study.onTrial = true;
    laboratory
        .run(cell, trial -> trial.duel(plan, selection, panel))
        .thenAccept(
            outcome -> {
              running--;
              cell.study.onTrial = false;
              if (guarded(cell.selected()) == plan) {
                judge(cell, plan, outcome.result());
              }
              advance();
            });
  }

  private void judge(Cell cell, PreparedPlan plan, @Nullable Duel duel) {
    if (duel == null || duel.verdict() == Duel.Verdict.UNDECIDED) {
      cell.study.lease.postpone(System.nanoTime());
    } else if (duel.verdict() == Duel.Verdict.FAILS && cell.study.lease.doubt(System.nanoTime())) {
      doubts++;
    } else if (duel.verdict() == Duel.Verdict.FAILS) {
      revocations++;
      String verdict = "was slower than the baseline in most of " + duel.pairs() + " paired trials";
      cell.study.revocations++;
      cell.study.suggestion = plan.choices();
      decide(decisions.next(cell.shape.id, cell.key, null, 0, "plan " + plan.id() + " " + verdict));
    } else {
      renewals++;
      Decision current = decisions.current(cell.shape.id, cell.key);
      Selection selection = cell.selected();
      decide(
          current != null && current.plan().equals(plan.id())
              ? current
              : decisions.next(
                  cell.shape.id, cell.key, plan, selection.forecast().mean(), selection.reason()));
    }
  }

  /** The log hears of renewals too, so that one which has lost everything gets the plans back. */
  private void announce(Decision decision) {
    peers.announce(decision);
    log.append(decision);
  }
}
