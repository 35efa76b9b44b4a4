package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.run.PreparedPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every learned plan at least as quick as its baseline, and tells the other gateways and the
 * log of each change of plan. It needs no planner.
 *
 * <p>The promise is about a shape's median, so one trial on a fair sample of the shape's queries
 * renews all its classes. A plan that is new, has grown dearer or is in doubt is tried alone.
 *
 * <p>A lease is renewed by whichever gateway's turn comes first, and that one tells the rest. So
 * each shape has an owner, and when the owner is dead or sees none of its traffic, the next steps
 * in. A gateway renews for itself a class that is {@linkplain KnownClass#mixed mixed}, and one for
 * which it may not {@linkplain PlanLease#mayTrustOthers trust others}.
 */
final class RegressionGuard {
  private static final int MAX_RUNNING = 16;
  private static final int URGENT_PER_TRIAL = 4;
  private static final long URGENT_NANOS = 8_000_000_000L;
  private static final int MAX_WAITING = 16_384;
  private static final double CHEAP_TRIAL_MICROS = Trial.BUDGET_MICROS / 10;

  private record Leased(String shape, long key, String plan) {}

  private final PeerBroadcast peers;
  private final Function<String, @Nullable KnownShape> shapes;
  private final Decisions decisions;
  private final Selector selector;
  private final TrialRunner laboratory;
  private final LogClient log;
  private final LongSupplier nanoTime;
  private final Set<KnownClass> waiting = new HashSet<>();

  /** Those whose trial is due. A rare class's plan must lapse before its next query, not after. */
  private final Set<KnownClass> unchecked = new HashSet<>();

  /** When plans last passed a trial anywhere, for classes that this gateway had not met by then. */
  private final Cache<Leased, Long> unmet =
      Caffeine.newBuilder().maximumSize(MAX_WAITING).executor(Runnable::run).build();

  private int running;

  /** The running trials that may take seconds, for which the others must not wait. */
  private int runningHeavy;

  private long adoptions;
  private long renewals;
  private long doubts;
  private long revocations;
  private long lapses;

  RegressionGuard(
      PeerBroadcast peers,
      Function<String, @Nullable KnownShape> shapes,
      Decisions decisions,
      Selector selector,
      TrialRunner laboratory,
      LogClient log,
      LongSupplier nanoTime) {
    this.peers = peers;
    this.shapes = shapes;
    this.decisions = decisions;
    this.selector = selector;
    this.laboratory = laboratory;
    this.log = log;
    this.nanoTime = nanoTime;
  }

  void onTraffic(KnownClass knownClass, long nowNanos) {
    Selection selection = knownClass.selected();
    ClassState classState = knownClass.classState;
    // A plan that the model gave to a shape that is asked once needs no lease.
    boolean askedOnce = !classState.hasMetGuard && classState.queries < 2;
    classState.hasMetGuard = true;
    if (guarded(selection) == null
        || (askedOnce && decisions.current(knownClass.shape.id, knownClass.key) == null)) {
      return;
    }
    Long passedNanos =
        unmet
            .asMap()
            .remove(new Leased(knownClass.shape.id, knownClass.key, selection.plan().id()));
    if (passedNanos != null && classState.lease.remainingNanos(nowNanos) == 0) {
      classState.lease.renewOnTrust(passedNanos);
    }
    if (classState.lease.onTraffic(nowNanos, turn(knownClass))
        && !classState.panel.isEmpty()
        && waiting.size() < MAX_WAITING) {
      waiting.add(knownClass);
    }
    if (!lapseIfOverdue(knownClass, nowNanos) && unchecked.size() < MAX_WAITING) {
      unchecked.add(knownClass);
    }
  }

  /** Returns whether the class now runs no plan whose trial is due. */
  private boolean lapseIfOverdue(KnownClass knownClass, long nowNanos) {
    Selection selection = knownClass.selected();
    if (!selection.isLearned() || selection.pinned() || !knownClass.classState.lease.isDue()) {
      return true;
    }
    if (!knownClass.classState.lease.hasLapsed(nowNanos)) {
      return false;
    }
    lapses++;
    knownClass.update(
        current ->
            current
                .toBaseline("the lease of plan " + selection.plan().id() + " ran out")
                .reserving(selection.plan()));
    return true;
  }

  /**
   * Starts the trials that are due, the nearest to lapsing first. They run one at a time, so that
   * users do not feel them, unless leases would lapse for that.
   */
  void advance() {
    long now = nanoTime.getAsLong();
    unchecked.removeIf(knownClass -> lapseIfOverdue(knownClass, now));
    long urgent =
        waiting.stream()
            .filter(knownClass -> knownClass.classState.lease.nanosToLapse(now) < URGENT_NANOS)
            .count();
    while (running
        < Math.min(MAX_RUNNING, 1 + Math.min(1, runningHeavy) + urgent / URGENT_PER_TRIAL)) {
      KnownClass next =
          waiting.stream()
              .filter(
                  knownClass ->
                      !knownClass.classState.onTrial
                          && !knownClass.classState.lease.isPostponed(now))
              .min(
                  Comparator.comparingLong(
                      knownClass -> knownClass.classState.lease.nanosToLapse(now)))
              .orElse(null);
      if (next == null) {
        return;
      }
      waiting.remove(next);
      check(next);
    }
  }

  /** Puts a plan to use that has won its trials. Its latency is checked with its next queries. */
  void adopt(KnownClass knownClass, PreparedPlan plan, double micros, String reason) {
    adoptions++;
    boolean isBaseline = plan.id().equals(knownClass.selected().baseline().id());
    decide(
        decisions.next(
            knownClass.shape.id, knownClass.key, isBaseline ? null : plan, micros, reason));
    knownClass.classState.remeasure(plan.id());
    knownClass.classState.lease.probation();
  }

  void decide(Decision decision) {
    hear(decision, true, true);
    announce(decision);
  }

  void hearFromGateway(Decision decision) {
    hear(decision, true, false);
  }

  void hearFromLog(Decision decision) {
    hear(decision, false, false);
  }

  /**
   * Takes in a decision.
   *
   * @param leased whether its plan has just passed a trial, as opposed to coming from the log
   * @param here whether that trial was this gateway's
   */
  private void hear(Decision decision, boolean leased, boolean here) {
    boolean isNews = decisions.add(decision);
    KnownShape shape = shapes.apply(decision.shape());
    if (leased && (shape == null || !shape.knownClasses.containsKey(decision.shapeClass()))) {
      unmet.put(
          new Leased(decision.shape(), decision.shapeClass(), decision.plan()),
          nanoTime.getAsLong());
    }
    if (shape == null || !holds(decision)) {
      return;
    }
    long subject = Decisions.subjectOf(decision);
    for (KnownClass knownClass : shape.knownClasses.values()) {
      boolean concerned = knownClass.key == subject || subject == Decisions.WHOLE_SHAPE;
      Selection selection = knownClass.selection.get();
      if (concerned && selection != null) {
        follow(
            knownClass,
            selection,
            decision,
            isNews,
            leased && (here || trusts(knownClass, decision, isNews)),
            here);
      }
    }
  }

  /** Whether another gateway's trial stands for one here. */
  private boolean trusts(KnownClass knownClass, Decision decision, boolean isNews) {
    PreparedPlan guarded = guarded(knownClass.selected());
    boolean isRenewal = !isNews && guarded != null && guarded.id().equals(decision.plan());
    return !knownClass.mixed
        && (!isRenewal
            || (knownClass.classState.lease.mayTrustOthers(peers.areFew(), nanoTime.getAsLong())
                && (knownClass.selected().isLearned() || !knownClass.classState.contested)));
  }

  private void follow(
      KnownClass knownClass,
      Selection old,
      Decision decision,
      boolean isNews,
      boolean vouched,
      boolean here) {
    ClassState classState = knownClass.classState;
    long now = nanoTime.getAsLong();
    if (isNews && decision.isBaseline() && old.isLearned() && !old.pinned()) {
      classState.contested = true;
      classState.panel.dropOld(now); // On those, the plan might win again.
    }
    boolean runsAnother = !old.pinned() && !old.plan().id().equals(decision.plan());
    if (isNews || (vouched && !decision.isBaseline() && runsAnother)) {
      knownClass.update(
          current -> {
            Selection next = selector.decided(knownClass, current);
            return here || !classState.contested || !next.isLearned() || next.pinned()
                ? next
                : next.toBaseline("plan " + next.plan().id() + " awaits a trial on this gateway")
                    .reserving(next.plan());
          });
      classState.lease.probation();
      classState.queriesOfThisPlan = 0;
      knownClass.rare = true;
    }
    if (vouched && knownClass.selected().plan().id().equals(decision.plan())) {
      if (here) {
        classState.lease.renew(now);
      } else {
        classState.lease.renewOnTrust(now);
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
  private double turn(KnownClass knownClass) {
    int hash = knownClass.shape.id.hashCode();
    double rank = peers.rank(hash);
    double stagger = Math.floorMod(hash, 100) * 0.0075;
    return rank == 0 ? stagger : stagger + 0.1 + 0.15 * rank;
  }

  private void check(KnownClass knownClass) {
    Selection selection = knownClass.selected();
    PreparedPlan plan = guarded(selection);
    if (plan == null
        || !knownClass.classState.lease.isDue()
        || knownClass.classState.panel.isEmpty()) {
      return;
    }
    Map<KnownClass, PreparedPlan> tried = new LinkedHashMap<>();
    for (KnownClass member : companions(knownClass)) {
      tried.put(member, member.selected().plan());
    }
    ClassState classState = knownClass.classState;
    boolean doubted = classState.lease.isDoubted();
    PlanComparison duel = doubted ? PlanComparison.forRevocation() : PlanComparison.forRenewal();
    List<Trial.Bout> bouts =
        tried.size() > 1
            ? draw(List.copyOf(tried.keySet()), duel.maxTurns())
            : Trial.Bout.all(
                knownClass,
                selection,
                plan,
                doubted ? classState.panel.lately() : classState.panel.latest());
    tried.put(knownClass, plan);
    int heavy = classState.panel.isHeavy() ? 1 : 0;
    running++;
    runningHeavy += heavy;
    knownClass.classState.onTrial = true;
    long begunNanos = nanoTime.getAsLong();
    laboratory
        .duel(knownClass, duel, bouts)
        .thenAccept(
            outcome -> {
              running--;
              runningHeavy -= heavy;
              knownClass.classState.onTrial = false;
              if (heavy > 0 && outcome.result() != null) {
                classState.lease.trialTook(nanoTime.getAsLong() - begunNanos);
              }
              tried.forEach(
                  (member, its) -> {
                    if (guarded(member.selected()) == its) {
                      judge(member, its, outcome, doubted);
                    }
                  });
              advance();
            });
  }

  /** The classes that share a trial with this one, itself included; none if it needs its own. */
  private List<KnownClass> companions(KnownClass knownClass) {
    return isSettled(knownClass)
        ? knownClass.shape.knownClasses.values().stream().filter(this::isSettled).toList()
        : List.of();
  }

  private boolean isSettled(KnownClass knownClass) {
    return knownClass.classState.lease.weight() > 0
        && nanoTime.getAsLong() - knownClass.classState.lastSeenNanos < PlanLease.TERM_NANOS
        && !knownClass.classState.onTrial
        && !knownClass.classState.panel.isEmpty()
        && knownClass.selected().isLearned()
        && !knownClass.selected().pinned();
  }

  /** Recent queries of several classes, in proportion to their traffic. */
  private static List<Trial.Bout> draw(List<KnownClass> knownClasses, int count) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long total =
        knownClasses.stream().mapToLong(knownClass -> knownClass.classState.lease.weight()).sum();
    List<Trial.Bout> bouts = new ArrayList<>();
    while (bouts.size() < count) {
      Iterator<KnownClass> rest = knownClasses.iterator();
      KnownClass knownClass = rest.next();
      for (long ticket = random.nextLong(total);
          ticket >= knownClass.classState.lease.weight();
          knownClass = rest.next()) {
        ticket -= knownClass.classState.lease.weight();
      }
      Selection selection = knownClass.selected();
      bouts.add(
          new Trial.Bout(
              knownClass,
              selection,
              selection.plan(),
              knownClass.classState.panel.latest().getFirst()));
    }
    return bouts;
  }

  private void judge(
      KnownClass knownClass,
      PreparedPlan plan,
      TrialRunner.Outcome<PlanComparison> outcome,
      boolean decisive) {
    PlanComparison duel = outcome.result();
    if (duel == null || isInconclusive(knownClass, duel)) {
      long now = nanoTime.getAsLong();
      knownClass.classState.lease.postpone(now);
      if (outcome.spentMicros() < CHEAP_TRIAL_MICROS
          && !knownClass.classState.lease.hasLapsed(now)) {
        waiting.add(knownClass); // A rare shape's lease would lapse before its next query.
      }
    } else if (duel.verdict() == PlanComparison.Verdict.FAILS && !decisive) {
      doubts++;
      knownClass.classState.lease.doubt(nanoTime.getAsLong());
      waiting.add(knownClass); // A rare shape must not wait for its next query.
    } else if (duel.verdict() == PlanComparison.Verdict.FAILS
        && knownClass.classState.contested
        && !knownClass.selected().isLearned()) {
      // It may suit the queries of the gateway that chose it, which would only choose it again.
      knownClass.update(
          current -> current.toBaseline("plan " + plan.id() + " is slower on this gateway"));
      knownClass.classState.lease.probation();
    } else if (duel.verdict() == PlanComparison.Verdict.FAILS) {
      revocations++;
      String verdict =
          "was slower than the baseline in most of " + duel.timedPairs() + " paired trials";
      knownClass.classState.revoke(plan.choices());
      decide(
          decisions.next(
              knownClass.shape.id, knownClass.key, null, 0, "plan " + plan.id() + " " + verdict));
    } else {
      renewals++;
      Decision current = decisions.current(knownClass.shape.id, knownClass.key);
      Selection selection = knownClass.selected();
      Decision renewal =
          current != null && current.plan().equals(plan.id())
              ? current
              : decisions.next(
                  knownClass.shape.id,
                  knownClass.key,
                  plan,
                  selection.forecast().mean(),
                  selection.reason());
      if (knownClass.mixed) {
        hear(renewal, true, true);
        log.append(renewal);
      } else {
        decide(renewal);
      }
    }
  }

  /** A stall must not end a plan. One that is only in reserve may lose by work. */
  private static boolean isInconclusive(KnownClass knownClass, PlanComparison duel) {
    return duel.verdict() == PlanComparison.Verdict.UNDECIDED
        || (duel.verdict() == PlanComparison.Verdict.FAILS
            && !duel.isBorneOut()
            && knownClass.selected().isLearned());
  }

  /** The log hears of renewals too, so that one which has lost everything gets the plans back. */
  private void announce(Decision decision) {
    peers.announce(decision);
    log.append(decision);
  }
}
