package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.text.Search;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a search that only its best rows are needed, so that a text index can stop early. The
 * filter itself ignores the number.
 *
 * <pre>
 * limit 10
 *   order by desc(?score), then the exact name first, then ?l
 *     bind ?score textshare(?l, $1)
 *       filter textmatch(?l, $1)       =>   filter textmatch(?l, $1, 10)
 *         ?s :p ?l
 * </pre>
 */
final class SearchLimit {
  /** The index holds so many in memory that no query is charged for. */
  private static final int MOST_ROWS = 10_000;

  private SearchLimit() {}

  /** The body of a subquery, given its modifiers from the outermost in. */
  static Algebra pushedInto(Algebra body, List<Algebra> modifiers) {
    int count = modifiers.size();
    if (count >= 3
        && body
            instanceof
            Algebra.Extend(
                Algebra.Filter(Algebra.Triple triple, var tests),
                int score,
                Expression.Call value)
        && value.function().equals(Search.SCORE)
        && tests.equals(List.of(new Expression.Call(Search.MATCHES, value.arguments())))
        && triple.object() instanceof Operand.Variable literal
        && value.arguments().getFirst().equals(literal)
        && !triple.subject().equals(literal)
        && modifiers.get(count - 1) instanceof Algebra.Order(_, var keys)
        && keys.size() >= 3
        && keys.get(0).equals(new Algebra.SortKey(new Operand.Variable(score), true))
        && keys.get(1) instanceof Algebra.SortKey(Expression.Call isExact, _)
        && isExact.function().equals(Search.SCORE)
        && keys.get(2).equals(Algebra.SortKey.tieBreak(literal.slot()))
        && modifiers.get(count - 2) instanceof Algebra.Project
        && modifiers.get(count - 3) instanceof Algebra.Window(_, long offset, long limit)
        && offset == 0
        && limit <= MOST_ROWS) {
      List<Expression> arguments = new ArrayList<>(value.arguments());
      arguments.add(new Operand.Constant(Term.integer(limit)));
      Expression test = new Expression.Call(Search.MATCHES, arguments);
      return new Algebra.Extend(new Algebra.Filter(triple, List.of(test)), score, value);
    }
    return body;
  }
}
