package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import java.util.List;
import java.util.function.Supplier;

/** Checks how requests failed, when they were allowed to, and that the cluster came back. */
record Service(History history, Verdict verdict) {
  private static final long LATEST_ANSWER_MICROS = 15_000_000;
  private static final long LONGEST_WRITE_GAP_MICROS = 10_000_000;

  void check() {
    history.queries().forEach(query -> check(query, true));
    history.attempts().forEach(attempt -> check(attempt, false));
    for (Episode episode : history.episodes()) {
      verdict.expect(
          Promise.RECOVERS,
          episode.problems().isEmpty(),
          () -> episode.describe() + ": " + episode.problems());
      if (!episode.outage()) {
        long gap = history.longestWriteGap(episode);
        verdict.expect(
            Promise.AVAILABLE,
            gap <= LONGEST_WRITE_GAP_MICROS,
            () -> episode.describe() + ": no write was acknowledged for " + gap / 1000 + " ms");
      }
    }
  }

  private void check(Exchange exchange, boolean isQuery) {
    List<Episode> during = history.episodes().stream().filter(e -> e.overlaps(exchange)).toList();
    Supplier<String> evidence =
        () ->
            (isQuery ? "query [" : "write [")
                + exchange.describe()
                + "] during "
                + during.stream().map(Episode::describe).toList();
    if (!exchange.succeeded()) {
      verdict.expect(Promise.EXPLICIT, isExplicit(exchange, isQuery), evidence);
    }
    if (history.faultsKnown()
        && during.stream().noneMatch(episode -> episode.gateways().contains(exchange.gateway()))) {
      verdict.expect(Promise.PROMPT, exchange.micros() <= LATEST_ANSWER_MICROS, evidence);
      if (isQuery && during.stream().noneMatch(Episode::outage)) {
        verdict.expect(
            Promise.AVAILABLE, exchange.succeeded() || exchange.status() == 429, evidence);
      }
    }
  }

  private boolean isExplicit(Exchange failure, boolean isQuery) {
    if (failure.status() == 0) {
      return !failure.code().equals(Exchange.MALFORMED);
    }
    boolean namesCause =
        switch (failure.code()) {
          case "STORE_UNREACHABLE" ->
              history.stores().stream().anyMatch(failure.detail()::contains);
          case "LEDGER_UNREACHABLE", "DEADLINE", "VERSION_GONE", "NOT_READY", "OVERLOADED" -> true;
          case Exchange.NOT_APPLIED, Exchange.OUTCOME_UNKNOWN -> !isQuery;
          default -> false;
        };
    return namesCause
        && (isQuery || failure.refused() || failure.outcome().equals(Exchange.OUTCOME_UNKNOWN));
  }
}
