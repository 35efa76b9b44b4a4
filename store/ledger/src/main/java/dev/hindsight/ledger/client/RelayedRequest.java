package dev.hindsight.ledger.client;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LoopTimers;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read or look-up through relays, on one thread. When a relay fails or is slow the next is
 * asked too, and then the members if {@link Relays} allows it. The first answer is taken.
 */
final class RelayedRequest<T> {
  /**
   * @param firstNanos how long the first relay gets before another is asked
   * @param slackNanos what each further relay gets, beyond {@link #HEDGE_NANOS}
   * @param held whether a relay that is working may hold the request, so silence proves nothing
   */
  record Patience(long firstNanos, long slackNanos, boolean held) {}

  static final long HEDGE_NANOS = 300_000_000;

  private static final long REST_NANOS = 100_000_000;

  /** Counted, not timed, so that a pause of this process fails nothing. */
  private static final int RESTS = 17;

  private final Relays relays;
  private final ScheduledExecutorService home;
  private final Patience patience;
  private final Function<String, CompletableFuture<T>> through;
  private final Supplier<CompletableFuture<T>> direct;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Set<String> awaited = new LinkedHashSet<>();
  private final Set<String> failed = new HashSet<>();
  private @Nullable Future<?> timer;
  private @Nullable String newest;
  private int rests;
  private String lastFailure = "no reply in time";

  RelayedRequest(
      Relays relays,
      ScheduledExecutorService home,
      Patience patience,
      Function<String, CompletableFuture<T>> through,
      Supplier<CompletableFuture<T>> direct) {
    this.relays = relays;
    this.home = home;
    this.patience = patience;
    this.through = through;
    this.direct = direct;
  }

  /** Fails as {@code LEDGER_UNREACHABLE}, or as the members' request does. */
  CompletableFuture<T> run() {
    if (relays.used().isEmpty()) {
      return direct.get();
    }
    LoopTimers.run(home, this::step);
    return result;
  }

  private void step() {
    cancelTimer();
    Optional<String> next = unasked().stream().findFirst();
    if (next.isEmpty()) {
      rest();
      return;
    }
    boolean first = newest == null;
    newest = next.get();
    after(first ? patience.firstNanos : HEDGE_NANOS + patience.slackNanos, this::step);
    ask(next.get());
  }

  /** Every relay has been asked. Those that have failed are asked again now and then. */
  private void rest() {
    newest = null;
    relays.noneHelped();
    if (relays.mayBeBypassed()) {
      direct
          .get()
          .whenComplete((answer, failure) -> LoopTimers.run(home, () -> end(answer, failure)));
    } else if (rests++ >= RESTS && !relays.areAllSilent()) {
      result.completeExceptionally(
          new HindsightException(
              ErrorCode.LEDGER_UNREACHABLE,
              "the ledger does not answer through the relays "
                  + relays.used()
                  + ": "
                  + lastFailure));
    } else {
      after(REST_NANOS, this::rest);
      if (rests > 1) {
        failed.clear();
        unasked().forEach(this::ask);
      }
    }
  }

  private List<String> unasked() {
    return relays.worthAsking().stream()
        .filter(relay -> !awaited.contains(relay) && !failed.contains(relay))
        .toList();
  }

  private void ask(String relay) {
    awaited.add(relay);
    through
        .apply(relay)
        .whenComplete(
            (answer, failure) -> LoopTimers.run(home, () -> returned(relay, answer, failure)));
  }

  private void returned(String relay, T answer, @Nullable Throwable failure) {
    if (failure == null) {
      relays.heard();
      // Those that were asked later have not had their time.
      awaited.retainAll(awaited.stream().takeWhile(earlier -> !earlier.equals(relay)).toList());
      end(answer, null);
      return;
    }
    if (HindsightException.of(failure).code() == ErrorCode.STORE_UNREACHABLE) {
      // That is the ledger's own answer.
      relays.heard();
      end(answer, failure);
      return;
    }
    awaited.remove(relay);
    failed.add(relay);
    lastFailure = HindsightException.of(failure).getMessage();
    relays.suspect(relay);
    if (relay.equals(newest) && !result.isDone()) {
      step();
    }
  }

  private void end(T answer, @Nullable Throwable failure) {
    if (result.isDone()) {
      return;
    }
    cancelTimer();
    if (failure != null) {
      result.completeExceptionally(failure);
      return;
    }
    if (!patience.held) {
      awaited.forEach(relays::suspect);
    }
    result.complete(answer);
  }

  private void after(long nanos, Runnable task) {
    timer = home.schedule(task, nanos, TimeUnit.NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
