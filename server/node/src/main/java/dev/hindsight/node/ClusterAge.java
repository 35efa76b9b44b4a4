package dev.hindsight.node;

import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells the start of a whole cluster from that of one node, by the ages of the ledger's members.
 */
final class ClusterAge {
  /** A new process on a busy machine can take over half a second to hear an answer. */
  private static final long ANSWER_MILLIS = 3000;

  /** Nodes that are started together begin to answer within this time of each other. */
  private static final long YOUNG_NANOS = TimeUnit.SECONDS.toNanos(20);

  private ClusterAge() {}

  /** Asks the members. It blocks. */
  static boolean isStarting(Network network, List<String> members) {
    List<CompletableFuture<NodeReport>> asked =
        members.stream().map(member -> NodeReport.ask(network, member, ANSWER_MILLIS)).toList();
    return isStarting(asked.stream().map(report -> Fiber.await(report).ageNanos()).toList());
  }

  /** Whether too few members have run for long to have had a quorum. A silent one's age is 0. */
  static boolean isStarting(List<Long> agesNanos) {
    return agesNanos.stream().filter(age -> age > YOUNG_NANOS).count() <= agesNanos.size() / 2;
  }
}
