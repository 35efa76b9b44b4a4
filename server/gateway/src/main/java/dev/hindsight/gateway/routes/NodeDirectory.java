package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Layout;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The cluster's nodes, which only the program around a gateway knows. */
public interface NodeDirectory {
  /**
   * What a node says of itself. The numbers are 0 if it does not answer.
   *
   * @param ready false if it is down, or has not caught up
   * @param votesInLedger whether it is a ledger member that has caught up, whatever its other roles
   *     wait for
   * @param certificateEndSecond since 1970, or 0 if it has no certificate
   * @param historyPercent how much of their room its changes or rollback states take
   */
  record Member(
      String name,
      List<String> roles,
      boolean answers,
      boolean ready,
      boolean votesInLedger,
      long diskFreeBytes,
      long diskBytes,
      long certificateEndSecond,
      int historyPercent) {
    public Member withHistoryPercent(int percent) {
      return new Member(
          name,
          roles,
          answers,
          ready,
          votesInLedger,
          diskFreeBytes,
          diskBytes,
          certificateEndSecond,
          percent);
    }
  }

  /** Asks the nodes that this gateway depends on, and its own. It does not fail. */
  CompletableFuture<List<Member>> ask();

  /**
   * Which replicas serve, as some other node found within about a second, or nothing if this
   * gateway must ask them itself. It does not fail.
   */
  default CompletableFuture<Optional<ReplicaCensus>> sharedCensus(Layout layout) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * The names of the gateways that the cluster has, as far as this one has heard, in an order that
   * they agree on. It is quick.
   */
  List<String> gatewayNames();

  /** The base addresses of all gateways. */
  List<String> gateways();

  /** The gateways whose nodes are up. It does not fail. */
  CompletableFuture<List<String>> answeringGateways();

  /**
   * Whether clients can do without this gateway while its node is not ready. They can if another
   * gateway's node is ready. If none is, as when all disks are full, only the first of several is
   * spared: queries go on, and a disruption budget still counts a node as missing. It does not
   * fail.
   */
  default CompletableFuture<Boolean> canSpareThisGateway() {
    return CompletableFuture.completedFuture(false);
  }
}
