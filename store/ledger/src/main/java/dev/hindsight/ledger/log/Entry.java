package dev.hindsight.ledger.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** A proposal in its place in the log. */
public record Entry(Position position, Proposal content) {
  private static final int OVERHEAD_BYTES = 200;

  public long index() {
    return position.index();
  }

  /** About how much memory it takes. */
  public long weight() {
    return OVERHEAD_BYTES + (long) content.commands().length;
  }

  public Encoder encode(Encoder out) {
    return content.encode(position.encode(out));
  }

  public static Entry decode(Decoder in) {
    return new Entry(Position.decode(in), Proposal.decode(in));
  }
}
