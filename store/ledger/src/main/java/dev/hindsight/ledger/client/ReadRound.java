package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.client.FeedFollower.Answer;
import dev.hindsight.ledger.client.FeedFollower.Parent;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.ledger.protocol.RoundTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One leaderless read, on one thread.
 *
 * <ol>
 *   <li>Ask a majority which version they know. One of them knows every version that was
 *       acknowledged or returned before the round began.
 *   <li>Bring the catalog to at least the highest answer of some majority. The feed has usually
 *       done that, or does with the tail that the parent adds to its answer.
 *   <li>Return it once a majority knows its version, telling those that do not, so that no later
 *       round can return less.
 * </ol>
 *
 * <p>Where the members have room, one more is asked, so that a short stall of any delays nothing.
 * The others are asked only when the first fail or are slow, and then take their places. A majority
 * that knows less than an earlier round returned has lost its data, and is neither believed nor
 * told. Nor is a member of another history, however far that has got. A majority must be of one
 * era, and include no process that another member knows to have been replaced.
 */
final class ReadRound {
  record Result(Catalog catalog, RoundTerms terms, boolean relayed) {}

  private static final long HEDGE_NANOS = 4_000_000;
  private static final long RETRY_MILLIS = 20;

  /** Retries are counted, not timed, so that a pause of this process fails nothing. */
  private static final int RETRIES = 100;

  private static final int FIRST_CATALOG_RETRIES = 400;
  private static final long CALL_TIMEOUT_MILLIS = 10_000;

  /** What the round knows of one member. */
  private static final class Witness {
    final Parent parent;
    @Nullable Answer last;
    long known = -1;
    int questions;
    boolean awaited;
    boolean gaveTail;

    /** It has failed to bring the changes that it knows of. */
    boolean barren;

    /** It waits to hear a store. */
    boolean unconfirmed;

    Witness(String name) {
      parent = new Parent(name, false);
    }
  }

  private final MemberCalls members;
  private final FeedFollower follower;
  private final FollowedCatalog followed;
  private final long returnedBefore;
  private final ScheduledExecutorService home;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final List<Witness> witnesses = new ArrayList<>();

  private long target = Long.MAX_VALUE;
  private RoundTerms terms = RoundTerms.OPEN;
  private boolean asksSpare;
  private long versionAtRetry;
  private @Nullable Catalog chosen;
  private @Nullable Future<?> timer;
  private boolean askedAll;
  private boolean fetching;
  private String lastFailure = "no reply in time";

  ReadRound(
      MemberCalls members,
      FeedFollower follower,
      long returnedBefore,
      ScheduledExecutorService home) {
    this.members = members;
    this.follower = follower;
    this.returnedBefore = returnedBefore;
    this.home = home;
    followed = follower.followed;
    members.preferred().forEach(name -> witnesses.add(new Witness(name)));
  }

  /**
   * @param slackNanos how much longer a ledger that is known to be busy is given, before more
   *     members are asked
   * @param roomy whether to ask one more than a majority, if that still leaves one out
   */
  CompletableFuture<Result> run(long slackNanos, boolean roomy) {
    timer = home.schedule(() -> retry(RETRIES), HEDGE_NANOS + slackNanos, TimeUnit.NANOSECONDS);
    asksSpare = roomy && members.majority() + 1 < witnesses.size();
    List<Witness> first = witnesses.subList(0, members.majority() + (asksSpare ? 1 : 0));
    Witness parent = parentAmong(first);
    // Any majority of them must include one that brings the tail.
    Witness second = asksSpare ? first.get(first.getFirst() == parent ? 1 : 0) : parent;
    first.forEach(witness -> ask(witness, witness == parent || witness == second));
    return result;
  }

  private Witness parentAmong(List<Witness> some) {
    Parent current = follower.parent();
    for (Witness witness : some) {
      if (witness.parent.equals(current)) {
        return witness;
      }
    }
    return some.getFirst();
  }

  private void retry(int left) {
    // A first catalog of very many names takes seconds to send. The calls have their own limit.
    boolean mayBeSending =
        returnedBefore < 0 && count(each -> each.awaited || each.known >= 0) >= members.majority();
    if (left <= (mayBeSending ? -FIRST_CATALOG_RETRIES : 0)) {
      result.completeExceptionally(
          new HindsightException(
              ErrorCode.LEDGER_UNREACHABLE,
              "no majority of the ledger " + members.names() + " answers: " + lastFailure));
      return;
    }
    int next = fetching && followed.version() > versionAtRetry ? RETRIES : left - 1;
    versionAtRetry = followed.version();
    timer = home.schedule(() -> retry(next), RETRY_MILLIS, TimeUnit.MILLISECONDS);
    if (!fetching) {
      witnesses.forEach(witness -> witness.barren = false);
    }
    askAll();
  }

  private int count(Predicate<Witness> wanted) {
    int count = 0;
    for (Witness witness : witnesses) {
      count += wanted.test(witness) ? 1 : 0;
    }
    return count;
  }

  private void askAll() {
    askedAll = true;
    for (Witness witness : witnesses) {
      if (!confirms(witness)) {
        ask(witness, chosen == null && !fetching);
      }
    }
  }

  /** The catalog may have jumped to another era since the member answered. */
  private boolean confirms(Witness witness) {
    return chosen != null
        && witness.known >= chosen.version()
        && requireNonNull(witness.last).sender().agreesWith(chosen)
        && !isReplaced(witness);
  }

  private static boolean shareAnEra(Witness one, Witness other) {
    return one.last != null && other.last != null && one.last.era() == other.last.era();
  }

  private boolean isReplaced(Witness witness) {
    return count(
            other ->
                shareAnEra(witness, other)
                    && requireNonNull(witness.last)
                        .identity()
                        .isOutdatedBy(requireNonNull(other.last).identity()))
        > 0;
  }

  private void ask(Witness witness, boolean wantsTail) {
    if (result.isDone() || witness.awaited) {
      return;
    }
    witness.awaited = true;
    witness.questions++;
    CommitBatch writeBack =
        witness.known < 0 || chosen == null ? CommitBatch.NONE : followed.after(witness.known);
    RoundQuestion question = follower.question(wantsTail, writeBack);
    members
        .callInRound(witness.parent.node(), question.toBytes(), CALL_TIMEOUT_MILLIS)
        .thenApply(reply -> follower.answer(witness.parent, question, reply))
        .whenComplete(
            (answer, failure) ->
                LoopTimers.run(
                    home,
                    () -> {
                      witness.awaited = false;
                      if (failure == null) {
                        witness.gaveTail |= wantsTail;
                        answered(witness, answer);
                      } else {
                        failed(witness, HindsightException.of(failure));
                      }
                    }));
  }

  private void failed(Witness witness, HindsightException cause) {
    lastFailure = cause.getMessage();
    witness.unconfirmed |= cause.code() == ErrorCode.STORE_UNREACHABLE;
    if (count(each -> !each.unconfirmed) < members.majority()) {
      requireNonNull(timer).cancel(false);
      result.completeExceptionally(cause);
    } else if (!askedAll) {
      askAll();
    }
  }

  private void answered(Witness witness, Answer answer) {
    terms = terms.and(answer.terms());
    witness.last = answer;
    witness.known = answer.known();
    if (chosen == null) {
      aim();
    }
    advance();
  }

  /**
   * Any majority's highest answer will do. The lowest such does not depend on a member that alone
   * has the newest changes, and has paused since it answered.
   */
  private void aim() {
    for (Witness witness : witnesses) {
      long version = witness.known;
      if (isReplaced(witness)) {
        lastFailure = witness.parent.node() + " has been replaced by another process";
      } else if (count(
              each -> shareAnEra(witness, each) && each.known <= version && !isReplaced(each))
          >= members.majority()) {
        if (version >= returnedBefore) {
          target = Math.min(target, version);
        } else {
          lastFailure = "it has gone back to version " + version;
        }
      }
    }
  }

  private void advance() {
    if (result.isDone() || target == Long.MAX_VALUE) {
      return;
    }
    if (chosen == null && followed.version() >= target) {
      chosen = followed.catalog();
    }
    if (chosen == null) {
      catchUp();
    } else if (count(this::confirms) >= members.majority()) {
      finish(chosen);
    } else {
      for (Witness witness : witnesses) {
        if (witness.known >= 0 && witness.known < chosen.version()) {
          ask(witness, false);
        }
      }
    }
  }

  private void catchUp() {
    if (fetching) {
      return;
    }
    List<Witness> sources =
        witnesses.stream()
            .filter(each -> each.gaveTail && !each.barren && each.known > followed.version())
            .toList();
    if (sources.isEmpty()) {
      // The parent was a moment behind. By now it has most likely heard, and needs no telling.
      for (Witness witness : witnesses) {
        if (witness.known >= 0 && witness.questions == 1) {
          ask(witness, true);
        }
      }
      return;
    }
    Witness source = parentAmong(sources);
    fetching = true;
    follower
        .reach(source.parent, Math.min(target, source.known))
        .thenAccept(
            reached ->
                LoopTimers.run(
                    home,
                    () -> {
                      fetching = false;
                      if (!reached) {
                        source.barren = true;
                        lastFailure = source.parent.node() + " does not send its commits";
                      }
                      advance();
                    }));
  }

  private void finish(Catalog catalog) {
    requireNonNull(timer).cancel(false);
    List<Witness> confirming = new ArrayList<>(witnesses);
    confirming.removeIf(witness -> !confirms(witness));
    if (askedAll) {
      members.prefer(confirming.stream().map(witness -> witness.parent.node()).toList());
    }
    follower.confirm(catalog.version());
    // A parent that was merely the last of those asked stays the parent.
    follower.adopt(
        parentAmong(
                asksSpare && !askedAll ? witnesses.subList(0, members.majority() + 1) : confirming)
            .parent);
    result.complete(new Result(catalog, terms, false));
  }
}
