package dev.hindsight.gateway.warmup;

import java.util.function.BooleanSupplier;

/**
 * When a gateway gets ready for queries that have not come yet.
 *
 * @param ownMachine false where somebody is waiting at a terminal, so that the gateway is held back
 *     only for as many queries as it has had
 * @param leastTriples a cluster with fewer is a trial or a test, where a quick start matters more
 * @param startsWithCluster says, once the ledger answers, whether the whole cluster is starting. It
 *     may block briefly
 */
public record WarmupSettings(
    boolean ownMachine, long leastTriples, BooleanSupplier startsWithCluster) {
  /** The fault checker lowers the number with this property, since its clusters are small. */
  public static final String LEAST_TRIPLES_PROPERTY = "hindsight.warmup.triples";

  public static WarmupSettings usual(boolean ownMachine, BooleanSupplier startsWithCluster) {
    return new WarmupSettings(
        ownMachine, Long.getLong(LEAST_TRIPLES_PROPERTY, 1_000_000), startsWithCluster);
  }
}
