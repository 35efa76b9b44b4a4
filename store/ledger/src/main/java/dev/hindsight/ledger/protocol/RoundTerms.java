package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * What a member or a relay tells a reader about its next rounds. They decide only how long a round
 * takes, never what it returns.
 *
 * @param paceNanos how long to leave between rounds
 * @param roomPercent how many in a hundred of the nodes that have relays may ask the members
 */
public record RoundTerms(long paceNanos, int roomPercent) {
  public static final int ALL = 100;

  /** The terms of a round that nobody has answered yet. */
  public static final RoundTerms OPEN = new RoundTerms(0, ALL);

  public static final RoundTerms NO_ROOM = new RoundTerms(0, 0);

  /** The stricter of each. */
  public RoundTerms and(RoundTerms other) {
    return new RoundTerms(
        Math.max(paceNanos, other.paceNanos), Math.min(roomPercent, other.roomPercent));
  }

  /** Only a reader of level 3 asks to hear of room. */
  public Encoder encode(Encoder out, boolean withRoom) {
    out.number(paceNanos);
    return withRoom ? out.number(roomPercent) : out;
  }

  public static RoundTerms decode(Decoder in, boolean withRoom) {
    return new RoundTerms(in.number(), withRoom ? in.natural() : 0);
  }
}
