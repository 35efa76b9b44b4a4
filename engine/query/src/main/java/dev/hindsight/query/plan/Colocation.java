package dev.hindsight.query.plan;

import dev.hindsight.core.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sets of stores that are proven to divide their subjects among them. Apart from a few listed
 * ones, each subject has all its triples of some predicates in just one store of such a set.
 *
 * @param byStores by the mask of the set
 */
public record Colocation(Map<Long, Proof> byStores) {
  public static final Colocation NONE = new Colocation(Map.of());

  /**
   * What is proven of one set.
   *
   * @param filterBytes about the size of the filter that lists the exceptions
   */
  public record Proof(Set<Term> predicates, int filterBytes) {}

  /** Whether the proof for a set of stores covers a pattern's predicate. */
  boolean covers(long stores, Pattern pattern) {
    Proof proof = byStores.get(stores);
    Term predicate = pattern.fixedPredicate();
    return proof != null && predicate != null && proof.predicates.contains(predicate);
  }

  /** Whether it covers all of a star's predicates. */
  public boolean covers(Star star) {
    Proof proof = byStores.get(star.stores());
    return proof != null && proof.predicates.containsAll(star.predicates());
  }

  int filterBytes(long stores) {
    Proof proof = byStores.get(stores);
    return proof == null ? 0 : proof.filterBytes;
  }

  /** The part that bears on some stars, so that a plan is compiled anew only if that changes. */
  Colocation within(Iterable<Star> stars) {
    Map<Long, Proof> relevant = new HashMap<>();
    for (Star star : stars) {
      Proof proof = byStores.get(star.stores());
      if (proof != null) {
        relevant.compute(star.stores(), (_, earlier) -> widened(earlier, star, proof));
      }
    }
    return new Colocation(relevant);
  }

  private static Proof widened(@Nullable Proof earlier, Star star, Proof whole) {
    return new Proof(
        whole.predicates.stream()
            .filter(
                predicate ->
                    star.predicates().contains(predicate)
                        || (earlier != null && earlier.predicates.contains(predicate)))
            .collect(Collectors.toUnmodifiableSet()),
        Integer.highestOneBit(whole.filterBytes));
  }
}
