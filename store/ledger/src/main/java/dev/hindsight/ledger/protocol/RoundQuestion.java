package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * A {@link LedgerRequest#READ}.
 *
 * @param wantsTail whether the feed's newest blocks are to ride with the version
 * @param writeBack what the reader has learnt from others, and the member must know too
 * @param wantsRoom whether the reader understands an offer of room, as it does from level 3
 */
public record RoundQuestion(
    Offset offset, boolean wantsTail, CommitBatch writeBack, boolean wantsRoom) {
  public byte[] toBytes() {
    Encoder out = writeBack.encode(offset.encode(LedgerRequest.READ.begin()).bool(wantsTail));
    return (wantsRoom ? out.bool(true) : out).toBytes();
  }

  /** Reads what follows the request's kind. */
  public static RoundQuestion decode(Decoder in) {
    return new RoundQuestion(
        Offset.decode(in), in.bool(), CommitBatch.decode(in), in.hasMore() && in.bool());
  }
}
