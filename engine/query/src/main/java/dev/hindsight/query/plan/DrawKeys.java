package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Rebuilding;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The variables by which a group that {@linkplain Volatility draws} is divided. It runs once for
 * each tuple of them, and its solutions are kept.
 */
record DrawKeys(Volatility volatility, Variables.Analysis analysis) {
  /** Those of some variables that every draw finds bound. Giving them values repeats no draw. */
  Slots boundAtEachDraw(Algebra algebra, Slots variables) {
    if (!volatility.draws(algebra)) {
      return variables;
    }
    boolean draws = volatility.drawsForEachRow(algebra);
    List<Algebra> operands = algebra.operands();
    Slots bound = draws ? variables.and(analysis.of(operands.getFirst()).certain()) : variables;
    // What is bound in a left row is bound in all that a LATERAL does for it.
    for (Algebra operand :
        draws && algebra instanceof Algebra.Lateral ? operands.subList(0, 1) : operands) {
      bound = boundAtEachDraw(operand, bound);
    }
    return bound;
  }

  /**
   * A pattern in which each draw outside its subqueries reads some substituted variables, so that
   * no draw is shared by rows that differ in those.
   */
  Algebra afreshFor(Slots keys, Algebra pattern) {
    if (keys.isEmpty() || !volatility.drawsOutsideSubqueries(pattern)) {
      return pattern;
    }
    // An inner LATERAL tells its own rows apart.
    Algebra marked =
        pattern instanceof Algebra.Lateral(var left, var right)
            ? new Algebra.Lateral(afreshFor(keys, left), right)
            : Rebuilding.withOperands(pattern, operand -> afreshFor(keys, operand));
    return volatility.drawsForEachRow(pattern)
        ? Rebuilding.withFirst(
            marked, new Algebra.Filter(marked.operands().getFirst(), List.of(reading(keys))))
        : marked;
  }

  /** A condition that always holds. */
  private static Expression reading(Slots keys) {
    List<Expression> options = new ArrayList<>(List.of(new Operand.Constant(Term.TRUE)));
    Arrays.stream(keys.toArray()).mapToObj(Operand.Variable::new).forEach(options::add);
    return new Expression.Call("coalesce", List.copyOf(options));
  }
}
