package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** Estimates for one predicate in one store. They never prove emptiness. */
public record Counts(long triples, Degrees subjects, Degrees objects) {
  public static final Counts NONE = new Counts(0, Degrees.NONE, Degrees.NONE);

  /** Without it, the first few triples of each new predicate would each start an epoch. */
  public static final long LEAST_DRIFT_TRIPLES = 64;

  /** Whether so many more triples are enough to start a statistics epoch. */
  public boolean isMovedBy(long drift) {
    return drift > Math.max(LEAST_DRIFT_TRIPLES, triples / 4);
  }

  public Counts plus(Counts other) {
    return new Counts(
        triples + other.triples, subjects.plus(other.subjects), objects.plus(other.objects));
  }

  Counts scaledTo(long newTriples) {
    if (newTriples == triples) {
      return this;
    }
    return newTriples == 0
        ? NONE
        : new Counts(
            newTriples, subjects.scaled(triples, newTriples), objects.scaled(triples, newTriples));
  }

  public void encode(Encoder out) {
    subjects.encode(out.number(triples));
    objects.encode(out);
  }

  public static Counts decode(Decoder in) {
    return new Counts(in.number(), Degrees.decode(in), Degrees.decode(in));
  }
}
