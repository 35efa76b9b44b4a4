package dev.hindsight.core;

import java.util.concurrent.TimeUnit;

/**
 * Limits how often work is tried that may prove a waste. A try that was none is given back. For any
 * thread.
 */
public final class AttemptBudget {
  /** How many seconds' worth of tries may be saved up. */
  private static final long SAVED_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final long nanosPerTry;
  private long spentUntilNanos = Time.nanos();

  public AttemptBudget(int triesPerSecond) {
    nanosPerTry = TimeUnit.SECONDS.toNanos(1) / triesPerSecond;
  }

  public synchronized boolean tryTake() {
    long now = Time.nanos();
    long owedNanos = Math.max(0, spentUntilNanos - now) + nanosPerTry;
    if (owedNanos > SAVED_NANOS) {
      return false;
    }
    spentUntilNanos = now + owedNanos;
    return true;
  }

  public synchronized void giveBack() {
    spentUntilNanos -= nanosPerTry;
  }
}
