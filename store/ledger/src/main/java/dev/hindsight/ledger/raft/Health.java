package dev.hindsight.ledger.raft;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * What a member tells the others ten times a second. It is advice on who should lead, and no
 * answer's or write's safety rests on it.
 *
 * @param ledTerm the term in which it leads, or 0
 * @param votes whether it has caught up and can write its log
 * @param working whether it is in the midst of another member's request
 * @param logIndex the last entry that it has synced
 * @param lagMillis how long it has lately waited for its disk or for a majority's replies
 * @param worstLagMillis the most that this was in the last ten seconds
 * @param beingElected whether it stands, and its election waits for a disk
 */
record Health(
    long ledTerm,
    boolean votes,
    boolean working,
    long logIndex,
    long lagMillis,
    long worstLagMillis,
    boolean beingElected) {
  byte[] toBytes() {
    return new Encoder()
        .number(ledTerm)
        .bool(votes)
        .bool(working)
        .signed(logIndex)
        .number(lagMillis)
        .number(worstLagMillis)
        .bool(beingElected)
        .toBytes();
  }

  static Health decode(Decoder in) {
    return new Health(
        in.number(), in.bool(), in.bool(), in.signed(), in.number(), in.number(), in.bool());
  }
}
