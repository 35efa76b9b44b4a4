package dev.hindsight.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.LinkedHashMap;

/**
 * Refuses a conditional update that would have no time to try again. It learns that it has lost
 * only at the end of a commit, which on an overloaded cluster is too late for a refusal. So it is
 * judged as it arrives, by how long the commits of others are taking.
 */
public final class CommitDelay {
  private final LinkedHashMap<Object, Long> startNanos = new LinkedHashMap<>();
  private long lastTookNanos = Long.MAX_VALUE;
  private long lastEndNanos;

  public synchronized void began(Object update, long now) {
    startNanos.put(update, now);
  }

  public synchronized void ended(Object update, long now) {
    lastTookNanos = now - requireNonNull(startNanos.remove(update));
    lastEndNanos = now;
  }

  /**
   * Asked before an update reads, while the gateway sheds load. A stuck commit refuses nobody while
   * others end quickly, since it may only be waiting for one store.
   *
   * @throws HindsightException {@code OVERLOADED} if commits take too much of its timeout
   */
  public synchronized void check(long arrivalNanos, long timeoutNanos, long now) {
    long patienceNanos = (long) (Admission.WAIT_SHARE * (double) timeoutNanos);
    boolean oneIsLate =
        !startNanos.isEmpty() && now - startNanos.firstEntry().getValue() > patienceNanos;
    boolean oneWasQuick = lastTookNanos <= patienceNanos && now - lastEndNanos <= patienceNanos;
    if (oneIsLate && !oneWasQuick && now - arrivalNanos <= Lane.MOST_WAIT_NANOS) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, "commits are too slow to try an update again within its timeout");
    }
  }
}
