package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one pattern's constants and parameters. Sorted ids outlast a run, so those of one run
 * are kept for the next: many parameters, such as a class, are the same in every query of a shape.
 * All runs share it, and a lost update does no harm.
 */
final class PatternConstants {

  /** Writing seldom keeps what all cores read in their caches. A frequent value soon wins. */
  private static final int MISSES_PER_UPDATE = 256;

  private static final int MOST_PARAMETER_BYTES = 256;

  /** By place, an id or 0, and the parameter's value if it is a parameter's. */
  private record Known(ShardView.SortedTerms of, int[] ids, @Nullable Term[] values) {}

  private final List<Operand> operands;

  /** By place, the index of its parameter, or -1. */
  private final int[] parameters;

  /** The mask of the places that hold no variable. */
  private final int places;

  private @Nullable Known known;

  PatternConstants(List<Operand> operands) {
    this.operands = operands;
    parameters = new int[operands.size()];
    int mask = 0;
    for (int place = 0; place < parameters.length; place++) {
      parameters[place] = operands.get(place) instanceof Operand.Parameter(int index) ? index : -1;
      mask |= operands.get(place) instanceof Operand.Variable ? 0 : 1 << place;
    }
    places = mask;
  }

  /** By place, and 0 for a variable. */
  @SuppressWarnings("ReferenceEquality") // Only the very same object promises the same ids.
  int[] in(ShardRun run) {
    ShardView.SortedTerms sorted = run.view().sortedTerms();
    Known earlier = known;
    earlier = earlier != null && earlier.of == sorted ? earlier : null;
    int[] ids = new int[MatchOperator.PLACES];
    boolean missed = false;
    for (int rest = places; rest != 0; rest &= rest - 1) {
      int place = Integer.numberOfTrailingZeros(rest);
      if (earlier != null
          && earlier.ids[place] != 0
          && (parameters[place] < 0
              || run.parameter(parameters[place]).equals(earlier.values[place]))) {
        ids[place] = earlier.ids[place];
      } else {
        ids[place] = run.constant(operands.get(place));
        missed = true;
      }
    }
    if (earlier == null
        || (missed && ThreadLocalRandom.current().nextInt(MISSES_PER_UPDATE) == 0)) {
      known = lasting(run, sorted, ids);
    }
    return ids;
  }

  private Known lasting(ShardRun run, ShardView.SortedTerms sorted, int[] ids) {
    int[] kept = new int[parameters.length];
    @Nullable Term[] values = new Term[parameters.length];
    for (int place = 0; place < kept.length; place++) {
      Term value = parameters[place] < 0 ? null : run.parameter(parameters[place]);
      if (ids[place] > 0
          && ids[place] <= sorted.count()
          && (value == null || value.bytes().length <= MOST_PARAMETER_BYTES)) {
        kept[place] = ids[place];
        values[place] = value;
      }
    }
    return new Known(sorted, kept, values);
  }
}
