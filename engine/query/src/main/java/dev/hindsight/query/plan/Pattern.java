package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Plan;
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
}
