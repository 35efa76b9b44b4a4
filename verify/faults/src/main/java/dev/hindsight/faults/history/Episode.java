package dev.hindsight.faults.history;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One or more faults, from the first injection until the cluster was whole again.
 *
 * @param eased when the first fault was lifted. Some lift themselves, and then keep the load going.
 * @param healed when the last fault was lifted
 * @param gateways those that were themselves hit, and when each had to serve again
 * @param problems what kept the cluster from recovering by itself
 */
public record Episode(
    List<String> faults,
    long start,
    long eased,
    long healed,
    long recovered,
    List<Outage> outages,
    Map<Integer, Long> gateways,
    List<String> problems) {
  /** Among the faults, if there was to be a plan to mislead, and none was learned. */
  public static final String NOTHING_LEARNED = "no plan is learned";

  /** How long a cluster may take to notice that a node has gone, or has come back. */
  public static final long LONGEST_GAP_MICROS = 10_000_000;

  private static final Pattern HARMLESS_TO_REPLICAS =
      Pattern.compile(
          "(pause|long-pause|partition|one-way|split|delay|loss|clock|slow-disk|slow-leader|surge"
              + "|flood|reload|hang-up)( .*)?");

  /** One whose faults all held until it was healed. */
  public Episode(
      List<String> faults,
      long start,
      long healed,
      long recovered,
      List<Outage> outages,
      Map<Integer, Long> gateways,
      List<String> problems) {
    this(faults, start, healed, healed, recovered, outages, gateways, problems);
  }

  /** Whether the promises allow requests to a healthy gateway to fail. */
  public boolean outage() {
    return !outages.isEmpty();
  }

  /** Whether a gateway was itself hit at some time in a span. */
  public boolean hits(int gateway, long from, long to) {
    return to >= start && from <= gateways.getOrDefault(gateway, Long.MIN_VALUE);
  }

  public boolean overlaps(Exchange exchange) {
    return overlaps(exchange.start(), exchange.end());
  }

  /** An episode that was never recovered from has no end. */
  public boolean overlaps(long from, long to) {
    return to >= start && (from <= recovered || !problems.isEmpty());
  }

  /** The longest time in it during which none of these succeeded. */
  public long longestGap(Stream<Exchange> exchanges) {
    long[] times =
        exchanges
            .filter(Exchange::succeeded)
            .mapToLong(Exchange::end)
            .filter(time -> time > start && time < recovered)
            .sorted()
            .toArray();
    long longest = 0;
    long last = start;
    for (long time : times) {
      longest = Math.max(longest, time - last);
      last = time;
    }
    return Math.max(longest, recovered - last);
  }

  public boolean dropsAStore() {
    return faults.stream().anyMatch(fault -> fault.startsWith("cluster drop-store "));
  }

  public boolean raisesTheLevel() {
    return faults.stream().anyMatch(fault -> fault.contains("is now at level"));
  }

  /** Whether no replica restarts, moves or runs short of disk, and no store or shard changes. */
  public boolean leavesReplicasAlone() {
    return faults.stream().allMatch(HARMLESS_TO_REPLICAS.asMatchPredicate());
  }

  public boolean setsAClock() {
    return faults.stream().anyMatch(fault -> fault.matches("clock(-rate)? .*"));
  }

  /** Whether the operator both asked for a forced start, and was told that there had been one. */
  public boolean forcesAStart() {
    return faults.stream()
            .anyMatch(fault -> fault.matches("cluster ledger-(waive|rebuild --(without|waive)).*"))
        && faults.stream().anyMatch(fault -> fault.contains("resumed, by a forced start"));
  }

  public String describe() {
    return String.join(" + ", faults);
  }
}
