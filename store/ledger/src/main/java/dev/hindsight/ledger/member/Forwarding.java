package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/** A follower's help to a node that reaches it, and not the leader. */
final class Forwarding {
  private static final long LIMIT_MILLIS = 3_000;

  private Forwarding() {}

  /**
   * Hands a bunch on once, and answers as the leader does. So a failure says whether the commands
   * may have been taken, as if the node had called the leader itself.
   */
  static CompletableFuture<byte[]> toLeader(
      MemberCalls members, @Nullable RaftPeerId leader, byte[] request) {
    byte[] bunch = Arrays.copyOfRange(request, 1, request.length);
    LedgerRequest kind = LedgerRequest.of(new Decoder(bunch));
    if (kind != LedgerRequest.SUBMIT && kind != LedgerRequest.SUBMIT_PATIENTLY) {
      throw Decoder.malformed("a member passes on only commands");
    }
    if (leader == null) {
      throw new HindsightException(
          ErrorCode.NOT_READY, members.self() + " knows no leader of the ledger");
    }
    return members.call(leader.toString(), bunch, LIMIT_MILLIS);
  }
}
