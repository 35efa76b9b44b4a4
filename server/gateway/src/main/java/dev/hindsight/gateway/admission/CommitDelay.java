package dev.hindsight.gateway.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** How long a gateway's commits are taking. */
public final class CommitDelay {
  /** Until one has been timed. A new cluster's first commits are its slowest. */
  static final long UNKNOWN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int TIMED = 5;
  private static final int COLD_COMMITS = 100;

  private final LinkedHashMap<Object, Long> startNanos = new LinkedHashMap<>();
  private final ArrayDeque<Long> tookNanos = new ArrayDeque<>();
  private long lastEndNanos;
  private long ended;

  public synchronized void began(Object write, long now) {
    startNanos.put(write, now);
  }

  public synchronized void ended(Object write, long now) {
    forgetOld(now);
    if (tookNanos.size() == TIMED) {
      tookNanos.remove();
    }
    tookNanos.add(now - requireNonNull(startNanos.remove(write)));
    lastEndNanos = now;
    ended++;
  }

  /**
   * The median of the last few, or longer if none has ended for longer. So one that is stuck counts
   * for nothing while others end, since it may only be waiting for one store.
   */
  synchronized long nanos(long now) {
    forgetOld(now);
    long usual =
        tookNanos.stream().sorted().skip(tookNanos.size() / 2).findFirst().orElse(UNKNOWN_NANOS);
    if (startNanos.isEmpty()) {
      return usual;
    }
    long eldest = now - startNanos.firstEntry().getValue();
    return Math.max(usual, tookNanos.isEmpty() ? eldest : Math.min(eldest, now - lastEndNanos));
  }

  /** Whether the process has made few commits, and none lately. The next may take seconds. */
  synchronized boolean isCold(long now) {
    forgetOld(now);
    return tookNanos.isEmpty() && ended < COLD_COMMITS;
  }

  private void forgetOld(long now) {
    if (now - lastEndNanos > REMEMBERED_NANOS) {
      tookNanos.clear();
    }
  }
}
