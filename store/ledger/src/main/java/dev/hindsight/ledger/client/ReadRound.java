package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.News;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One leaderless read, on one thread.
 *
 * <ol>
 *   <li>Ask a majority which version they know. One of them knows every version that was
 *       acknowledged or returned before the round began.
 *   <li>Bring the catalog to at least the highest answer.
 *   <li>Return it once a majority knows its version, telling those that do not, so that no later
 *       round can return less.
 * </ol>
 *
 * <p>The other members are asked only when one of the first fails or is slow. A majority that knows
 * less than an earlier round returned has lost its data, and is neither believed nor told. Nor is a
 * member of another history, however far that has got.
 */
final class ReadRound {
  record Result(Catalog catalog, long paceNanos) {}

  private static final long HEDGE_NANOS = 4_000_000;
  private static final long RETRY_MILLIS = 20;

  /** Retries are counted, not timed, so that a pause of this process fails nothing. */
  private static final int RETRIES = 100;

  private static final int FIRST_CATALOG_RETRIES = 400;

  private static final long CALL_TIMEOUT_MILLIS = 10_000;

  private final MemberCalls members;
  private final CatalogCopy copy;
  private final long readerId;
  private final long returnedBefore;
  private final ScheduledExecutorService home;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final Map<String, Long> known = new HashMap<>();
  private final Set<String> awaited = new HashSet<>();

  /** The members that wait to hear a store. */
  private final Set<String> unconfirmed = new HashSet<>();

  private long target = Long.MAX_VALUE;
  private long paceNanos;
  private @Nullable Catalog chosen;
  private @Nullable Future<?> timer;
  private boolean askedAll;

  private String lastFailure = "no reply in time";

  ReadRound(
      MemberCalls members,
      CatalogCopy copy,
      long readerId,
      long returnedBefore,
      ScheduledExecutorService home) {
    this.members = members;
    this.copy = copy;
    this.readerId = readerId;
    this.returnedBefore = returnedBefore;
    this.home = home;
  }

  /** A ledger that is known to be busy is given that much longer before more members are asked. */
  CompletableFuture<Result> run(long slackNanos) {
    timer = home.schedule(() -> retry(RETRIES), HEDGE_NANOS + slackNanos, TimeUnit.NANOSECONDS);
    members.preferred().subList(0, members.majority()).forEach(this::ask);
    return result;
  }

  private void retry(int left) {
    // A first catalog of very many names takes seconds to send. The calls have a limit of their
    // own.
    boolean fetching = returnedBefore < 0 && awaited.size() + known.size() >= members.majority();
    if (left <= (fetching ? -FIRST_CATALOG_RETRIES : 0)) {
      result.completeExceptionally(
          new HindsightException(
              ErrorCode.LEDGER_UNREACHABLE,
              "no majority of the ledger " + members.names() + " answers: " + lastFailure));
      return;
    }
    timer = home.schedule(() -> retry(left - 1), RETRY_MILLIS, TimeUnit.MILLISECONDS);
    askAll();
  }

  private void askAll() {
    askedAll = true;
    members.names().stream().filter(member -> !confirms(member)).forEach(this::ask);
  }

  private boolean confirms(String member) {
    return chosen != null && known.getOrDefault(member, -1L) >= chosen.version();
  }

  private void ask(String member) {
    if (result.isDone() || !awaited.add(member)) {
      return;
    }
    Long itsVersion = known.get(member);
    News writeBack = itsVersion == null || chosen == null ? News.NONE : copy.after(itsVersion);
    byte[] request =
        writeBack
            .encode(
                LedgerRequest.READ.begin().fixed(readerId).signed(copy.version()).fixed(copy.era()))
            .toBytes();
    members
        .call(member, request, CALL_TIMEOUT_MILLIS)
        .whenComplete(
            (reply, failure) ->
                LoopTimers.run(
                    home,
                    () -> {
                      awaited.remove(member);
                      if (failure == null) {
                        answered(member, new Decoder(reply));
                      } else {
                        failed(member, HindsightException.of(failure));
                      }
                    }));
  }

  private void failed(String member, HindsightException cause) {
    lastFailure = cause.getMessage();
    if (cause.code() == ErrorCode.STORE_UNREACHABLE
        && unconfirmed.add(member)
        && members.names().size() - unconfirmed.size() < members.majority()) {
      requireNonNull(timer).cancel(false);
      result.completeExceptionally(cause);
    } else if (!askedAll) {
      askAll();
    }
  }

  private void answered(String member, Decoder reply) {
    paceNanos = Math.max(paceNanos, reply.number());
    if (!copy.accepts(reply)) {
      failed(
          member,
          new HindsightException(ErrorCode.NOT_READY, "it lacks commits that this node has seen"));
      return;
    }
    News news = News.decode(reply);
    if (reply.hasMore() && copy.wants(reply.number())) {
      copy.jumpTo(Catalog.decode(reply));
    }
    copy.follow(news);
    known.merge(member, news.known(), Math::max);
    if (target == Long.MAX_VALUE && known.size() >= members.majority()) {
      long highest = Collections.max(known.values());
      if (highest >= returnedBefore) {
        target = highest;
      } else {
        lastFailure = "it has gone back to version " + highest;
      }
    }
    if (chosen == null && copy.version() >= target) {
      chosen = copy.catalog();
    }
    if (chosen == null || result.isDone()) {
      return;
    }
    List<String> confirming = known.keySet().stream().filter(this::confirms).toList();
    if (confirming.size() >= members.majority()) {
      requireNonNull(timer).cancel(false);
      members.prefer(confirming);
      result.complete(new Result(chosen, paceNanos));
    } else {
      List.copyOf(known.keySet()).stream().filter(behind -> !confirms(behind)).forEach(this::ask);
    }
  }
}
