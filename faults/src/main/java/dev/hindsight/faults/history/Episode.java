package dev.hindsight.faults.history;

import java.util.List;
import java.util.Set;

/**
 * One or more faults, from the first injection until the cluster was whole again.
 *
 * @param healed when the last fault was lifted
 * @param outage whether the promises allow queries on a healthy gateway to fail
 * @param soundStores those that must be readable even so
 * @param gateways those that were themselves hit
 * @param problems what kept the cluster from recovering by itself
 */
public record Episode(
    List<String> faults,
    long start,
    long healed,
    long recovered,
    boolean outage,
    Set<String> soundStores,
    Set<Integer> gateways,
    List<String> problems) {

  /** An episode that was never recovered from has no end. */
  public boolean overlaps(Exchange exchange) {
    return exchange.end() >= start && (exchange.start() <= recovered || !problems.isEmpty());
  }

  public String describe() {
    return String.join(" + ", faults);
  }
}
