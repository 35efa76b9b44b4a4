package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.FEW_REQUESTS;
import static dev.hindsight.gateway.admission.Thresholds.LONG_QUEUE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.WARMING_GAIN;
import static dev.hindsight.gateway.admission.Thresholds.WARMING_NANOS;

import java.util.concurrent.TimeUnit;

/**
 * Follows whether the code behind a queue is still being compiled, and whether that is making it
 * faster. Only traffic warms it, and not the time since its first request. Its owner guards it.
 */
final class Coldness {
  /** A longer time between two requests counts as this much traffic. */
  private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long trafficNanos;
  private long arrivedNanos;
  private long windowNanos;
  private double seenRequests;
  private double seenNanos;
  private double mostPerNano;
  private long gainedNanos;
  private boolean hasBeenLong;

  Coldness(long now) {
    arrivedNanos = now;
    windowNanos = now;
    gainedNanos = now;
  }

  /** Hears of a newcomer that finds such a queue. */
  void arrived(QueueEstimate queue, long now) {
    if (isOver()) {
      return;
    }
    trafficNanos += Math.min(now - arrivedNanos, LONGEST_GAP_NANOS);
    arrivedNanos = now;
    if (now - windowNanos >= WINDOW_NANOS) {
      endWindow(now);
    }
    if (queue.count() >= FEW_REQUESTS && queue.nanos() > LONG_QUEUE_NANOS) {
      seenRequests += queue.count();
      seenNanos += (double) queue.nanos();
    }
  }

  private void endWindow(long now) {
    if (seenNanos > 0 && seenRequests / seenNanos > WARMING_GAIN * mostPerNano) {
      // A queue's first estimates rest on few requests, and may be far too hopeful.
      mostPerNano = hasBeenLong ? seenRequests / seenNanos : 0;
      hasBeenLong = true;
      gainedNanos = windowNanos;
    }
    windowNanos = now;
    seenRequests = 0;
    seenNanos = 0;
  }

  boolean isOver() {
    return trafficNanos > WARMING_NANOS;
  }

  /** The start of the last second in which its queue was clearly quicker than ever before. */
  long gainedNanos() {
    return gainedNanos;
  }
}
