package dev.hindsight.bench.scenario;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Tells changes of plan that pauses caused from those that learning makes at any time. A cause
 * shows in when they come, or in whose they are: only a shape that reads the paused store or its
 * mirror is exposed to it.
 *
 * @param control a calm stretch as long as {@code troubled}, and before it
 * @param troubled from the first pause to the end
 * @param stores the paused store and its mirror
 */
record Attribution(Period control, Period troubled, List<Period> pauses, Set<String> stores) {
  /** A trial that met a pause has been judged by this long after it. */
  private static final long AFTERMATH_MILLIS = 3000;

  /** In milliseconds since the epoch. */
  record Period(long from, long to) {
    boolean holds(PlanChange change) {
      return change.timeMillis() >= from && change.timeMillis() < to;
    }
  }

  void judge(List<PlanChange> changes, Targets targets) {
    List<PlanChange> exposed = changes.stream().filter(this::isExposed).toList();
    List<PlanChange> suspects = exposed.stream().filter(this::isInPause).toList();
    changes.stream()
        .filter(it -> suspects.contains(it) || (it.isRevocation() && troubled.holds(it)))
        .forEach(it -> targets.note(describe(it)));

    int revoked = count(suspects, PlanChange::isRevocation);
    targets.judge(
        revoked == 0,
        "%d plans of shapes that read either store were revoked in a pause or 3 s after"
            .formatted(revoked));

    int before = count(exposed, this::isJustBeforePause);
    targets.judge(
        !Rise.isShown(suspects.size(), before, 0.5),
        "those shapes changed plan %d times in those seconds, and %d times in as many just before"
            .formatted(suspects.size(), before));

    // Comparing with the calm stretch would excuse a plan that flips all the time.
    Map<String, Long> flipping =
        changes.stream()
            .filter(it -> troubled.holds(it) && it.isRevocation())
            .collect(
                Collectors.groupingBy(
                    it -> it.shape() + " " + it.shapeClass(), TreeMap::new, Collectors.counting()));
    flipping.values().removeIf(revocations -> revocations < 2);
    targets.judge(
        flipping.isEmpty(),
        "%d classes of any shape lost a plan more than once from the first pause on %s"
            .formatted(flipping.size(), flipping));

    judgeAgainstControl("plans changed", changes, targets);
    judgeAgainstControl(
        "plans revoked", changes.stream().filter(PlanChange::isRevocation).toList(), targets);

    // Changes grow rarer as learning goes on, which could hide a rise. Their share does not.
    int calm = count(changes, control::holds);
    int later = count(changes, troubled::holds);
    int exposedCalm = count(exposed, control::holds);
    int exposedLater = count(exposed, troubled::holds);
    targets.judge(
        !Rise.isShownInShare(exposedLater, later, exposedCalm, calm),
        "shapes that read either store had %d of the %d calm changes, and %d of the %d later ones"
            .formatted(exposedCalm, calm, exposedLater, later));
  }

  private void judgeAgainstControl(String what, List<PlanChange> changes, Targets targets) {
    int calm = count(changes, control::holds);
    int later = count(changes, troubled::holds);
    targets.judge(
        !Rise.isShown(later, calm, 0.5),
        "%s: %d in the calm stretch, %d in as long from the first pause on"
            .formatted(what, calm, later));
  }

  private String describe(PlanChange change) {
    return "%.1f s after the first pause began, %s a pause: shape %s, which reads %s store: %s"
        .formatted(
            (double) (change.timeMillis() - troubled.from) / 1000,
            isInPause(change) ? "near" : "far from",
            change.shape(),
            isExposed(change) ? "either" : "neither",
            change.reason());
  }

  private boolean isExposed(PlanChange change) {
    return !Collections.disjoint(change.stores(), stores);
  }

  private boolean isInPause(PlanChange change) {
    return pauses.stream()
        .anyMatch(it -> new Period(it.from, it.to + AFTERMATH_MILLIS).holds(change));
  }

  private boolean isJustBeforePause(PlanChange change) {
    return pauses.stream()
        .anyMatch(
            it ->
                new Period(it.from - (it.to - it.from) - AFTERMATH_MILLIS, it.from).holds(change));
  }

  private static int count(List<PlanChange> changes, Predicate<PlanChange> test) {
    return (int) changes.stream().filter(test).count();
  }
}
