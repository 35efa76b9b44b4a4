package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;

/**
 * The number of a cluster's first era is the identity of its data. It has random bits, and a first
 * era begins only once every node has been found empty. So it tells a cluster's files from those of
 * any other, also from those of the same machines before they were wiped. Versions do not.
 *
 * <p>A cluster whose very first start was forced has no such identity, since the nodes that it did
 * not hear may hold its own earlier writes.
 */
public final class FirstEra {
  public static final long UNKNOWN = 0;

  /**
   * From this level on, the ledger tells nodes its first era, and they note it in their folders.
   */
  public static final int LEVEL = Release.SECOND_LEVEL;

  private FirstEra() {}

  /** Whether two are known to be of different clusters. */
  public static boolean differ(long one, long other) {
    return one != UNKNOWN && other != UNKNOWN && one != other;
  }

  /** Adds one to the end of a message or a file. An unknown one is left out, as at level 1. */
  public static Encoder append(Encoder out, long firstEra) {
    return firstEra == UNKNOWN ? out : out.number(firstEra);
  }

  /** Reads what {@link #append} added. */
  public static long decode(Decoder in) {
    return in.hasMore() ? in.number() : UNKNOWN;
  }
}
