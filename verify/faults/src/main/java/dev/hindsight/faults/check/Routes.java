package dev.hindsight.faults.check;

import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.Route;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.model.Homes;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks where answers came from, and that the run tested what it was meant to. */
record Routes(History history, Verdict verdict) {
  /** Fewer answers by a route say little about it. */
  private static final int LEAST_ANSWERS = 50;

  /** Of the answers that may come from copies, at least these shares must. */
  private static final double SHARE_IF_ALL_HELD = 0.8;

  private static final double SHARE_IF_SOME_HELD = 0.2;

  private static final List<Route> BY_COPIES = List.of(Route.COPY, Route.FORWARDED, Route.MIXED);

  void check() {
    Setting setting = history.setting();
    boolean copiesAllEntries =
        Collections.disjoint(setting.uncopied(), new Homes(setting.firstStores()).ofEntries());
    for (Read read : history.reads()) {
      if (read.exchange().succeeded() && read.view().shape() != Shape.GRAPH_GET) {
        verdict.expect(
            Promise.ROUTED,
            Stream.of(Route.values())
                .anyMatch(route -> read.isServed(route) && allows(read, route, copiesAllEntries)),
            read::describe);
      }
    }
    for (Route route : setting.routes()) {
      long answers = history.reads().stream().filter(read -> read.isServed(route)).count();
      verdict.expect(
          Promise.EXERCISED,
          answers >= LEAST_ANSWERS,
          () -> "only %d answers were served as %s".formatted(answers, route.label()));
    }
    verdict.expect(
        Promise.EXERCISED,
        history.copies().rebuilds() >= setting.rebuilds(),
        () -> "only %d serving copies were replaced".formatted(history.copies().rebuilds()));
    if (!Collections.disjoint(setting.routes(), BY_COPIES)) {
      Calm.of(history).forEach(this::checkCopiesUsed);
    }
  }

  private static boolean allows(Read read, Route route, boolean copiesAllEntries) {
    boolean needsAllEntries =
        read.view().shape() == Shape.PARTS && read.view().hidden() == 0 && read.answer().rows() > 0;
    return switch (route) {
      case STORES -> true;
      case CACHE, VIEW -> read.mode() == Mode.DEFAULT;
      case COPY -> read.mode().mayUseCopies() && (copiesAllEntries || !needsAllEntries);
      case FORWARDED, MIXED -> read.mode().mayUseCopies();
    };
  }

  private void checkCopiesUsed(Calm calm) {
    Setting setting = history.setting();
    double share = setting.copiesHoldAll() ? SHARE_IF_ALL_HELD : SHARE_IF_SOME_HELD;
    calm.answers(history.reads()).stream()
        .filter(read -> read.mode() == Mode.UNCACHED)
        .collect(Collectors.groupingBy(read -> read.exchange().gateway()))
        .forEach(
            (gateway, reads) -> {
              if (reads.size() >= LEAST_ANSWERS) {
                long byCopies =
                    reads.stream()
                        .filter(read -> BY_COPIES.stream().anyMatch(read::isServed))
                        .count();
                verdict.expect(
                    Promise.COPIES_USED,
                    byCopies >= share * reads.size(),
                    () ->
                        "gateway %d used copies for %d of %d answers %s"
                            .formatted(gateway, byCopies, reads.size(), calm.describe()));
              }
            });
  }
}
