package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Finds negation as SPARQL 1.0 wrote it: {@code OPTIONAL { ?a :p ?b } FILTER(!BOUND(?b))}. The
 * filter drops every row that the OPTIONAL extends, so a row's first match is all that matters.
 */
final class Negations {
  private Negations() {}

  /** If the algebra is a filter, the left joins below it whose matches it drops. */
  static List<Algebra> below(Algebra algebra, Variables.Analysis analysis) {
    Slots unbound = algebra instanceof Algebra.Filter filter ? mustBeUnbound(filter) : Slots.NONE;
    if (unbound.isEmpty()) {
      return List.of();
    }
    List<Algebra> found = new ArrayList<>();
    for (Deque<Algebra> open = new ArrayDeque<>(algebra.operands()); !open.isEmpty(); ) {
      Algebra part = open.pop();
      if (part instanceof Algebra.LeftJoin(_, var right, _)
          && analysis.of(right).certain().meets(unbound)) {
        found.add(part);
      }
      // Each of these only drops or extends the rows that it is given, one at a time.
      switch (part) {
        case Algebra.Join _, Algebra.Union _ -> open.addAll(part.operands());
        case Algebra.LeftJoin _, Algebra.Minus _, Algebra.Filter _, Algebra.Extend _ ->
            open.add(part.operands().getFirst());
        default -> {}
      }
    }
    return found;
  }

  private static Slots mustBeUnbound(Algebra.Filter filter) {
    Slots unbound = Slots.NONE;
    for (Expression condition : filter.conditions()) {
      if (condition instanceof Expression.Call(String not, var negated)
          && not.equals("!")
          && negated.getFirst() instanceof Expression.Call(String function, var arguments)
          && function.equals("bound")
          && arguments.getFirst() instanceof Operand.Variable(int slot)) {
        unbound = unbound.with(slot);
      }
    }
    return unbound;
  }
}
