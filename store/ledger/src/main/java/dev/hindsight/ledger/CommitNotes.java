package dev.hindsight.ledger;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;

/**
 * What only the ledger knows of some versions' writes. Their quads are kept by replicas.
 *
 * @param through the last of the versions
 * @param times in order. A version has the time of the first that reaches it
 * @param homes in order
 * @param keys a {@link KeyTable}, in no order
 */
public record CommitNotes(long through, List<Time> times, List<HomeChange> homes, byte[] keys) {
  /** So many of the latest versions have exact times. Others are rounded up within their second. */
  public static final int EXACT_TIMES = 1 << 16;

  /** The leader's time of day for some versions up to this one. */
  public record Time(long through, long millis) {}

  /** A store has become the home of a graph or a prefix, or has given up a prefix. */
  public record HomeChange(long version, int store, Kind kind, Term name) {
    /** The ordinals are stored: only append. */
    public enum Kind {
      RELEASED,
      PREFIX,
      GRAPH,
      /** Its keys of writes after the version that is the name have ended. From level 2 on. */
      REWOUND,
      /** It has been taken back to the version that is the name. From level 2 on. */
      REVERTED,
      /** Its writes in the span that is the name have been made again. From level 2 on. */
      REPLAYED,
      /** Those writes have been made again by a patch that was edited. From level 3 on. */
      AMENDED,
      /** It has got back what the write just before that span deleted. From level 3 on. */
      UNDELETED,
      /** It has got an undelete's patch that was edited. From level 3 on. */
      ADAPTED
    }

    public void encode(Encoder out) {
      out.number(version).number(store).number(kind.ordinal()).term(name);
    }

    public static HomeChange decode(Decoder in) {
      return new HomeChange(
          in.number(), in.below(Store.MAX_STORES), in.oneOf(Kind.values()), in.term());
    }
  }

  public byte[] toBytes() {
    return new Encoder()
        .number(through)
        .list(times, (out, time) -> out.number(time.through).signed(time.millis))
        .list(homes, (out, home) -> home.encode(out))
        .bytes(keys)
        .toBytes();
  }

  public static CommitNotes decode(Decoder in) {
    return new CommitNotes(
        in.number(),
        in.list(_ -> new Time(in.number(), in.signed())),
        in.list(HomeChange::decode),
        in.bytes());
  }
}
