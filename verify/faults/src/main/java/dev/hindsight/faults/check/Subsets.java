package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The subsets of some effects that add up to a target, as bit masks.
 *
 * @param inAll the effects that every such subset has
 * @param inAny the effects that some such subset has
 */
record Subsets(long inAll, long inAny) {
  static final int MAX_EFFECTS = 36;

  /** Meets in the middle. Null if no subset has that sum. */
  static @Nullable Subsets summingTo(Digest target, List<Digest> effects) {
    int middle = effects.size() / 2;
    Map<Digest, Subsets> upper = sums(effects, middle, effects.size());
    Subsets found = null;
    for (Map.Entry<Digest, Subsets> lower : sums(effects, 0, middle).entrySet()) {
      Subsets rest = upper.get(target.minus(lower.getKey()));
      if (rest != null) {
        Subsets whole = lower.getValue().with(rest);
        found = found == null ? whole : found.or(whole);
      }
    }
    return found;
  }

  /**
   * For more effects than can be tried: slides a window over them, and takes all before it, any
   * within it and none after it.
   */
  static boolean roughPrefixSumsTo(Digest target, List<Digest> effects) {
    for (int from = 0; from < effects.size(); from += MAX_EFFECTS / 2) {
      Digest before = effects.stream().limit(from).reduce(Digest.NONE, Digest::plus);
      List<Digest> window = effects.stream().skip(from).limit(MAX_EFFECTS).toList();
      if (summingTo(target.minus(before), window) != null) {
        return true;
      }
    }
    return false;
  }

  private static Map<Digest, Subsets> sums(List<Digest> effects, int from, int to) {
    Map<Digest, Subsets> sums = new HashMap<>(Map.of(Digest.NONE, new Subsets(0, 0)));
    for (int index = from; index < to; index++) {
      Digest effect = effects.get(index);
      Subsets alone = new Subsets(1L << index, 1L << index);
      new HashMap<>(sums)
          .forEach(
              (sum, subsets) -> sums.merge(sum.plus(effect), subsets.with(alone), Subsets::or));
    }
    return sums;
  }

  private Subsets with(Subsets others) {
    return new Subsets(inAll | others.inAll, inAny | others.inAny);
  }

  private Subsets or(Subsets others) {
    return new Subsets(inAll & others.inAll, inAny | others.inAny);
  }
}
