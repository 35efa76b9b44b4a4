package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * The versions after one and through another, in which a ledger of format 6 or before went on
 * without any commit of a shard. A replica that was absent then may still hold one.
 *
 * @param closed whether a commit among them has been given up for good. If not, a rebuild by the
 *     earlier release could still bring it back
 */
public record LegacyGap(long after, long through, boolean closed) {
  public boolean holds(long version) {
    return version > after && version <= through;
  }

  void encode(Encoder out) {
    out.number(after).number(through).bool(closed);
  }

  static LegacyGap decode(Decoder in) {
    return new LegacyGap(in.number(), in.number(), in.bool());
  }
}
