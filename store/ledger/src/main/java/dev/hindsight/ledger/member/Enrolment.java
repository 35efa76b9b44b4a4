package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.ledger.protocol.MemberStatus;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Has a majority of the other members take this process in the place of every earlier one of its
 * name, which may still be running. For the member's thread.
 */
final class Enrolment {
  private static final long CALL_BACK_MILLIS = 1_000;

  private record Reply(boolean accepted, long term, MemberIdentity sender) {
    static Reply decode(Decoder in) {
      return new Reply(in.bool(), in.number(), MemberIdentity.decode(in));
    }
  }

  final long era;

  /** By which the others know this process when they call its name. */
  final long life;

  private final MemberContext context;
  private MemberIdentity own;

  Enrolment(MemberContext context, long era) {
    this.context = context;
    this.era = era;
    life = context.random().nextLong();
    own = MemberIdentity.first(context.self());
  }

  MemberIdentity own() {
    return own;
  }

  /** Tries once. If a majority has accepted, it gives the highest term that they then had. */
  CompletableFuture<OptionalLong> ask(List<String> voters, long index) {
    own = own.next(index);
    return context
        .atHome(
            LogOwner.askAll(
                context.network(),
                voters.stream().map(LogOwner::member),
                own.encode(LedgerRequest.ENROL.begin().number(era).fixed(life)),
                2 * CALL_BACK_MILLIS,
                Reply::decode))
        .thenApply(replies -> count(replies.values()));
  }

  private OptionalLong count(Collection<Reply> replies) {
    replies.forEach(reply -> own = own.with(reply.sender));
    List<Reply> accepted =
        replies.stream().filter(each -> each.accepted && !each.sender.isOutdatedBy(own)).toList();
    return accepted.size() < context.majority() || own.isOutdatedBy(own)
        ? OptionalLong.empty()
        : accepted.stream().mapToLong(Reply::term).max();
  }

  /**
   * The other end, which reads what follows the era. It accepts only the process that it reaches
   * under that name, so an old machine that is turned on again displaces nobody.
   */
  static CompletableFuture<byte[]> answer(MemberContext context, EraState eraState, Decoder in) {
    long life = in.fixed();
    MemberIdentity joiner = MemberIdentity.decode(in);
    return LogOwner.member(joiner.name())
        .call(
            context.network(), LedgerRequest.STATUS.begin(), CALL_BACK_MILLIS, MemberStatus::decode)
        .thenApply(
            reached -> {
              MemberGuard guard = eraState.machine.guard();
              boolean accepted = reached.life() == life && eraState.votes() && guard.enrol(joiner);
              Encoder reply = new Encoder().bool(accepted).number(eraState.group.term());
              return guard.own().encode(reply).toBytes();
            });
  }
}
