package dev.hindsight.ledger.raft;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberGuard;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Calls the members of one era's group. Each message begins with the era, which they check. */
record Peers(MemberCalls members, long era, MemberGuard guard) {
  CompletableFuture<byte[]> send(
      String member, LedgerRequest kind, MessageLite message, long timeoutMillis) {
    return guard.call(
        members.network(),
        member,
        kind.begin().number(era).bytes(message.toByteArray()).toBytes(),
        timeoutMillis);
  }

  CompletableFuture<Health> health(String member, long timeoutMillis) {
    return members
        .call(member, LedgerRequest.HEALTH.begin().number(era).toBytes(), timeoutMillis)
        .thenApply(reply -> Health.decode(new Decoder(reply)));
  }
}
