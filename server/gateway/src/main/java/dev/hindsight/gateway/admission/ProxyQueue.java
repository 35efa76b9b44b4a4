package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.MANY_REQUESTS;
import static dev.hindsight.gateway.admission.Thresholds.PROXY_GROWING_WINDOWS;
import static dev.hindsight.gateway.admission.Thresholds.PROXY_LONG_WAITERS;
import static dev.hindsight.gateway.admission.Thresholds.PROXY_LONG_WAIT_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.PROXY_REBASE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.PROXY_WAIT_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.PROXY_WINDOW_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.SHEDDING_NANOS;

/**
 * The queue in one proxy, as the times show at which it received its requests. A proxy with few
 * connections hides an overload from the gateway, and only refusals can shorten its queue.
 *
 * <p>The two clocks need not agree. A wait is the amount by which a request took longer than the
 * quickest, and only a wait that keeps growing is an overload. After a pause it shrinks, and after
 * a step of the proxy's clock it stays the same.
 *
 * <p>Writes are spared, unless the queue keeps growing while its queries are refused. Writes then
 * fill the connections by themselves, and are refused like queries until the overload ends. For one
 * event loop.
 */
final class ProxyQueue {
  /** The least growth in a window, as a share of it. Clocks drift far less. */
  private static final double LEAST_GROWTH = 0.02;

  /** This clock less the proxy's, for a request that did not wait. */
  private long offsetNanos;

  private long windowNanos;
  private long leastNanos;
  private long earlierLeastNanos;
  private int requests;
  private int growingWindows;

  /** Those of the growing windows in which requests were already shed. */
  private int vainWindows;

  private boolean shedsWrites;

  /** Whether the last window showed a queue that is long, and had kept growing. */
  private boolean overloaded;

  /** When a request last came within the limit, and when one was last shed. */
  private long promptNanos;

  private long shedNanos;

  ProxyQueue(long startNanos, long now) {
    offsetNanos = now - startNanos;
    windowNanos = now;
    promptNanos = now;
    shedNanos = now - SHEDDING_NANOS;
  }

  /** Hears of a request that the proxy received at some time, and says whether to refuse it. */
  boolean sheds(long startNanos, boolean isWrite, long now) {
    if (now - windowNanos >= PROXY_WINDOW_NANOS) {
      endWindow(now);
    }
    long waitNanos = now - startNanos - offsetNanos;
    if (waitNanos < 0) {
      offsetNanos += waitNanos;
      waitNanos = 0;
    }
    leastNanos = Math.min(leastNanos, waitNanos);
    requests++;
    if (waitNanos <= PROXY_WAIT_NANOS) {
      promptNanos = now;
      return false;
    }
    boolean sheds = overloaded || now - shedNanos < SHEDDING_NANOS;
    shedNanos = sheds ? now : shedNanos;
    return sheds && (shedsWrites || !isWrite);
  }

  private void endWindow(long now) {
    boolean grew = (double) (leastNanos - earlierLeastNanos) > LEAST_GROWTH * PROXY_WINDOW_NANOS;
    boolean steady = now - windowNanos < 2 * PROXY_WINDOW_NANOS;
    growingWindows = grew && steady ? growingWindows + 1 : 0;
    boolean shedding = now - shedNanos < SHEDDING_NANOS;
    vainWindows = shedding && growingWindows > 0 ? vainWindows + 1 : 0;
    shedsWrites = shedding && (shedsWrites || vainWindows >= PROXY_GROWING_WINDOWS);
    // By Little's law. A few clients that each await their answer are no overload, however slow.
    double queued = (double) requests * (double) leastNanos / (double) (now - windowNanos);
    int many = leastNanos >= PROXY_LONG_WAIT_NANOS ? PROXY_LONG_WAITERS : MANY_REQUESTS;
    overloaded = growingWindows >= PROXY_GROWING_WINDOWS && queued >= many;
    earlierLeastNanos = leastNanos;
    // A wait that neither grows nor ends is the clock's.
    if (now - promptNanos > PROXY_REBASE_NANOS && !grew) {
      offsetNanos += leastNanos;
      earlierLeastNanos = 0;
      promptNanos = now;
    }
    windowNanos = now;
    leastNanos = Long.MAX_VALUE;
    requests = 0;
  }
}
