package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Cancellation;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.RuleRequest;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.model.Forks;
import dev.hindsight.faults.model.Stock;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks how requests failed, when they were allowed to, and that the cluster came back. */
record Service(History history, Verdict verdict) {
  private static final long GRACE_SECONDS = 5;
  private static final long LATEST_REFUSAL_MICROS = 1_000_000;
  private static final long LONGEST_GAP_MICROS = 10_000_000;

  void check() {
    history.reads().forEach(this::check);
    for (Write write : history.writes()) {
      write.attempts().forEach(attempt -> check(write.change(), attempt));
    }
    history.backups().forEach(this::check);
    history.tokenRequests().forEach(this::check);
    history.ruleRequests().forEach(this::check);
    history.cancellations().forEach(this::check);
    for (Episode episode : history.episodes()) {
      verdict.expect(
          Promise.RECOVERS,
          episode.problems().isEmpty(),
          () -> episode.describe() + ": " + episode.problems());
      if (!episode.outage()) {
        checkGap(episode, history.attempts(), "no write was acknowledged");
        checkGap(episode, history.queries(), "no query was answered");
      }
    }
  }

  /** Refusals are allowed, but not of everything. */
  private void checkGap(Episode episode, Stream<Exchange> exchanges, String what) {
    long gap = episode.longestGap(exchanges);
    verdict.expect(
        Promise.AVAILABLE,
        gap <= LONGEST_GAP_MICROS,
        () -> episode.describe() + ": " + what + " for " + gap / 1000 + " ms");
  }

  private void check(Change change, Exchange attempt) {
    if (attempt.code().equals(Exchange.BY_COMMAND)) {
      return;
    }
    check(attempt, false, Exchange.DEADLINE_SECONDS);
    if (!metHealthyGateway(attempt)) {
      return;
    }
    Supplier<String> evidence = evidence(change.toString(), attempt);
    if (!change.isBulk()) {
      checkRefusal(attempt, evidence);
    }
    if (mustBeServed(attempt, history.stores())) {
      // The manual says that a split fails the loads which are under way.
      boolean metSplit =
          change.isBulk()
              && attempt.refused()
              && during(attempt).stream().anyMatch(Episode::splitsAShard);
      verdict.expect(
          Promise.WRITABLE, attempt.succeeded() || attempt.overloaded() || metSplit, evidence);
    }
  }

  private void check(Read read) {
    Exchange query = read.exchange();
    if (query.status() == 401 && isJudgedWithItsToken(query)) {
      return;
    }
    check(query, true, read.view().deadlineSeconds());
    if (!metHealthyGateway(query)) {
      return;
    }
    Supplier<String> evidence = evidence(read.view().describe() + " " + read.mode(), query);
    checkRefusal(query, evidence);
    if (mustBeServed(query, Forks.storesNeeded(read.view(), history.stores()))) {
      verdict.expect(Promise.AVAILABLE, query.succeeded() || query.overloaded(), evidence);
    }
  }

  private void check(Exchange exchange, boolean isQuery, int deadlineSeconds) {
    Supplier<String> evidence = evidence(isQuery ? "query" : "write", exchange);
    if (!exchange.succeeded()) {
      verdict.expect(Promise.EXPLICIT, isExplicit(exchange, isQuery), evidence);
    }
    if (metHealthyGateway(exchange)) {
      verdict.expect(
          Promise.PROMPT,
          exchange.micros() <= (deadlineSeconds + GRACE_SECONDS) * 1_000_000,
          evidence);
    }
  }

  private void check(Backup backup) {
    Exchange command = backup.exchange();
    if (!command.succeeded()) {
      boolean excused =
          !metHealthyGateway(command)
              || !mustBeServed(command, history.stores())
              || history.queries().anyMatch(query -> query.overloaded() && query.overlaps(command));
      verdict.expect(
          Promise.BACKUP,
          excused && !command.code().equals(Exchange.MALFORMED),
          evidence(backup.restored() ? "restore" : "backup", command));
    }
  }

  /** Whether it was right not to know the token is for {@link Tokens} to say. */
  private void check(TokenRequest request) {
    Exchange exchange = request.exchange();
    if (exchange.status() == 401 || request.confirmsRevocation()) {
      return;
    }
    boolean isQuery = request.verb() == TokenRequest.Verb.QUERY;
    check(exchange, isQuery, Exchange.DEADLINE_SECONDS);
    Supplier<String> evidence = evidence(request.verb() + " of token " + request.token(), exchange);
    checkRefusal(exchange, evidence);
    checkServed(isQuery ? Promise.AVAILABLE : Promise.WRITABLE, exchange, evidence);
  }

  private void check(RuleRequest request) {
    Exchange exchange = request.exchange();
    if (request.isRightlyRefused()) {
      return;
    }
    check(exchange, false, Exchange.DEADLINE_SECONDS);
    Supplier<String> evidence = evidence(request.verb() + " " + request.subject(), exchange);
    if (request.verb() != RuleRequest.Verb.FORBIDDEN_LOAD) {
      checkRefusal(exchange, evidence);
    }
    checkServed(Promise.WRITABLE, exchange, evidence);
  }

  private void checkServed(Promise promise, Exchange exchange, Supplier<String> evidence) {
    if (metHealthyGateway(exchange) && mustBeServed(exchange, history.stores())) {
      verdict.expect(promise, exchange.succeeded() || exchange.overloaded(), evidence);
    }
  }

  private void checkRefusal(Exchange exchange, Supplier<String> evidence) {
    if (exchange.overloaded() && metHealthyGateway(exchange)) {
      verdict.expect(Promise.QUICK, exchange.micros() <= LATEST_REFUSAL_MICROS, evidence);
    }
  }

  private void check(Cancellation cancellation) {
    Exchange listing = cancellation.listing();
    Exchange query = cancellation.query();
    if (wasHealthy(listing.gateway(), cancellation.start(), listing.end())) {
      boolean told = cancellation.hungUp() || (query != null && query.status() >= 400);
      verdict.expect(
          Promise.CANCELLED,
          told && !cancellation.stillListed(),
          evidence(cancellation.toString(), listing));
    }
  }

  private boolean isJudgedWithItsToken(Exchange query) {
    return history.tokenRequests().stream().anyMatch(request -> request.exchange().equals(query));
  }

  private List<Episode> during(Exchange exchange) {
    return history.episodes().stream().filter(episode -> episode.overlaps(exchange)).toList();
  }

  private boolean metHealthyGateway(Exchange exchange) {
    return wasHealthy(exchange.gateway(), exchange.start(), exchange.end());
  }

  private boolean wasHealthy(int gateway, long from, long to) {
    return history.faultsKnown()
        && history.episodes().stream()
            .noneMatch(e -> e.overlaps(from, to) && e.gateways().contains(gateway));
  }

  private boolean mustBeServed(Exchange exchange, List<String> stores) {
    return during(exchange).stream()
        .allMatch(episode -> !episode.outage() || episode.soundStores().containsAll(stores));
  }

  private Supplier<String> evidence(String what, Exchange exchange) {
    return () ->
        "%s [%s] during %s"
            .formatted(
                what,
                exchange.describe(),
                during(exchange).stream().map(Episode::describe).toList());
  }

  private boolean isExplicit(Exchange failure, boolean isQuery) {
    if (failure.status() == 0) {
      return !failure.code().equals(Exchange.MALFORMED);
    }
    boolean namesCause =
        switch (failure.code()) {
          case "STORE_UNREACHABLE" ->
              Stream.of(history.stores(), history.otherStores(), List.of(Stock.STORE))
                  .flatMap(List::stream)
                  .anyMatch(failure.detail()::contains);
          case "LEDGER_UNREACHABLE", "DEADLINE", "VERSION_GONE", "NOT_READY", "OVERLOADED" -> true;
          case Exchange.NOT_APPLIED, Exchange.OUTCOME_UNKNOWN -> !isQuery;
          default -> false;
        };
    return namesCause
        && (isQuery || failure.refused() || failure.outcome().equals(Exchange.OUTCOME_UNKNOWN));
  }
}
