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

  /**
   * A duel renews a lease for {@link Lease#TERM_NANOS}, so the two together must be under a minute.
   */
  private static final long LATEST_NANOS = 12_000_000_000L;

  private static final int LEAST_LATEST = 3;
  private static final int MAX_BYTES_PER_PARAMETER = 256;
  private static final int MAX_OWN_CHANGES = 16;
  private static final int MAX_VERDICTS = 48;

  /** A query that was answered lately, and the work that a plan needed for it. */
  record Recent(Query query, String plan, double micros) {}

  ClassHistory history = new ClassHistory();

  /** The oldest first. */
  final List<Recent> panel = new ArrayList<>();

  private final ArrayDeque<Long> offeredNanos = new ArrayDeque<>(0);

  /** About the runs in the last {@link #LATEST_NANOS}, as of the last offer. */
  private double latestRuns;

  private long lastOfferNanos;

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
  void offer(Recent recent, long runs, long recentRuns, long nowNanos) {
    Term[] parameters = recent.query().parameters();
    if (Arrays.stream(parameters).mapToLong(term -> term.bytes().length).sum()
        > MAX_BYTES_PER_PARAMETER * (parameters.length + 2L)) {
      return;
    }
    long idleNanos = panel.isEmpty() ? 0 : nowNanos - lastOfferNanos;
    latestRuns = latestRuns * Math.exp(-(double) idleNanos / LATEST_NANOS) + (double) runs;
    lastOfferNanos = nowNanos;
    long window = Math.max(Math.min(PANEL_WINDOW_RUNS, (long) latestRuns), recentRuns);
    if (panel.size() == PANEL_SIZE) {
      if (ThreadLocalRandom.current().nextLong(Math.max(1, window)) >= runs * PANEL_SIZE) {
        return;
      }
      panel.removeFirst();
      offeredNanos.removeFirst();
    }
    panel.add(recent);
    offeredNanos.add(nowNanos);
  }

  void clearPanel() {
    panel.clear();
    offeredNanos.clear();
  }

  /** The panel's last few seconds, shuffled. Older constants must not keep a plan in use. */
  List<Recent> latest() {
    long fresh = offeredNanos.stream().filter(at -> lastOfferNanos - at <= LATEST_NANOS).count();
    int from = Math.max(0, panel.size() - (int) Math.max(LEAST_LATEST, fresh));
    List<Recent> copy = new ArrayList<>(panel.subList(from, panel.size()));
    Collections.shuffle(copy);
    return copy;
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
