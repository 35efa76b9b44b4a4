package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/**
 * Says when a change is part of a bulk write, before which a replica keeps its state.
 *
 * @param leastCleared it is one if it clears so many of the shard's quads
 * @param replaced the graph, or {@code ShardChange.EVERY_GRAPH}, of which the change is the
 *     difference to a replacement. From level 3
 */
public record BulkMark(long leastCleared, @Nullable Term replaced) {
  public static final BulkMark ALWAYS = new BulkMark(0);
  public static final BulkMark NEVER = new BulkMark(Long.MAX_VALUE);

  public BulkMark(long leastCleared) {
    this(leastCleared, null);
  }

  /** {@link #NEVER} takes no bytes, so nothing may follow that. */
  public void encode(Encoder out) {
    if (replaced != null) {
      out.bool(false).number(0).term(replaced);
    } else if (equals(ALWAYS)) {
      out.bool(true);
    } else if (!equals(NEVER)) {
      out.bool(false).number(leastCleared);
    }
  }

  public static BulkMark decode(Decoder in) {
    if (!in.hasMore()) {
      return NEVER;
    }
    if (in.bool()) {
      return ALWAYS;
    }
    long leastCleared = in.number();
    return new BulkMark(leastCleared, leastCleared == 0 ? in.term() : null);
  }
}
