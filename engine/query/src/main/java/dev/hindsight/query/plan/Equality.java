package dev.hindsight.query.plan;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.LanguageTags;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A filter that equates a value of the rows so far with one of something that is joined to them.
 */
record Equality(Expression left, Expression right) {
  /** Null unless the item is such a filter, when the rows so far may bind {@code before}. */
  static @Nullable Equality of(Item item, Slots before) {
    if (!(item.operation() instanceof Operation.Test(Expression.Call(var function, var sides)))
        || !(function.equals("=") || function.equals("sameterm") || function.equals("in"))
        || sides.size() != 2
        || !item.repeatable()
        // Those ignore case.
        || sides.stream().anyMatch(LanguageTags::isTag)) {
      return null;
    }
    for (int left = 0; left < 2; left++) {
      Slots known = variablesOf(sides.get(left));
      Slots fresh = variablesOf(sides.get(1 - left));
      if (!known.isEmpty()
          && before.containsAll(known)
          && !fresh.isEmpty()
          && !fresh.meets(before)) {
        return new Equality(sides.get(left), sides.get(1 - left));
      }
    }
    return null;
  }

  /**
   * Turns {@code a = STR(?x)} into {@code IRI(a) = ?x}, which an index can look up, if a pattern
   * binds the variable where no literal stands. That holds of at least the same rows.
   */
  Equality byIri(Pattern pattern) {
    return right instanceof Expression.Call(var function, var inner)
            && function.equals("str")
            && inner.getFirst() instanceof Operand.Variable variable
            && Slots.of(pattern.subject(), pattern.predicate(), pattern.graph()).has(variable)
        ? new Equality(new Expression.Call("iri", List.of(left)), variable)
        : this;
  }

  Slots leftVariables() {
    return variablesOf(left);
  }

  Slots rightVariables() {
    return variablesOf(right);
  }

  private static Slots variablesOf(Expression value) {
    return Slots.of(value.slots().boxed().toList());
  }
}
