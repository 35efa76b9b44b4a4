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
import dev.hindsight.faults.model.Stock;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks how requests failed, when they were allowed to, and that the cluster came back. */
record Service(History history, Excuses excuses, Verdict verdict) {
  private static final long GRACE_SECONDS = 5;
  private static final long LATEST_REFUSAL_MICROS = 1_000_000;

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
        gap <= Episode.LONGEST_GAP_MICROS,
        () -> episode.describe() + ": " + what + " for " + gap / 1000 + " ms");
  }

  private void check(Change change, Exchange attempt) {
    if (attempt.code().equals(Exchange.BY_COMMAND)) {
      return;
    }
    check(attempt, false, Exchange.DEADLINE_SECONDS);
    if (excuses.isHit(attempt)) {
      return;
    }
    Supplier<String> evidence = evidence(change.toString(), attempt);
    if (!change.isBulk()) {
      checkRefusal(attempt, evidence);
    }
    checkServed(Promise.WRITABLE, attempt, Needs.of(change, history), evidence);
  }

  private void check(Read read) {
    Exchange query = read.exchange();
    if (query.status() == 401 && isJudgedWithItsToken(query)) {
      return;
    }
    check(query, true, read.view().deadlineSeconds() + read.waitSeconds());
    if (excuses.isHit(query)) {
      return;
    }
    Supplier<String> evidence = evidence(read.view().describe() + " " + read.mode(), query);
    checkRefusal(query, read.waitSeconds(), evidence);
    Read.Past past = read.past();
    if (past == null
        || !query.code().equals("VERSION_GONE")
        || !excuses.mayEndVersions(past.micros(), query.end())) {
      checkServed(Promise.AVAILABLE, query, Needs.of(read.view(), history), evidence);
    }
  }

  private void check(Exchange exchange, boolean isQuery, int deadlineSeconds) {
    Supplier<String> evidence = evidence(isQuery ? "query" : "write", exchange);
    if (!exchange.succeeded()) {
      verdict.expect(Promise.EXPLICIT, isExplicit(exchange, isQuery), evidence);
    }
    if (!excuses.isHit(exchange)) {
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
          backup.kind() == Backup.Kind.RESTORE_TO_TIME
              ? excuses.mayLeaveAGap(command.start(), command.end(), true)
                  || excuses.mayBeMistimed(backup)
              : excuses.isHit(command)
                  || excuses.lacksAMajority(command, new Needs(false, history.allStores()))
                  || excuses.wasRefusedLikeOthers(command);
      verdict.expect(
          Promise.BACKUP,
          excused && !command.code().equals(Exchange.MALFORMED),
          evidence(backup.kind().toString(), command));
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
    checkServed(
        isQuery ? Promise.AVAILABLE : Promise.WRITABLE,
        exchange,
        new Needs(!isQuery, history.stores()),
        evidence);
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
    checkServed(Promise.WRITABLE, exchange, new Needs(true, history.stores()), evidence);
  }

  private void checkServed(
      Promise promise, Exchange exchange, Needs needs, Supplier<String> evidence) {
    if (!excuses.isHit(exchange) && !excuses.lacksAMajority(exchange, needs)) {
      verdict.expect(
          promise, exchange.succeeded() || excuses.isRefusedForOverload(exchange), evidence);
    }
  }

  private void checkRefusal(Exchange exchange, Supplier<String> evidence) {
    checkRefusal(exchange, 0, evidence);
  }

  /** A read that waits for a change is admitted anew each time that it runs. */
  private void checkRefusal(Exchange exchange, int waitSeconds, Supplier<String> evidence) {
    if (exchange.overloaded() && !excuses.isHit(exchange)) {
      verdict.expect(
          Promise.QUICK,
          exchange.micros() <= LATEST_REFUSAL_MICROS + waitSeconds * 1_000_000L,
          evidence);
    }
  }

  private void check(Cancellation cancellation) {
    Exchange listing = cancellation.listing();
    Exchange query = cancellation.query();
    if (!excuses.isHit(listing.gateway(), cancellation.start(), listing.end())) {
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
              Stream.of(history.allStores(), List.of(Stock.STORE))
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
