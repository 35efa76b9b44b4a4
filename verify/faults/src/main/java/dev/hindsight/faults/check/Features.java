package dev.hindsight.faults.check;

import static java.util.Objects.requireNonNull;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Copies;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Route;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.model.Ontology;
import dev.hindsight.faults.model.Web;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks that each feature which the run was to exercise has served. */
record Features(History history, Verdict verdict) {
  private static final int LEAST_REQUESTS = 5;
  private static final int LEAST_ROUNDS = 500;
  private static final int LEAST_FRAGMENTS = 200;

  void check() {
    history.setting().features().forEach(this::check);
  }

  private void check(Feature feature) {
    switch (feature) {
      case SEARCH -> {
        for (Route route : List.of(Route.COPY, Route.STORES)) {
          answers("searches", route, read -> read.view().shape() == Shape.SEARCH);
        }
      }
      case VERSIONS -> {
        for (Route route : List.of(Route.COPY, Route.STORES)) {
          answers("past versions", route, read -> read.past() != null);
        }
      }
      case GROUPS -> {
        answers("groups", Route.VIEW, read -> read.view().shape() == Shape.GROUPS);
        answers("rankings", Route.VIEW, read -> read.view().shape() == Shape.RANKING);
      }
      case JOINS -> Web.SHAPES.forEach(this::joins);
      case MOVES ->
          verdict.expect(
              Promise.EXERCISED,
              history.copies().movedRuns() >= LEAST_REQUESTS,
              () -> "only %d runs moved to an idle loop".formatted(history.copies().movedRuns()));
      case REASONING -> Ontology.SHAPES.forEach(this::answersByBothRoutes);
      case PATHS -> Web.PATH_SHAPES.forEach(this::answersByBothRoutes);
      case NAMED -> named();
      case PATCHES -> writes("patches", LEAST_REQUESTS, change -> change instanceof Change.Patch);
      case ROLLBACKS ->
          writes(
              "rollbacks",
              1,
              change ->
                  change instanceof Change.Restock restock
                      && restock.step() == Change.Restock.Step.ROLLBACK);
      case STREAMS ->
          need(
              1,
              "replays by a token for some stores",
              history.replays().stream()
                  .filter(replay -> replay.limited() && replay.exchange().succeeded()));
      case STANDBY -> {
        for (Backup.Kind kind :
            List.of(Backup.Kind.STANDBY, Backup.Kind.PROMOTION, Backup.Kind.RESTORE_TO_TIME)) {
          need(
              1,
              "of kind " + kind,
              history.backups().stream()
                  .filter(backup -> backup.kind() == kind && backup.exchange().succeeded()));
        }
      }
      case STARS ->
          verdict.expect(
              Promise.EXERCISED,
              history.copies().wholeStars() >= LEAST_REQUESTS || !mayHaveStars(),
              () -> "only %d runs sent a star whole".formatted(history.copies().wholeStars()));
      case TABLES ->
          verdict.expect(
              Promise.EXERCISED,
              history.copies().onTables() >= LEAST_FRAGMENTS,
              () -> "tables answered only %d fragments".formatted(history.copies().onTables()));
      case SOURCES -> {} // Its record is apart, for SourceRules.
      case WARMUP -> {
        Copies copies = history.copies();
        verdict.expect(
            Promise.EXERCISED,
            copies.replays() >= LEAST_REQUESTS && copies.sharedTasks() > 0,
            () ->
                "gateways replayed only %d queries, and did %d tasks of another's build"
                    .formatted(copies.replays(), copies.sharedTasks()));
      }
      case ROUNDS -> {
        Copies copies = history.copies();
        verdict.expect(
            Promise.EXERCISED,
            copies.directRounds() >= LEAST_ROUNDS && copies.relayedRounds() >= LEAST_REQUESTS,
            () ->
                "gateways sent only %d rounds to the members, and %d through relays"
                    .formatted(copies.directRounds(), copies.relayedRounds()));
      }
      case REUSE ->
          verdict.expect(
              Promise.EXERCISED,
              history.copies().reusedSnapshots() >= LEAST_ROUNDS,
              () -> "only %d snapshots were reused".formatted(history.copies().reusedSnapshots()));
      case SPLITS -> need(1, "splits", history.splits().stream());
      case UPGRADE ->
          need(1, "upgrades", history.episodes().stream().filter(Episode::raisesTheLevel));
    }
  }

  /** That a 304 is right is checked as any answer is. */
  private void named() {
    List<Read> calls =
        history.reads().stream()
            .filter(read -> read.named() != null && read.exchange().succeeded())
            .toList();
    Predicate<Read> unchanged = read -> requireNonNull(read.named()).unchanged();
    for (Read call : calls) {
      verdict.expect(
          Promise.TAGS,
          unchanged.test(call)
              ? call.exchange().micros() >= call.waitSeconds() * 1_000_000L
                  || new Excuses(history).isHit(call.exchange())
              : !call.answer().equals(requireNonNull(call.named()).known()),
          call::describe);
    }
    // An upgraded cluster takes named queries only at its end.
    if (!history.setting().features().contains(Feature.UPGRADE)) {
      need(LEAST_REQUESTS, "calls that were unchanged", calls.stream().filter(unchanged));
      need(
          1,
          "waits that saw a change",
          calls.stream().filter(unchanged.negate()).filter(read -> read.waitSeconds() > 0));
    }
  }

  private void answersByBothRoutes(Shape shape) {
    for (Route route : List.of(Route.COPY, Route.STORES)) {
      answers("answers of " + shape, route, read -> read.view().shape() == shape);
    }
  }

  private void joins(Shape shape) {
    answersByBothRoutes(shape);
    Setting setting = history.setting();
    // Some shortcuts need a whole copy, and an earlier release has none.
    if (setting.features().contains(Feature.UPGRADE)) {
      return;
    }
    if (setting.routes().contains(Route.COPY) && setting.copiesHoldAll()) {
      took(shape, Web.SHORTCUTS);
    }
    if (setting.routes().contains(Route.STORES)
        && (shape != Shape.SALES || setting.firstStores().size() > 1)) {
      took(shape, Web.SHORTCUTS_ACROSS_STORES);
      if (setting.features().contains(Feature.TABLES)) {
        took(shape, Web.SHORTCUTS_ON_TABLES);
      }
    }
  }

  private void took(Shape shape, Map<Shape, List<String>> shortcuts) {
    Set<String> taken = history.copies().shortcuts().getOrDefault(shape, Set.of());
    List<String> meant = shortcuts.getOrDefault(shape, List.of());
    verdict.expect(
        Promise.EXERCISED,
        taken.containsAll(meant),
        () -> "%s took the shortcuts %s, and not all of %s".formatted(shape, taken, meant));
  }

  /** They need two stores, and a level that an upgraded cluster reaches only at its end. */
  private boolean mayHaveStars() {
    return history.setting().firstStores().size() > 1
        && !history.setting().features().contains(Feature.UPGRADE);
  }

  /** Empty ones show little. A route counts only if the run's layout is meant to have it. */
  private void answers(String what, Route route, Predicate<Read> kind) {
    if (history.setting().routes().contains(route)) {
      need(
          LEAST_REQUESTS,
          what + " from " + route.label(),
          history.reads().stream()
              .filter(read -> kind.test(read) && read.isServed(route) && read.answer().rows() > 0));
    }
  }

  private void writes(String what, int least, Predicate<Change> kind) {
    need(
        least,
        what,
        history.writes().stream()
            .filter(write -> kind.test(write.change()) && write.acknowledgement().isPresent()));
  }

  private void need(int least, String what, Stream<?> served) {
    long count = served.count();
    verdict.expect(
        Promise.EXERCISED, count >= least, () -> "the run had only %d %s".formatted(count, what));
  }
}
