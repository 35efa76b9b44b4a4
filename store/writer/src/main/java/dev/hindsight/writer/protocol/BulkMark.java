package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * Says when a change is part of a bulk write, before which a replica keeps its state.
 *
 * @param leastCleared it is one if it clears so many of the shard's quads
 */
public record BulkMark(long leastCleared) {
  public static final BulkMark ALWAYS = new BulkMark(0);
  public static final BulkMark NEVER = new BulkMark(Long.MAX_VALUE);

  /** {@link #NEVER} takes no bytes, so nothing may follow that. */
  public void encode(Encoder out) {
    if (equals(ALWAYS)) {
      out.bool(true);
    } else if (!equals(NEVER)) {
      out.bool(false).number(leastCleared);
    }
  }

  public static BulkMark decode(Decoder in) {
    if (!in.hasMore()) {
      return NEVER;
    }
    return in.bool() ? ALWAYS : new BulkMark(in.number());
  }
}
