package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** A command's outcome, and the index of the committed Raft entry that held it. */
record Receipt(long index, Outcome outcome) {
  static byte[] toBytes(long index, byte[] outcome) {
    return new Encoder(outcome.length + 16).number(index).raw(outcome, 0, outcome.length).toBytes();
  }

  static Receipt decode(Decoder in) {
    return new Receipt(in.number(), Codec.outcome(in));
  }
}
