package dev.hindsight.ledger.protocol;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * Tells each reader how long to leave between its rounds, so that all together are bearable.
 * Readers that seldom ask leave their share to the others.
 */
public final class Pacer {
  private static final long LEAST_PACE_NANOS = 500_000;

  /**
   * A round's packets cost a small machine as much as a light query, and a query can spare this.
   */
  private static final long BUSY_PACE_NANOS = 6_000_000;

  /** Large members can bear more rounds, and so can a node with time to spare. */
  private static final long BRISK_PACE_NANOS = 3_000_000;

  /** The pace rises to that with the first so many readers. */
  private static final long MANY_READERS = 12;

  /** Relays are never idle, and every query waits for their pace as well as its gateway's. */
  private static final long RELAY_PACE_NANOS = 3_000_000;

  /** A member or a relay answers 2,500 rounds a second a core, which keeps that about half busy. */
  private static final long CORE_NANOS_PER_ROUND = 400_000;

  private static final int MOST_CORES = 8;

  /** A member with fewer cores could not serve a large cluster's nodes itself. */
  private static final int LEAST_LARGE_CORES = 4;

  private static final long PERIOD_NANOS = 100_000_000;
  private static final int PERIODS_PER_CENSUS = 10;

  private final LongSupplier clock;
  private final long nanosPerRound;
  private final long usualNanos;
  private final Set<Long> readers = new HashSet<>();
  private int readersAtCensus;
  private long periodBeganNanos;
  private long periods;
  private long rounds;
  private long neededNanos;

  public Pacer(LongSupplier clock, int cores) {
    this.clock = clock;
    nanosPerRound = nanosPerRound(cores);
    usualNanos = isLarge(cores) ? BRISK_PACE_NANOS : BUSY_PACE_NANOS;
    periodBeganNanos = clock.getAsLong();
  }

  public static long nanosPerRound(int cores) {
    return CORE_NANOS_PER_ROUND / Math.min(MOST_CORES, cores);
  }

  /** Whether a member with so many cores may offer room to nodes that have relays. */
  public static boolean isLarge(int cores) {
    return cores >= LEAST_LARGE_CORES;
  }

  /** The pace for a node whose own cores are full. That of a small cluster stays as it is. */
  public static long forFullCores(long paceNanos) {
    return paceNanos < BRISK_PACE_NANOS ? paceNanos : Math.max(paceNanos, BUSY_PACE_NANOS);
  }

  public static long newReaderId(boolean relay) {
    long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    return relay ? ~id : id;
  }

  public static boolean isRelay(long reader) {
    return reader < 0;
  }

  /** Counts a round. Relays and other readers need a pacer each. */
  public synchronized long paceNanos(long reader) {
    long elapsedNanos = clock.getAsLong() - periodBeganNanos;
    if (elapsedNanos > PERIOD_NANOS) {
      double load = (double) (rounds * nanosPerRound) / elapsedNanos;
      // If every reader kept to the upper bound, all could be busy.
      neededNanos = Math.min((long) (load * pace(reader)), nanosPerRound * count());
      periodBeganNanos += elapsedNanos;
      rounds = 0;
      periods += elapsedNanos / PERIOD_NANOS;
      if (periods >= PERIODS_PER_CENSUS) {
        periods = 0;
        readersAtCensus = readers.size();
        readers.clear();
      }
    }
    rounds++;
    readers.add(reader);
    return pace(reader);
  }

  private long pace(long reader) {
    long rising = BUSY_PACE_NANOS * (count() - 1) / (MANY_READERS - 1);
    return Math.max(
        neededNanos,
        isRelay(reader) ? RELAY_PACE_NANOS : Math.clamp(rising, LEAST_PACE_NANOS, usualNanos));
  }

  private long count() {
    return Math.max(readersAtCensus, readers.size());
  }
}
