package dev.hindsight.ledger.protocol;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Offers one request to member after member until one answers it. An offer to a slow member stays
 * open while the next is tried, so neither a pause nor a slow disk makes it fail. On one thread.
 */
public final class AnyMemberRequest<T> {
  private static final long FIRST_RETRY_MILLIS = 25;

  private static final long LAST_RETRY_MILLIS = 250;

  private final MemberCalls members;
  private final byte[] request;
  private final long patienceMillis;
  private final Function<Decoder, T> reader;
  private final ScheduledExecutorService home = LoopTimers.current();
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Set<String> awaited = new HashSet<>();
  private List<String> order;
  private int turn;
  private long retryMillis = FIRST_RETRY_MILLIS;
  private long leftMillis;
  private int offers;

  private @Nullable Future<?> timer;
  private String lastFailure = "no reply in time";

  public AnyMemberRequest(
      MemberCalls members,
      byte[] request,
      long patienceMillis,
      long limitMillis,
      Function<Decoder, T> reader) {
    this.members = members;
    this.request = request;
    this.patienceMillis = patienceMillis;
    this.leftMillis = limitMillis;
    this.reader = reader;
    order = members.preferred();
  }

  /** Fails as {@code LEDGER_UNREACHABLE}, or with a member's final refusal. */
  public CompletableFuture<T> run() {
    LoopTimers.run(home, this::offer);
    return result;
  }

  private void offer() {
    if (leftMillis <= 0) {
      result.completeExceptionally(
          new HindsightException(
              ErrorCode.LEDGER_UNREACHABLE,
              "the ledger " + members.names() + " does not answer: " + lastFailure));
      return;
    }
    offerAfter(patienceMillis);
    if (awaited.containsAll(order)) {
      return;
    }
    if (order != members.preferred()) {
      // Another request has found the member that answers.
      order = members.preferred();
      turn = 0;
    }
    while (awaited.contains(order.get(turn % order.size()))) {
      turn++;
    }
    String member = order.get(turn++ % order.size());

    awaited.add(member);
    int offer = ++offers;
    members
        .call(member, request, leftMillis)
        .whenComplete(
            (reply, failure) ->
                LoopTimers.run(
                    home,
                    () -> {
                      awaited.remove(member);
                      if (result.isDone()) {
                        return;
                      }
                      try {
                        if (failure == null) {
                          members.prefer(List.of(member));
                          requireNonNull(timer).cancel(false);
                          result.complete(reader.apply(new Decoder(reply)));
                          return;
                        }
                        note(HindsightException.of(failure));
                        if (offer == offers) {
                          requireNonNull(timer).cancel(false);
                          offerAfter(offer < order.size() ? 0 : backOff());
                        }
                      } catch (HindsightException refusal) {
                        requireNonNull(timer).cancel(false);
                        result.completeExceptionally(refusal);
                      }
                    }));
  }

  private long backOff() {
    long millis = retryMillis;
    retryMillis = Math.min(2 * millis, LAST_RETRY_MILLIS);
    return millis;
  }

  /** Throws a failure that asking again would not mend. */
  private void note(HindsightException failure) {
    lastFailure = failure.getMessage();
    switch (failure.code()) {
      case NODE_UNREACHABLE, WRITE_OUTCOME_UNKNOWN, INTERNAL, NOT_READY -> {}
      default -> throw failure;
    }
  }

  /** Only waits that run their course count towards the limit, so a pause here uses none of it. */
  private void offerAfter(long millis) {
    timer =
        home.schedule(
            () -> {
              leftMillis -= millis;
              offer();
            },
            millis,
            TimeUnit.MILLISECONDS);
  }
}
