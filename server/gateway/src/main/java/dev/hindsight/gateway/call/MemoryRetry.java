package dev.hindsight.gateway.call;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.OutOfRoom;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.gateway.admission.Permits;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Recipient;
import dev.hindsight.gateway.http.RunScope;
import dev.hindsight.wire.Fiber;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Begins a call's work again, until its deadline, if something finds no room for it and it is not
 * to be refused. Only an answer that has begun cannot. While it waits it holds its text alone.
 *
 * <p>It also begins again, a few times, if replicas have given up a snapshot that its client did
 * not ask for, as they do on a full disk.
 */
final class MemoryRetry {
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** So many requests that run short of memory together are no overload. */
  private static final int FEW = 4;

  private static final int LIMIT_PER_PARKING = 8;
  private static final int MOST_LOST_SNAPSHOTS = 3;

  private final Exchange exchange;
  private final CallJob job;
  private final Permits memory;
  private final BooleanSupplier queriesNewest;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private boolean ranShort;
  private int lostSnapshots;

  MemoryRetry(Exchange exchange, CallJob job, Permits memory, BooleanSupplier queriesNewest) {
    this.exchange = exchange;
    this.job = job;
    this.memory = memory;
    this.queriesNewest = queriesNewest;
  }

  /** Gives the work's result, and runs {@code forget} after each try that is to be repeated. */
  <T> T run(Supplier<T> work, Runnable forget) {
    try {
      while (true) {
        long mark = job.mark();
        RunScope scope = new RunScope(exchange);
        try {
          return work.get();
        } catch (HindsightException lack) {
          if (lack instanceof MemoryAccount.Spent) {
            makeRoom();
          }
          if (!beginsAgainAfter(lack)) {
            throw lack;
          }
          scope.undo();
          forget.run();
          job.runs().endRuns(false);
          job.endMemoryTurn();
          job.lostSince(mark);
          job.waitForOthers(() -> pauseAfter(lack));
        }
      }
    } finally {
      job.endMemoryTurn();
    }
  }

  /**
   * What stalled downloads hold would come back only when their clients please. If this request is
   * refused, its client's next try finds the room.
   */
  private void makeRoom() {
    exchange.answerRoom().free();
    RequestMemory own = exchange.memory();
    own.expectNothing();
    if (ranShort || !own.willHaveRoom(own.limitBytes() / 2)) {
      Recipient.parkStalled(own.limitBytes() / LIMIT_PER_PARKING);
    }
  }

  private boolean beginsAgainAfter(HindsightException lack) {
    if (exchange.isInterrupted() || exchange.response().isCommitted()) {
      return false;
    }
    if (lack.code() == ErrorCode.VERSION_GONE) {
      return queriesNewest.getAsBoolean() && ++lostSnapshots <= MOST_LOST_SNAPSHOTS;
    }
    if (lack.code() != ErrorCode.OVERLOADED || lack instanceof Refusal) {
      return false;
    }
    return !exchange.mayRefuse() || (lack instanceof MemoryAccount.Spent && willSoonHaveMemory());
  }

  /** Whether it has time, few are short, and what it lacks is held by work that ends of itself. */
  private boolean willSoonHaveMemory() {
    RequestMemory own = exchange.memory();
    return ranShort
        || (TimeUnit.NANOSECONDS.toMillis(job.timeoutNanos()) >= Thresholds.PATIENT_MILLIS
            && memory.held() + memory.waiting() < FEW
            && own.willHaveRoom(own.limitBytes() / 2));
  }

  private void pauseAfter(HindsightException lack) {
    long nanos = ThreadLocalRandom.current().nextLong(pauseNanos);
    pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    switch (lack) {
      case MemoryAccount.Spent _ -> {
        // One that has had its turn in vain leaves others time to end, and holds up none meanwhile.
        if (ranShort) {
          sleep(nanos);
        }
        ranShort = true;
        job.takeMemoryTurn();
      }
      case OutOfRoom outOfRoom -> {
        do {
          sleep(LOOK_NANOS + nanos);
        } while (!outOfRoom.isOver());
      }
      // Another node, or the writer, cannot say when it will have room.
      default -> sleep(nanos);
    }
  }

  private void sleep(long nanos) {
    Fiber.sleepNanos(ScaledTime.realNanos(Duration.ofNanos(nanos)));
    exchange.check();
  }
}
