package dev.hindsight.ledger.client;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient.RoundCounts;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.protocol.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Sends each round straight to the members while they offer room, and otherwise through relays.
 * Both routes read a majority of the same members, so they may mix and race. A node begins on its
 * relays, and returns to them for a while when the members are full, slow or out of its reach. Slow
 * relays never make room. See journal/direct-rounds.md. Thread-safe.
 */
final class RoundRouter {
  /** Beyond a few of the quickest rounds. It does not grow when all rounds become slow. */
  private static final long PATIENCE_NANOS = 100_000_000;

  private static final int ROUND_TRIPS = 3;
  private static final long SHORTEST_ABSENCE_NANOS = 1_000_000_000;
  private static final long LONGEST_ABSENCE_NANOS = 64 * SHORTEST_ABSENCE_NANOS;

  /** A direct round costs a node of one core 0.5 ms, which is a sixth of it at the brisk pace. */
  private static final double FULL_CORES = 0.85;

  private final MemberCalls members;
  private final FeedFollower follower;
  private final Relays relays;
  private final RelayedRounds relayed;
  private final Scheduler clock;

  /** This node has room when more in a hundred are invited. */
  private final int rank;

  private final boolean isRelay;
  private boolean hasRoom;
  private long absentUntilNanos;
  private long absenceNanos = SHORTEST_ABSENCE_NANOS;
  private long quickestNanos = Long.MAX_VALUE;
  private long directRounds;
  private long relayedRounds;

  RoundRouter(
      MemberCalls members, FeedFollower follower, Relays relays, Scheduler clock, long readerId) {
    this.members = members;
    this.follower = follower;
    this.relays = relays;
    this.clock = clock;
    relayed = new RelayedRounds(relays, follower);
    rank = Math.floorMod(readerId, RoundTerms.ALL);
    isRelay = Pacer.isRelay(readerId);
    absentUntilNanos = clock.nanos();
  }

  /** Runs one round. It is called at home, and the result completes there. */
  CompletableFuture<ReadRound.Result> run(
      ScheduledExecutorService home, long returnedBefore, long slackNanos) {
    long beganNanos = clock.nanos();
    boolean roomy = hasRoom();
    Supplier<CompletableFuture<ReadRound.Result>> ofMembers =
        () -> new ReadRound(members, follower, returnedBefore, home).run(slackNanos, roomy);
    Supplier<CompletableFuture<ReadRound.Result>> ofRelays =
        () -> relayed.run(home, slackNanos, ofMembers);
    return (roomy && !relays.used().isEmpty()
            ? race(ofMembers.get(), ofRelays, home)
            : ofRelays.get())
        .thenApply(result -> eased(heard(result, beganNanos)));
  }

  private ReadRound.Result eased(ReadRound.Result result) {
    RoundTerms terms = result.terms();
    long paceNanos = Pacer.forFullCores(terms.paceNanos());
    return result.relayed()
            || isRelay
            || paceNanos == terms.paceNanos()
            || clock.coreUse() < FULL_CORES
        ? result
        : new ReadRound.Result(
            result.catalog(), new RoundTerms(paceNanos, terms.roomPercent()), false);
  }

  /**
   * Relays are asked too if the members fail or keep it waiting. Then only their failure counts.
   */
  private CompletableFuture<ReadRound.Result> race(
      CompletableFuture<ReadRound.Result> direct,
      Supplier<CompletableFuture<ReadRound.Result>> ofRelays,
      ScheduledExecutorService home) {
    CompletableFuture<ReadRound.Result> first = new CompletableFuture<>();
    CompletableFuture<Boolean> givenUp = new CompletableFuture<>();
    givenUp
        .thenCompose(
            _ -> {
              stayAway();
              return ofRelays.get();
            })
        .thenAccept(first::complete)
        .exceptionally(
            failure -> {
              first.completeExceptionally(failure);
              return null;
            });
    Future<?> timer =
        home.schedule(() -> givenUp.complete(true), patienceNanos(), TimeUnit.NANOSECONDS);
    direct.whenComplete(
        (result, failure) -> {
          timer.cancel(false);
          if (failure == null) {
            if (!givenUp.isDone()) {
              cameInTime();
            }
            first.complete(result);
          } else if (HindsightException.of(failure).code() == ErrorCode.STORE_UNREACHABLE) {
            // That is the ledger's own answer, which relays would only repeat.
            first.completeExceptionally(failure);
          } else {
            givenUp.complete(true);
          }
        });
    return first;
  }

  synchronized RoundCounts counts(long reused) {
    return new RoundCounts(directRounds, relayedRounds, reused);
  }

  private synchronized boolean hasRoom() {
    return hasRoom;
  }

  private synchronized long patienceNanos() {
    return PATIENCE_NANOS + ROUND_TRIPS * quickestNanos;
  }

  private synchronized ReadRound.Result heard(ReadRound.Result result, long beganNanos) {
    long nowNanos = clock.nanos();
    quickestNanos = Math.min(quickestNanos, nowNanos - beganNanos);
    directRounds += result.relayed() ? 0 : 1;
    relayedRounds += result.relayed() ? 1 : 0;
    boolean invited = rank < result.terms().roomPercent();
    if (hasRoom && !invited) {
      absentUntilNanos = nowNanos + SHORTEST_ABSENCE_NANOS;
    }
    hasRoom = invited && nowNanos - absentUntilNanos >= 0;
    return result;
  }

  private synchronized void cameInTime() {
    absenceNanos = SHORTEST_ABSENCE_NANOS;
  }

  /** Each try in vain doubles the time until the next. */
  private synchronized void stayAway() {
    if (hasRoom) {
      hasRoom = false;
      absentUntilNanos = clock.nanos() + absenceNanos;
      absenceNanos = Math.min(LONGEST_ABSENCE_NANOS, 2 * absenceNanos);
    }
  }
}
