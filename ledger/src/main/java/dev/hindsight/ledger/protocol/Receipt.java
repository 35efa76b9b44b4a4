package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.state.Codec;
import java.util.List;

/** A command's outcome, and the index of the committed Raft entry that held it. */
public record Receipt(long index, Outcome outcome) {
  /** The reply to a bunch of commands, from their encoded outcomes. */
  public static byte[] toBytes(long index, List<byte[]> outcomes) {
    Encoder out = new Encoder(16 * outcomes.size());
    outcomes.forEach(outcome -> out.number(index).raw(outcome, 0, outcome.length));
    return out.toBytes();
  }

  public static Receipt decode(Decoder in) {
    return new Receipt(in.number(), Codec.outcome(in));
  }
}
