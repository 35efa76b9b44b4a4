package dev.hindsight.ledger.relay;

/**
 * How many relays a cluster has. They are all in one tier, since each further one would add a round
 * trip and a pace to every query.
 */
public final class RelayTier {
  /** So many busy gateways leave a one-core relay half idle. See journal/small-machines.md. */
  private static final int READERS_EACH = 7;

  /** The members bear the rounds of fewer. */
  private static final int LEAST_GATEWAYS = 32;

  private RelayTier() {}

  /**
   * A query waits for its relay's pace, which grows with the relays, and for its gateway's, which
   * grows with each relay's readers. Their sum is least when those two numbers are equal.
   */
  public static int sizeFor(int gateways) {
    int balanced = (int) Math.ceil(Math.sqrt(gateways));
    return gateways < LEAST_GATEWAYS ? 0 : Math.min(gateways / READERS_EACH, balanced);
  }
}
