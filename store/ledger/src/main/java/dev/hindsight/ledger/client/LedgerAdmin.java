package dev.hindsight.ledger.client;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.util.List;

/**
 * An operator's commands to the members themselves, for when the ledger will not start. They block.
 */
public final class LedgerAdmin {
  private static final long CALL_TIMEOUT_MILLIS = 2_000;
  private static final long START_TIMEOUT_MILLIS = 180_000;

  private final MemberCalls members;

  public LedgerAdmin(Network network, List<String> members) {
    this.members = new MemberCalls(network, members);
  }

  /** Of the members that answer. */
  public List<MemberStatus> statuses() {
    return members.statuses(members.names(), CALL_TIMEOUT_MILLIS);
  }

  /** Whether a majority takes reads and writes, under a leader. */
  public boolean isServing(List<MemberStatus> statuses) {
    return MemberStatus.eraOf(
            statuses.stream()
                .filter(member -> member.serves() && !member.leader().isEmpty())
                .toList(),
            members.majority())
        != 0;
  }

  /** Whether a node has handed the log over, for each store that it had left by a version. */
  public boolean hasHandedOver(String node, long version) {
    return statuses().stream()
        .anyMatch(
            member ->
                member.serves() && member.version() >= version && !member.leaving().contains(node));
  }

  /**
   * Lets the running members start cold without the others. It does nothing to a ledger that works.
   */
  public void override() {
    running().forEach(member -> start(member, StartOrder.UNFORCED, CALL_TIMEOUT_MILLIS));
  }

  /**
   * Has one cold start tried, also on a ledger that works. The ledger serves a moment later. It
   * fails as {@code STORE_UNREACHABLE} or {@code NOT_READY} with what must be waited for, and with
   * another code if the order cannot be followed.
   *
   * @return whether it was forced: not if all the nodes that it excuses were heard
   */
  public boolean force(StartOrder order) {
    return start(running().getFirst(), order, START_TIMEOUT_MILLIS);
  }

  private boolean start(String member, StartOrder order, long millis) {
    return new Decoder(
            Fiber.await(
                members.call(member, order.encode(LedgerRequest.START.begin()).toBytes(), millis)))
        .bool();
  }

  private List<String> running() {
    List<String> running = statuses().stream().map(MemberStatus::name).sorted().toList();
    if (running.size() < members.majority()) {
      throw new HindsightException(
          ErrorCode.LEDGER_UNREACHABLE,
          "%d of the ledger's members %s must run, and %d do; start a lost one on an empty folder"
              .formatted(members.majority(), members.names(), running.size()));
    }
    return running;
  }
}
