package dev.hindsight.learning;

import dev.hindsight.core.Term;
import dev.hindsight.learning.history.ClassHistory;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Choices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What the learning thread knows of a cell, and where its search and its lease stand. */
final class Study {
  static final int PANEL_SIZE = 12;
  private static final int PANEL_WINDOW_RUNS = 96;
  private static final int MAX_BYTES_PER_PARAMETER = 256;
  private static final int MAX_OWN_CHANGES = 16;
  private static final int MAX_VERDICTS = 48;

  /** A query that was answered lately, and the work that a plan needed for it. */
  record Recent(Query query, String plan, double micros) {}

  ClassHistory history = new ClassHistory();
  final List<Recent> panel = new ArrayList<>();
  final Lease lease = new Lease();

  /** Why each plan that lost a trial lost it, by its id. */
  final LinkedHashMap<Long, String> verdicts = new LinkedHashMap<>();

  /** The runs that finished in the last trial. */
  List<Recent> measured = List.of();

  /** A plan that rescued a run. It is tried first. */
  @Nullable Choices suggestion;

  /** Changes of plan that only this gateway made, which have no number. */
  final ArrayDeque<Decision> ownChanges = new ArrayDeque<>(0);

  String notedPlan = "";
  int era;
  long queries;
  long queriesOfThisPlan;
  long lastSeenNanos;
  boolean onTrial;

  /** Once the guard has revoked a plan, each later one must win a duel before it is used. */
  boolean revoked;

  /** Searches in a row that found nothing better. */
  int misses;

  /**
   * How many times as much work the baseline needs as the learned plan, by this gateway's trials.
   */
  double gain = 1;

  double microsSinceSearch;
  double lastSearchMicros;

  /** Keeps a fair sample of recent queries; this one stands for {@code runs} of them. */
  void offer(Recent recent, long runs, long recentRuns) {
    Term[] parameters = recent.query().parameters();
    if (Arrays.stream(parameters).mapToLong(term -> term.bytes().length).sum()
        > MAX_BYTES_PER_PARAMETER * (parameters.length + 2L)) {
      return;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long window = Math.min(queries, Math.max(PANEL_WINDOW_RUNS, recentRuns));
    if (panel.size() < PANEL_SIZE) {
      panel.add(recent);
    } else if (random.nextLong(Math.max(1, window)) < runs * PANEL_SIZE) {
      panel.set(random.nextInt(PANEL_SIZE), recent);
    }
  }

  List<Recent> shuffledPanel() {
    List<Recent> copy = new ArrayList<>(panel);
    Collections.shuffle(copy);
    return copy;
  }

  /** Takes the last trial's figures for a plan that is now in use, to save running it again. */
  void remeasure(String plan) {
    for (Recent fresh : measured) {
      panel.replaceAll(
          old -> old.query() == fresh.query() && fresh.plan().equals(plan) ? fresh : old);
    }
  }

  void note(Decision change) {
    ownChanges.add(change);
    if (ownChanges.size() > MAX_OWN_CHANGES) {
      ownChanges.remove();
    }
  }

  void reject(Choices plan, String verdict) {
    verdicts.putLast(plan.id(), verdict);
    if (verdicts.size() > MAX_VERDICTS) {
      verdicts.pollFirstEntry();
    }
  }

  /** Starts the search afresh, with no trust in what runs cost before. */
  void restart() {
    history.fade();
    revoked = false;
    verdicts.clear();
    panel.replaceAll(recent -> new Recent(recent.query(), "", recent.micros()));
    misses = 0;
    lastSearchMicros = 0;
    queriesOfThisPlan = 0;
  }
}
