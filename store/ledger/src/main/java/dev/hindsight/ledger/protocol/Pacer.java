package dev.hindsight.ledger.protocol;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Tells each reader how long to leave between its rounds, so that all together are bearable. */
public final class Pacer {
  private static final long LEAST_PACE_NANOS = 500_000;

  /**
   * A round's packets cost a small machine as much as a light query, and a query can spare this.
   */
  private static final long BUSY_PACE_NANOS = 6_000_000;

  /** The pace rises to that with the first so many readers. */
  private static final long MANY_READERS = 12;

  /**
   * All readers of one member or relay then make 2,500 rounds a second at most for each of its
   * cores, up to four. That keeps a core about half busy.
   */
  private static final long PACE_NANOS_PER_READER =
      400_000 / Math.min(4, Runtime.getRuntime().availableProcessors());

  /** Relays are never idle, and every query waits for their pace as well as its gateway's. */
  private static final long RELAY_PACE_NANOS = 3_000_000;

  private static final long CENSUS_NANOS = 1_000_000_000;

  private final long nanosPerRelay;
  private final Set<Long> readers = new HashSet<>();
  private long censusBeganNanos = System.nanoTime();
  private int readersAtCensus;

  private Pacer(long nanosPerRelay) {
    this.nanosPerRelay = nanosPerRelay;
  }

  /** All relays together make 2,000 rounds a second at most. */
  public static Pacer ofMember() {
    return new Pacer(500_000);
  }

  public static Pacer ofRelay() {
    return new Pacer(PACE_NANOS_PER_READER);
  }

  public static long newReaderId(boolean relay) {
    long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    return relay ? ~id : id;
  }

  public static boolean isRelay(long reader) {
    return reader < 0;
  }

  public synchronized long paceNanos(long reader) {
    long nowNanos = System.nanoTime();
    if (nowNanos - censusBeganNanos > CENSUS_NANOS) {
      readersAtCensus = readers.size();
      readers.clear();
      censusBeganNanos = nowNanos;
    }
    readers.add(reader);
    long count = Math.max(readersAtCensus, readers.size());
    if (isRelay(reader)) {
      return Math.max(RELAY_PACE_NANOS, nanosPerRelay * count);
    }
    long rising =
        Math.clamp(
            BUSY_PACE_NANOS * (count - 1) / (MANY_READERS - 1), LEAST_PACE_NANOS, BUSY_PACE_NANOS);
    return Math.max(rising, PACE_NANOS_PER_READER * count);
  }
}
