package dev.hindsight.ledger.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * What a leader puts in one entry.
 *
 * @param id random, by which the leader knows it again
 * @param settled the <i>mark</i>: half of the stores hold the log through this index. Members
 *     execute that far once this entry is committed
 * @param millis the leader's time of day. Execution reads no other clock
 * @param stores the mask of those that its commands name
 * @param reconfigures whether it may change which keepers count. If so, later entries settle only
 *     once it has been executed
 * @param commands encoded, end to end, and then {@linkplain Packing packed}
 */
public record Proposal(
    long id, long settled, long millis, long stores, boolean reconfigures, byte[] commands) {
  public Encoder encode(Encoder out) {
    return out.fixed(id)
        .number(settled)
        .signed(millis)
        .number(stores)
        .bool(reconfigures)
        .bytes(commands);
  }

  public static Proposal decode(Decoder in) {
    return new Proposal(in.fixed(), in.number(), in.signed(), in.number(), in.bool(), in.bytes());
  }
}
