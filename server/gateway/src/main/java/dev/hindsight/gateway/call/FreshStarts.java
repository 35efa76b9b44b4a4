package dev.hindsight.gateway.call;

import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.admission.Lane;
import dev.hindsight.gateway.admission.MemoryTurn;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Recipient;
import dev.hindsight.wire.Fiber;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Begins a call's work again, until its deadline, if something finds no room for it and it is not
 * to be refused. Only an answer that has begun cannot. While it waits for memory it holds its text
 * alone, and no place in a lane.
 */
final class FreshStarts {
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long BEHIND_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Exchange exchange;
  private final LanePosition position;
  private final MemoryTurn turn;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private boolean ranShort;

  FreshStarts(Exchange exchange, LanePosition position, MemoryTurn turn) {
    this.exchange = exchange;
    this.position = position;
    this.turn = turn;
  }

  /** Gives the work's result, and runs {@code forget} after each try that is to be repeated. */
  <T> T run(Supplier<T> work, Runnable forget) {
    try {
      while (true) {
        try {
          return work.get();
        } catch (HindsightException lack) {
          if (!beginsAgainAfter(lack)) {
            throw lack;
          }
          exchange.answerWith(() -> {});
          forget.run();
          position.abandonRuns();
          pauseAfter(lack);
        }
      }
    } finally {
      if (ranShort) {
        turn.giveUp(exchange.memory());
        turn.leave(exchange.memory());
      }
    }
  }

  private boolean beginsAgainAfter(HindsightException lack) {
    if (lack.code() != ErrorCode.OVERLOADED
        || lack instanceof Lane.Refusal
        || exchange.response().isCommitted()) {
      return false;
    }
    boolean young = exchange.mayRefuse();
    if (!(lack instanceof MemoryAccount.Spent)) {
      return !young;
    }
    ranShort = true;
    boolean patient =
        TimeUnit.NANOSECONDS.toMillis(position.timeoutNanos()) >= MemoryTurn.PATIENT_MILLIS;
    return (patient || !young) && turn.tryJoin(exchange.memory(), young, System.nanoTime());
  }

  private void pauseAfter(HindsightException lack) {
    turn.giveUp(exchange.memory());
    long nanos = ThreadLocalRandom.current().nextLong(pauseNanos);
    pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    switch (lack) {
      case MemoryAccount.Spent _ -> position.standAside(() -> awaitMemory(nanos));
      case Recipient.Behind _ -> position.standAside(() -> awaitClient(lack, nanos));
      case OutsideWaits.Crowded crowded -> position.standAside(() -> awaitShare(crowded, nanos));
      // Its place holds newer requests back from whatever is overloaded.
      default -> sleep(nanos);
    }
  }

  private void awaitMemory(long nanos) {
    exchange.memory().expectNothing();
    sleep(nanos);
    while (!turn.tryTake(exchange.memory(), System.nanoTime())) {
      sleep(ThreadLocalRandom.current().nextLong(LOOK_NANOS));
    }
  }

  private void awaitClient(HindsightException lack, long nanos) {
    long start = System.nanoTime();
    do {
      // The client may be waiting for this answer before it reads the others.
      if (System.nanoTime() - start > BEHIND_PATIENCE_NANOS) {
        throw lack;
      }
      sleep(LOOK_NANOS + nanos);
    } while (!exchange.recipient().hasRoom());
  }

  private void awaitShare(OutsideWaits.Crowded crowded, long nanos) {
    do {
      sleep(LOOK_NANOS + nanos);
    } while (!crowded.isOver());
  }

  private void sleep(long nanos) {
    Fiber.sleepNanos(Clock.realNanos(Duration.ofNanos(nanos)));
    exchange.check();
  }
}
