package dev.hindsight.copy;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import java.util.List;

/**
 * Gives up a replica that is paused or cut off while its segments are being read, so that the
 * reader can begin again with another. Beginning again repeats the reading so far, so the replica
 * is first waited for as long as that has taken. For any thread.
 */
final class LenderWatch {
  private final Network network;
  private final String lender;
  private final List<String> replicas;
  private final long beganNanos = Time.nanos();
  private volatile boolean isGivenUp;

  /**
   * @param replicas all nodes of the lender's shard
   */
  LenderWatch(Network network, String lender, List<String> replicas) {
    this.network = network;
    this.lender = lender;
    this.replicas = replicas;
  }

  /** Fails if a reply that has been awaited since that time should be awaited no longer. */
  void check(long awaitedSinceNanos) {
    if (isGivenUp
        || (network.isSilent(lender)
            && Time.nanos() - awaitedSinceNanos >= awaitedSinceNanos - beganNanos
            && !replicas.stream().allMatch(network::isSilent))) {
      isGivenUp = true;
      throw new HindsightException(
          ErrorCode.NODE_UNREACHABLE, lender + " fell silent while its data was being read");
    }
  }
}
