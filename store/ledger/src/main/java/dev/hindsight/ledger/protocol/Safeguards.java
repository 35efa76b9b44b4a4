package dev.hindsight.ledger.protocol;

import dev.hindsight.ledger.HighWaterMark;
import java.util.List;

/**
 * What guards a ledger against another ledger of the same cluster, earlier or later.
 *
 * @param gateways those of the configuration, and any that the node adds to the list as it meets
 *     them. A cold start asks for their {@link HighWaterMark}s, even if its log lacks them
 * @param leaseMillis how long a member answers readers after it last heard from the stores. 0 where
 *     no two processes can run under one name, which needs no lease
 */
public record Safeguards(List<String> gateways, long leaseMillis) {
  public static final Safeguards NONE = new Safeguards(List.of(), 0);

  public static final long USUAL_LEASE_MILLIS = 10_000;
}
