package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A triple pattern.
 *
 * @param graph null for the default graph
 */
public record Pattern(Operand subject, Operand predicate, Operand object, @Nullable Operand graph)
    implements Operation {
  Slots variables() {
    return Slots.of(subject, predicate, object, graph);
  }

  Plan.Match match(boolean firstOnly) {
    return new Plan.Match(subject, predicate, object, graph, firstOnly);
  }

  public List<Operand> places() {
    return match(false).places();
  }

  /** The predicate, unless it varies. */
  public @Nullable Term fixedPredicate() {
    return predicate instanceof Operand.Constant(Term term) ? term : null;
  }

  /** The fragment that takes a sample of its matches, for batches of so many slots. */
  Fragment sampling(Plan.Sample sample, Slots keys, int slots) {
    Slots outputs = sample.draws() == 0 ? Slots.NONE : variables().minus(keys);
    int[] parameters =
        places().stream()
            .filter(Operand.Parameter.class::isInstance)
            .mapToInt(place -> ((Operand.Parameter) place).index())
            .distinct()
            .toArray();
    return new Fragment(
        sample,
        slots,
        new int[0],
        parameters,
        keys.toArray(),
        outputs.with(sample.weight()).toArray(),
        true);
  }
}
