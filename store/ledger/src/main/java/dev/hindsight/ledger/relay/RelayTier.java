package dev.hindsight.ledger.relay;

/**
 * How many relays a cluster has. They are all in one tier, since each further one would add a round
 * trip and a pace to every query.
 */
public final class RelayTier {
  private static final int READERS_EACH = 16;
  private static final int LEAST = 3;

  private RelayTier() {}

  /**
   * A query waits for its relay's pace, which grows with the relays, and for its gateway's, which
   * grows with each relay's readers. Their sum is least when those two numbers are equal.
   */
  public static int sizeFor(int gateways) {
    int balanced = (int) Math.ceil(Math.sqrt(gateways));
    return gateways < 2 * READERS_EACH
        ? 0
        : Math.max(LEAST, Math.min(gateways / READERS_EACH, balanced));
  }
}
