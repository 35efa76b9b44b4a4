package dev.hindsight.gateway.admission;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps new updates from starving one that has its rivals' turn. A first attempt takes no turn, so
 * on a slow cluster one of them would spoil nearly every further attempt of the old update. Once
 * that has used up its patience, those that read what it read are refused in its stead.
 */
public final class Seniority {
  /** What an update has read, when it arrived, and how long it was given. */
  public record Claim(Set<?> reads, long arrivalNanos, long timeoutNanos) {
    private boolean isPressed(long now) {
      return now - arrivalNanos > (long) (Admission.WAIT_SHARE * (double) timeoutNanos);
    }

    private boolean canBeRefused(long now) {
      return now - arrivalNanos <= Lane.MOST_WAIT_NANOS;
    }
  }

  private final Map<Object, Claim> claims = new ConcurrentHashMap<>();

  /** Replaces the update's claim. Its reads must no longer change. */
  public void claim(Object update, Claim claim) {
    claims.put(update, claim);
  }

  public void withdraw(Object update) {
    claims.remove(update);
  }

  /**
   * Asked before a first attempt commits.
   *
   * @throws HindsightException {@code OVERLOADED} if it must give way
   */
  public void check(Claim newcomer, long now) {
    if (claims.isEmpty() || !newcomer.canBeRefused(now)) {
      return;
    }
    for (Claim claim : claims.values()) {
      if (claim.isPressed(now) && newcomer.reads().stream().anyMatch(claim.reads()::contains)) {
        throw new HindsightException(
            ErrorCode.OVERLOADED, "an older update of the same data is waiting");
      }
    }
  }
}
