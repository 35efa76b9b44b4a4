package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Some {@linkplain dev.hindsight.ledger.log.LogRecord records} of a log that is being copied.
 *
 * @param edition names the log that they are of, which its owner may replace meanwhile
 * @param next where the following page begins, or 0 if this is the last
 */
public record LogPage(long edition, List<byte[]> records, long next) {
  /** A page stops growing at this size. */
  public static final int FULL_BYTES = 1 << 20;

  /** Asks for any edition that has only committed entries. */
  public static final long COMMITTED = 0;

  /** Asks for any at all. */
  public static final long ANY = -1;

  private static final long ANSWER_MILLIS = 30_000;

  /** The first has a cursor of 0, and is refused unless the log reaches {@code leastIndex}. */
  public record Request(long edition, long cursor, long leastIndex) {
    public Encoder encode(Encoder out) {
      return out.fixed(edition).number(cursor).number(leastIndex);
    }

    public static Request decode(Decoder in) {
      return new Request(in.fixed(), in.number(), in.number());
    }
  }

  /** Copies a member's or a keeper's log. Each page is asked for once the last has been taken. */
  public static CompletableFuture<LogPage> fetch(
      Network network,
      LogOwner owner,
      Request request,
      Function<List<byte[]>, CompletableFuture<?>> taker) {
    return owner
        .call(
            network, request.encode(LedgerRequest.READ_LOG.begin()), ANSWER_MILLIS, LogPage::decode)
        .thenCompose(page -> taker.apply(page.records).thenApply(_ -> page))
        .thenCompose(
            page ->
                page.next == 0
                    ? CompletableFuture.completedFuture(page)
                    : fetch(network, owner, new Request(page.edition, page.next, 0), taker));
  }

  public static HindsightException gone() {
    return new HindsightException(ErrorCode.NOT_READY, "that log is not here, or no longer");
  }

  public byte[] toBytes() {
    return new Encoder().fixed(edition).list(records, Encoder::bytes).number(next).toBytes();
  }

  private static LogPage decode(Decoder in) {
    return new LogPage(in.fixed(), in.list(Decoder::bytes), in.number());
  }
}
