package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * What a ledger member says of itself.
 *
 * @param life random, and new at each start or repair
 * @param trusted whether it has caught up since then, and so votes
 * @param confirmed whether the replicas bear it out, so that it takes reads and writes
 * @param damaged whether it set its folder aside and has not caught up since
 * @param leader whom it takes for the leader, or the empty string
 * @param logName the Raft history that its log belongs to
 * @param era the {@linkplain Eras era} in which its log ends
 * @param version the last that it has applied
 * @param state in words, for an operator
 */
public record MemberStatus(
    String name,
    long life,
    boolean trusted,
    boolean confirmed,
    boolean damaged,
    String leader,
    long term,
    LogEnd log,
    long logName,
    long era,
    long version,
    String state) {
  /** How a state begins if the ledger has refused an operator's command. */
  public static final String NOT_RESTORED = "not restored: ";

  /** The last entry of a Raft log. The greater is the better log. */
  public record LogEnd(long term, long index) implements Comparable<LogEnd> {
    public static final LogEnd EMPTY = new LogEnd(0, -1);

    @Override
    public int compareTo(LogEnd other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }

  /** Whether it has caught up, and needs only the answers of some store's replicas. */
  public boolean awaitsStores() {
    return trusted && state.startsWith("waiting for store ");
  }

  /** To a member of another Raft history, this one has lost its log. */
  public MemberStatus seenFrom(long otherLogName) {
    return otherLogName == logName
        ? this
        : new MemberStatus(
            name, life, false, false, true, "", 0, LogEnd.EMPTY, logName, 0, 0, state);
  }

  public byte[] toBytes() {
    return new Encoder()
        .string(name)
        .fixed(life)
        .bool(trusted)
        .bool(confirmed)
        .bool(damaged)
        .string(leader)
        .number(term)
        .number(log.term)
        .signed(log.index)
        .fixed(logName)
        .fixed(era)
        .number(version)
        .string(state)
        .toBytes();
  }

  static MemberStatus decode(Decoder in) {
    return new MemberStatus(
        in.string(),
        in.fixed(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.string(),
        in.number(),
        new LogEnd(in.number(), in.signed()),
        in.fixed(),
        in.fixed(),
        in.number(),
        in.string());
  }
}
