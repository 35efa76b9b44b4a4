package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.state.Codec;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A command's outcome, and the index of the committed Raft entry that held it. */
public record Receipt(long index, Outcome outcome) {
  /** The reply to a bunch of commands, once all their outcomes have come. */
  public static byte[] toBytes(long index, List<CompletableFuture<Outcome>> outcomes) {
    Encoder out = new Encoder(16 * outcomes.size());
    outcomes.forEach(outcome -> Codec.outcome(out.number(index), outcome.join()));
    return out.toBytes();
  }

  public static Receipt decode(Decoder in) {
    return new Receipt(in.number(), Codec.outcome(in));
  }
}
