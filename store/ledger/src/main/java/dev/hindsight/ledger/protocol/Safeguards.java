package dev.hindsight.ledger.protocol;

import dev.hindsight.ledger.HighWaterMark;
import java.util.List;

/**
 * What guards a ledger against another ledger of the same cluster, earlier or later.
 *
 * @param gateways those whose {@link HighWaterMark}s a cold start asks for
 * @param leaseMillis how long a member answers readers after it last heard from the stores. 0 where
 *     no two processes can run under one name, which needs no lease
 */
public record Safeguards(List<String> gateways, long leaseMillis) {
  public static final Safeguards NONE = new Safeguards(List.of(), 0);

  public static final long USUAL_LEASE_MILLIS = 10_000;
}
