package dev.hindsight.ledger.client;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.protocol.AnyMemberRequest;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A question that any one member, or a relay, can answer. Equal ones can share an answer. */
public sealed interface LookUp {
  long MEMBER_PATIENCE_MILLIS = 25;
  long RELAY_PATIENCE_MILLIS = 50;
  long LIMIT_MILLIS = 3_000;

  /** As {@link LedgerClient#commits}. */
  record OfCommits(int shard, long after, long knownEpoch, long waitMillis) implements LookUp {
    public OfCommits {
      waitMillis = Math.clamp(waitMillis, 0, Limits.MAX_WAIT_MILLIS);
    }

    @Override
    public Encoder begin() {
      return LedgerRequest.COMMITS.begin().number(shard).signed(after);
    }

    @Override
    public long slackMillis() {
      return 0;
    }
  }

  /** As {@link LedgerClient#layout}. */
  record OfLayout(long knownEpoch, long waitMillis) implements LookUp {
    public OfLayout {
      waitMillis = knownEpoch < 0 ? 0 : Math.clamp(waitMillis, 0, Limits.MAX_WAIT_MILLIS);
    }

    @Override
    public Encoder begin() {
      return LedgerRequest.LAYOUT.begin();
    }

    /** Every node waits for this all the time, so another is asked only halfway through. */
    @Override
    public long slackMillis() {
      return waitMillis / 2;
    }
  }

  /** What a relay needs, beside the feed, to give any shard's links. Only members answer it. */
  record OfHeld() implements LookUp {
    @Override
    public long knownEpoch() {
      return 0;
    }

    @Override
    public long waitMillis() {
      return 0;
    }

    @Override
    public Encoder begin() {
      return LedgerRequest.HELD.begin();
    }

    @Override
    public long slackMillis() {
      return 0;
    }
  }

  long knownEpoch();

  long waitMillis();

  Encoder begin();

  /** For how long silence is expected. */
  long slackMillis();

  default <T> CompletableFuture<T> askMembers(MemberCalls members, Function<Decoder, T> reader) {
    return new AnyMemberRequest<>(
            members, toBytes(), slackMillis() + MEMBER_PATIENCE_MILLIS, limitMillis(), reader)
        .run();
  }

  /** One that is held goes to two relays from the start, since its silence will prove nothing. */
  default <T> CompletableFuture<T> ask(
      Relays relays, MemberCalls members, Function<Decoder, T> reader) {
    return new RelayedRequest<>(
            relays,
            LoopTimers.current(),
            new RelayedRequest.Patience(
                TimeUnit.MILLISECONDS.toNanos(RELAY_PATIENCE_MILLIS),
                TimeUnit.MILLISECONDS.toNanos(slackMillis()),
                slackMillis() > 0),
            relay ->
                relays
                    .call(relay, toBytes(), limitMillis())
                    .thenApply(Decoder::new)
                    .thenApply(reader),
            () -> askMembers(members, reader))
        .run();
  }

  private byte[] toBytes() {
    return begin().signed(knownEpoch()).number(waitMillis()).toBytes();
  }

  private long limitMillis() {
    return 2 * waitMillis() + LIMIT_MILLIS;
  }
}
