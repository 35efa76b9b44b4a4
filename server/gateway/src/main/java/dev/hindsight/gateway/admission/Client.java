package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.LATELY_REFUSED_NANOS;

import dev.hindsight.core.AttemptBudget;
import dev.hindsight.core.Time;
import dev.hindsight.wire.CpuAccount;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What a gateway knows of one client. For any thread. */
public final class Client extends CpuAccount {
  /** For people. Several clients may have the same. */
  final String name;

  final LongAdder requests = new LongAdder();
  final LongAdder refusals = new LongAdder();

  /** What it was told when it was last refused. */
  volatile @Nullable String lastRefusal;

  /** The longest timeout that it may have, or 0 for any. */
  volatile long timeLimitMillis;

  private volatile long refusedNanos = Time.nanos() - LATELY_REFUSED_NANOS;

  /** How often it may run a query as a light one, though the shape has lately been slow. */
  final AttemptBudget attemptBudget = new AttemptBudget(1);

  /** Its queries in hand that turned out heavy with no warning. */
  final AtomicInteger surprises = new AtomicInteger();

  Client(String name) {
    this.name = name;
  }

  public String name() {
    return name;
  }

  /** Has it listed with a limit on its timeouts, or with none for 0. */
  public void listTimeLimit(long millis) {
    // Every request calls, and all loops share the field.
    if (timeLimitMillis != millis) {
      timeLimitMillis = millis;
    }
  }

  /** Counts a refusal. */
  public void wasRefused(String why) {
    lastRefusal = why;
    refusedNanos = Time.nanos();
    refusals.increment();
  }

  boolean wasLatelyRefused(long now) {
    return now - refusedNanos < LATELY_REFUSED_NANOS;
  }
}
