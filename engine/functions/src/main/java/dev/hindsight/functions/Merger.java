package dev.hindsight.functions;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Term;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One aggregate of one group, put together from what {@link Accumulator#drain} gave. */
public final class Merger {
  private final Aggregate aggregate;
  private final Fold fold;
  private byte @Nullable [] previous;

  public Merger(Aggregate aggregate) {
    this.aggregate = aggregate;
    fold = Fold.of(aggregate);
  }

  /** Takes one part. Those with equal values must come one after the other. */
  public void add(byte[] value, byte[] state) {
    if (!aggregate.distinct()) {
      fold.absorb(new Decoder(state));
    } else if (!Arrays.equals(value, previous)) {
      previous = value;
      byte[] term = aggregate.star() ? Term.TRUE.bytes() : new Decoder(value).bytes();
      fold.add(term.length == 0 ? null : Term.wrap(term));
    }
  }

  /** Null for an error. */
  public @Nullable Term result() {
    return fold.result();
  }

  public long bytesUsed() {
    return fold.heldBytes();
  }
}
