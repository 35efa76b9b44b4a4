package dev.hindsight.learning;

import dev.hindsight.core.Time;
import dev.hindsight.learning.history.ClassHistory;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.query.plan.Choices;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the learning thread knows of a class, and where its search and its lease stand. */
final class ClassState {
  private static final int MAX_OWN_CHANGES = 16;
  private static final int MAX_VERDICTS = 48;

  ClassHistory history = new ClassHistory();

  final QuerySample panel = new QuerySample();
  final PlanLease lease = new PlanLease();

  /** Why each plan that lost a trial lost it, by its id. */
  final LinkedHashMap<Long, String> verdicts = new LinkedHashMap<>();

  /** The runs that finished in the last trial. */
  List<QuerySample.Recent> measured = List.of();

  /** A plan that rescued a run. It is tried first. */
  @Nullable Choices suggestion;

  /** Changes of plan that only this gateway made, which have no number. */
  final ArrayDeque<Decision> ownChanges = new ArrayDeque<>(0);

  String notedPlan = "";
  int era;
  long queries;
  long queriesOfThisPlan;
  long lastSeenNanos;
  long restartsCheckedNanos;
  boolean onTrial;
  boolean hasMetGuard;

  /** Once the guard has revoked a plan, each later one must win a duel before it is used. */
  boolean revoked;

  /**
   * Whether any gateway has taken the class off a plan. Gateways may then differ in their queries,
   * so this one runs another's choice only once it has passed a trial here.
   */
  boolean contested;

  /** Searches in a row that found nothing better. */
  int misses;

  /**
   * How many times as much work the baseline needs as the learned plan, by this gateway's trials.
   */
  double gain = 1;

  /** The share of a heavy class's work that the model's best plan is expected to save. */
  double lostShare = 1;

  double microsSinceSearch;
  double lastSearchMicros;

  /** Since when a search has been due here, and no other gateway has been heard to make it. */
  long silentSinceNanos = Time.nanos();

  /** Takes the last trial's figures for a plan that is now in use, to save running it again. */
  void remeasure(String plan) {
    measured.stream().filter(fresh -> fresh.plan().equals(plan)).forEach(panel::remeasure);
  }

  /** The guard may have erred, so the plan is soon tried again, against a higher bar. */
  void revoke(Choices plan) {
    revoked = true;
    suggestion = plan;
    misses = 0;
  }

  void note(Decision change) {
    ownChanges.add(change);
    if (ownChanges.size() > MAX_OWN_CHANGES) {
      ownChanges.remove();
    }
  }

  /** Counts another gateway's search as one of this gateway's. */
  void follow(SearchProgress search) {
    misses = search.misses();
    lastSearchMicros = search.micros();
    microsSinceSearch = 0;
    if (!search.onTrial()) {
      verdicts.keySet().retainAll(search.rejected());
      search
          .rejected()
          .forEach(
              plan -> reject(plan, verdicts.getOrDefault(plan, "lost a trial on another gateway")));
    }
  }

  void reject(long plan, String verdict) {
    verdicts.putLast(plan, verdict);
    if (verdicts.size() > MAX_VERDICTS) {
      verdicts.pollFirstEntry();
    }
  }

  /** Starts the search afresh, with no trust in what runs cost before. */
  void restart() {
    history.fade();
    verdicts.clear();
    panel.forgetPlans();
    misses = 0;
    lastSearchMicros = 0;
    queriesOfThisPlan = 0;
  }
}
