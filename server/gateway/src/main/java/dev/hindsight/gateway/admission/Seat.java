package dev.hindsight.gateway.admission;

import dev.hindsight.wire.Share;
import java.util.concurrent.TimeUnit;

/**
 * One client on one event loop. Its queries and its writes take their turns apart, so neither waits
 * behind the other. But a write costs other threads and nodes far more than it costs the loop. So
 * while its queries are shed, the same share of its writes is, down to a hundred a second.
 */
final class Seat {
  private static final long SHEDDING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final double FREE_WRITES_PER_NANO = 100 / 1e9;
  private static final double MOST_SAVED_WRITES = 20;

  /** The share of its queries that is let in follows about so many. */
  private static final int REMEMBERED = 256;

  final Client client;
  final Share queries;
  final Share writes;

  private double admitted = 1;
  private double savedWrites = MOST_SAVED_WRITES;
  private long refusedNanos;
  private long wroteNanos;

  Seat(Client client, long now) {
    this.client = client;
    queries = new Share(client);
    writes = new Share(client);
    refusedNanos = now - SHEDDING_NANOS;
    wroteNanos = now;
  }

  void queryAdmitted() {
    admitted += (1 - admitted) / REMEMBERED;
  }

  void queryRefused(long now) {
    admitted -= admitted / REMEMBERED;
    refusedNanos = now;
  }

  /** Counts a write, and says whether it is within that share. */
  boolean mayWrite(long now) {
    if (now - refusedNanos >= SHEDDING_NANOS) {
      return true;
    }
    double earned = Math.max(admitted, FREE_WRITES_PER_NANO * (double) (now - wroteNanos));
    savedWrites = Math.min(MOST_SAVED_WRITES, savedWrites + earned);
    wroteNanos = now;
    boolean may = savedWrites >= 1;
    savedWrites -= may ? 1 : 0;
    return may;
  }
}
