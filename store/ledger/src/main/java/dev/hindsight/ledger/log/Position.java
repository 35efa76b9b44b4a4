package dev.hindsight.ledger.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Names one entry. Two logs that have the same position agree up to it.
 *
 * @param era of the cold start after which it was made. Each has a higher one than all it heard of
 * @param index one more than that of the entry before, across eras too
 * @param term Raft's, which tells a deposed leader's entry from the one that took its place. It is
 *     0 for the first entry of an era, and no other
 */
public record Position(long era, long index, long term) {
  public static final Position NONE = new Position(0, 0, 0);

  /** Written out, since keepers compare positions for every entry, mostly in cold code. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position that
        && index == that.index
        && era == that.era
        && term == that.term;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(31 * (31 * era + index) + term);
  }

  public Encoder encode(Encoder out) {
    return out.number(era).number(index).number(term);
  }

  public static Position decode(Decoder in) {
    return new Position(in.number(), in.number(), in.number());
  }
}
