package dev.hindsight.ledger;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Tells each reader how long to leave between its rounds, so that all together are bearable. */
final class Pacer {
  private static final long LEAST_PACE_NANOS = 500_000;

  /** All readers of one member or relay then make about 6,700 rounds a second. */
  private static final long PACE_NANOS_PER_READER = 150_000;

  /** Relays are never idle, so members bear this for good: 2,000 rounds a second from all. */
  private static final long PACE_NANOS_PER_RELAY = 500_000;

  private static final long CENSUS_NANOS = 1_000_000_000;

  private final Set<Long> readers = new HashSet<>();
  private long censusBeganNanos = System.nanoTime();
  private int readersAtCensus;

  static long newReaderId(boolean relay) {
    long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    return relay ? ~id : id;
  }

  static boolean isRelay(long reader) {
    return reader < 0;
  }

  synchronized long paceNanos(long reader) {
    long nowNanos = System.nanoTime();
    if (nowNanos - censusBeganNanos > CENSUS_NANOS) {
      readersAtCensus = readers.size();
      readers.clear();
      censusBeganNanos = nowNanos;
    }
    readers.add(reader);
    long eachNanos = isRelay(reader) ? PACE_NANOS_PER_RELAY : PACE_NANOS_PER_READER;
    return Math.max(LEAST_PACE_NANOS, eachNanos * Math.max(readersAtCensus, readers.size()));
  }
}
