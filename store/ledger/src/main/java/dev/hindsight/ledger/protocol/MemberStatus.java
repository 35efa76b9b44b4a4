package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * What a ledger member says of itself.
 *
 * @param life random, and new each time that it enters an era
 * @param era the one that it is in, or 0
 * @param votes whether it founded that era, or has caught up since it joined
 * @param serves whether it also takes reads and writes
 * @param able whether its disk could take a new log
 * @param leader whom it takes for the leader, or the empty string
 * @param index of the last entry that it knows to be committed
 * @param version the last that it has executed
 * @param leaving the nodes that still keep the log for a store whose keepers are changing
 * @param state in words, for an operator
 * @param awaitsStores whether it is only replica nodes that a cold start is waiting for
 */
public record MemberStatus(
    String name,
    long life,
    long era,
    boolean votes,
    boolean serves,
    boolean able,
    String leader,
    long term,
    long index,
    long version,
    List<String> leaving,
    String state,
    boolean awaitsStores) {
  /** The era in which so many of them vote, or 0. */
  public static long eraOf(Collection<MemberStatus> members, int majority) {
    List<Long> eras = members.stream().filter(MemberStatus::votes).map(MemberStatus::era).toList();
    return eras.stream()
        .filter(era -> Collections.frequency(eras, era) >= majority)
        .findAny()
        .orElse(0L);
  }

  public byte[] toBytes() {
    return new Encoder()
        .string(name)
        .fixed(life)
        .number(era)
        .bool(votes)
        .bool(serves)
        .bool(able)
        .string(leader)
        .number(term)
        .number(index)
        .number(version)
        .list(leaving, Encoder::string)
        .string(state)
        .bool(awaitsStores)
        .toBytes();
  }

  public static MemberStatus decode(Decoder in) {
    return new MemberStatus(
        in.string(),
        in.fixed(),
        in.number(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.string(),
        in.number(),
        in.number(),
        in.number(),
        in.list(Decoder::string),
        in.string(),
        in.bool());
  }
}
