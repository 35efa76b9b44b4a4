package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a process that has been replaced out of the majorities of one era. Thread-safe.
 *
 * <p>A process joins only once a majority of the others know its {@link MemberIdentity}. So any
 * majority that includes its predecessor also includes a member that knows better. Every vote,
 * append and announcement, and every answer to one, says what its sender knows.
 */
public final class MemberGuard {

  private final long era;
  private volatile MemberIdentity own;

  public MemberGuard(long era, MemberIdentity own) {
    this.era = era;
    this.own = own;
  }

  public MemberIdentity own() {
    return own;
  }

  public boolean isReplaced() {
    MemberIdentity now = own;
    return now.isOutdatedBy(now);
  }

  /** Learns what a peer knows, and fails if either of the two has been replaced. */
  public synchronized void admit(MemberIdentity peer) {
    own = own.with(peer);
    if (isReplaced() || peer.isOutdatedBy(own)) {
      throw refusal((isReplaced() ? own : peer).name() + " has been replaced by another process");
    }
  }

  /**
   * Learns what a reply's sender knows, and fails if either has been replaced. After news, those of
   * other members may have counted wrongly.
   */
  public void admitReply(MemberIdentity sent, MemberIdentity peer) {
    admit(peer);
    if (!own.equals(sent)) {
      throw refusal("a member has been replaced meanwhile");
    }
  }

  /** Takes a process as the latest of its name, unless its generation has been given already. */
  public synchronized boolean enrol(MemberIdentity joiner) {
    if (joiner.generation() <= own.latestOf(joiner.name())) {
      return false;
    }
    admit(joiner);
    return true;
  }

  /** Calls another member for an answer that counts towards a majority. */
  public CompletableFuture<byte[]> call(
      Network network, String member, byte[] request, long timeoutMillis) {
    LogOwner callee = LogOwner.member(member);
    MemberIdentity sent = own;
    return callee.call(
        network,
        sent.encode(LedgerRequest.GUARDED.begin().bytes(request).number(era)),
        timeoutMillis,
        reply -> {
          admitReply(sent, MemberIdentity.decode(reply));
          return reply.bytes();
        });
  }

  /** The other end of {@link #call}. */
  public CompletableFuture<byte[]> answer(Decoder in, Network.Handler handler) {
    byte[] request = in.bytes();
    if (in.number() != era) {
      throw refusal(own.name() + " is in another era");
    }
    admit(MemberIdentity.decode(in));
    return handler
        .handle(request)
        .thenApply(reply -> own.encode(new Encoder()).bytes(reply).toBytes());
  }

  private static HindsightException refusal(String why) {
    return new HindsightException(ErrorCode.NOT_READY, why);
  }
}
