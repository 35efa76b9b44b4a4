package dev.hindsight.simulation;

import dev.hindsight.ledger.protocol.StartOrder;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** What has befallen a cluster, as far as the manual says that it may cost something. */
final class Costs {
  private final int minority;
  private final Set<String> failedMembers = new HashSet<>();
  private final Set<String> nodesThatLostData = new HashSet<>();

  /** Those among them that could not know it, since they still had a log. */
  private final Set<String> nodesOnOldLogs = new HashSet<>();

  private boolean ledgerLost;
  private boolean majorityIsEnough;
  private boolean forced;
  private boolean forked;
  private boolean twoLedgers;
  private boolean nodesExcused;
  private boolean storeLost;

  /** Whether gateways have lost their disks, or an operator has overruled one. */
  private boolean gatewaysFailed;

  private boolean forcedAgain;

  // After an operator's order, one member that has lost data may speak for the ledger. That takes a
  // cold start before it has caught up.
  private boolean nextStartMayLose;
  private boolean nextStartMayFork;

  Costs(int members) {
    minority = members / 2;
  }

  void memberLostData(String member) {
    failedMembers.add(member);
    weighMembers();
  }

  void memberCaughtUp(String member) {
    failedMembers.remove(member);
    nextStartMayLose &= !failedMembers.isEmpty();
    nextStartMayFork &= nextStartMayLose;
  }

  void nodeLostData(String node, boolean hasLog) {
    nodesThatLostData.add(node);
    if (hasLog) {
      nodesOnOldLogs.add(node);
    }
  }

  void nodeCaughtUp(String node) {
    nodesThatLostData.remove(node);
    nodesOnOldLogs.remove(node);
  }

  void gatewaysLostData() {
    gatewaysFailed = true;
  }

  void storeLostData() {
    storeLost = true;
  }

  void ordered(StartOrder order) {
    majorityIsEnough = true;
    nodesExcused |= !order.without().isEmpty();
    gatewaysFailed |= order.without().stream().anyMatch(SimulatedCluster.GATEWAYS::contains);
    weighMembers();
  }

  private void weighMembers() {
    if (failedMembers.size() > minority) {
      ledgerLost = true;
      forked |= forced;
    } else if (majorityIsEnough && !failedMembers.isEmpty()) {
      nextStartMayLose = true;
      nextStartMayFork |= forced;
    }
  }

  void oldMembersRunOn() {
    twoLedgers = true;
    ledgerLost = true;
  }

  void founded(boolean byForce) {
    ledgerLost |= nextStartMayLose;
    forked |= nextStartMayFork;
    forcedAgain |= forked && byForce;
    forced |= byForce;
  }

  boolean isLedgerIntact() {
    return !ledgerLost;
  }

  boolean isFenceNeedless() {
    return !storeLost && !mayLeaveWritesBehind();
  }

  boolean wasForced() {
    return forced;
  }

  /** Whether a forced start may lack acknowledged writes, as P2 allows until a salvage. */
  boolean mayLeaveWritesBehind() {
    return forced && ledgerLost;
  }

  /**
   * Whether a branch may answer without another's writes, until the two meet. That is a known issue
   * of P1. Sound gateways prevent it, unless an operator forces the second branch too.
   */
  boolean mayAnswerApart() {
    return (forked && (gatewaysFailed || forcedAgain)) || (forced && twoLedgers);
  }

  /** That takes a forced start and then a lost ledger. */
  boolean mayHaveForked() {
    return forked || (forced && twoLedgers);
  }

  boolean hasLostData(String node) {
    return nodesThatLostData.contains(node);
  }

  /**
   * Whether a start without some nodes may have trusted a keeper on an old log. That is more than
   * the minority of failures that P1 allows.
   */
  boolean mayHaveTrusted(Stream<String> keepers) {
    return nodesExcused && gatewaysFailed && keepers.anyMatch(nodesOnOldLogs::contains);
  }
}
