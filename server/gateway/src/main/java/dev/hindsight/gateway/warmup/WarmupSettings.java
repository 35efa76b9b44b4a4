package dev.hindsight.gateway.warmup;

/**
 * When a gateway gets ready for queries that have not come yet.
 *
 * @param ownMachine false where somebody is waiting at a terminal, so that the gateway is held back
 *     only for as many queries as it has had
 * @param leastTriples a cluster with fewer is a trial or a test, where a quick start matters more
 */
public record WarmupSettings(boolean ownMachine, long leastTriples) {
  /** The fault checker lowers the number with this property, since its clusters are small. */
  public static final String LEAST_TRIPLES_PROPERTY = "hindsight.warmup.triples";

  public static WarmupSettings usual(boolean ownMachine) {
    return new WarmupSettings(ownMachine, Long.getLong(LEAST_TRIPLES_PROPERTY, 1_000_000));
  }
}
