package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.client.FeedFollower.Answer;
import dev.hindsight.ledger.client.FeedFollower.Parent;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.ledger.protocol.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Brings one node's catalog up to its relays' snapshots. Only the question for the version goes to
 * a second relay when the first is slow. Thread-safe.
 */
final class RelayedRounds {
  /** Beyond twice a round's usual time, which includes the wait for the relay's own round. */
  private static final long FIRST_HEDGE_NANOS = 4_000_000;

  private static final long CALL_TIMEOUT_MILLIS = 4_000;

  /** How often a round begins again because the feed has stopped. */
  private static final int ATTEMPTS = 8;

  /** A first catalog of very many names takes seconds to send. */
  private static final int FIRST_CATALOG_ATTEMPTS = 32;

  /** How often a relay is asked in a row while a member's commits overtake its answers. */
  private static final int OVERTAKEN_QUESTIONS = 8;

  private static final long REST_MILLIS = 20;

  /** What remains to be done once a relay has named a version, or the members have served. */
  private interface Rest extends Supplier<CompletableFuture<Optional<ReadRound.Result>>> {}

  private final Relays relays;
  private final FeedFollower follower;
  private final FollowedCatalog followed;

  RelayedRounds(Relays relays, FeedFollower follower) {
    this.relays = relays;
    this.follower = follower;
    followed = follower.followed;
  }

  /** The result completes at home. */
  CompletableFuture<ReadRound.Result> run(
      ScheduledExecutorService home,
      long slackNanos,
      Supplier<CompletableFuture<ReadRound.Result>> direct) {
    return relays.used().isEmpty()
        ? direct.get()
        : run(home, slackNanos, direct, followed.version() < 0 ? FIRST_CATALOG_ATTEMPTS : ATTEMPTS);
  }

  private CompletableFuture<ReadRound.Result> run(
      ScheduledExecutorService home,
      long slackNanos,
      Supplier<CompletableFuture<ReadRound.Result>> direct,
      int attempts) {
    // Connections are new at first, and so are the relays' catalogs.
    long firstNanos = followed.version() < 0 ? RelayedRequest.HEDGE_NANOS : FIRST_HEDGE_NANOS;
    return new RelayedRequest<Rest>(
            relays,
            home,
            new RelayedRequest.Patience(firstNanos + slackNanos, slackNanos, false),
            relay -> ask(new Parent(relay, true), home, OVERTAKEN_QUESTIONS),
            () ->
                direct
                    .get()
                    .thenApply(
                        result -> () -> CompletableFuture.completedFuture(Optional.of(result))))
        .run()
        .thenCompose(Rest::get)
        .thenCompose(
            result -> {
              if (result.isPresent()) {
                return CompletableFuture.completedFuture(result.get());
              }
              if (attempts == 1) {
                throw new HindsightException(
                    ErrorCode.LEDGER_UNREACHABLE,
                    "the relays " + relays.used() + " do not send the ledger's commits");
              }
              CompletableFuture<Boolean> rested = new CompletableFuture<>();
              home.schedule(() -> rested.complete(true), REST_MILLIS, TimeUnit.MILLISECONDS);
              return rested.thenCompose(_ -> run(home, slackNanos, direct, attempts - 1));
            });
  }

  private CompletableFuture<Rest> ask(Parent relay, ScheduledExecutorService home, int questions) {
    RoundQuestion question = follower.question(true, CommitBatch.NONE);
    long confirmedBefore = follower.confirmed();
    return relays
        .call(relay.node(), question.toBytes(), CALL_TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && HindsightException.of(failure).code() == ErrorCode.OVERLOADED) {
                follower.parentIsBehind();
              }
            })
        .thenCompose(
            reply -> {
              Answer answer = follower.answer(relay, question, reply);
              boolean isOvertaken = followed.version() > follower.confirmed();
              if (isOvertaken && answer.known() >= confirmedBefore && questions > 1) {
                // That is no fault of the relay's, and that member may be the only one in reach.
                follower.adopt(relay);
                return ask(relay, home, questions - 1);
              }
              if (answer.known() < confirmedBefore || isOvertaken) {
                // The ledger has lost commits, or a member told of a version that a later round
                // might miss.
                throw new HindsightException(
                    ErrorCode.NOT_READY,
                    relay.node() + " is at version " + answer.known() + ", behind this node");
              }
              return CompletableFuture.<Rest>completedFuture(() -> catchUp(relay, answer, home));
            });
  }

  private CompletableFuture<Optional<ReadRound.Result>> catchUp(
      Parent relay, Answer answer, ScheduledExecutorService home) {
    return followed.version() >= answer.known()
        ? CompletableFuture.completedFuture(result(relay, answer))
        : follower
            .reach(relay, answer.known())
            .thenApplyAsync(_ -> result(relay, answer), new Scheduler.Loop(home));
  }

  private Optional<ReadRound.Result> result(Parent relay, Answer answer) {
    Catalog catalog = followed.catalog();
    if (catalog == null
        || catalog.version() < answer.known()
        || !answer.sender().agreesWith(catalog)) {
      relays.suspect(relay.node());
      return Optional.empty();
    }
    follower.adopt(relay);
    return catalog.version() > follower.confirmed()
        ? Optional.empty()
        : Optional.of(new ReadRound.Result(catalog, answer.terms(), true));
  }
}
