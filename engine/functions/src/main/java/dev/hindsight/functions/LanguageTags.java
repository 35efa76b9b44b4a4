package dev.hindsight.functions;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Where a language tag is compared as a string. Tags are stored in their conventional case, so such
 * a comparison ignores case: a user cannot know that {@code @en-gb} has become {@code @en-GB}.
 */
public final class LanguageTags {
  /**
   * A function that gives its first argument, which is a variable that LANG has bound. With a
   * second argument, it has done so only in the rows where that is true.
   */
  public static final String MARK = "languagetag";

  static final Term ANY_CASE = Term.string("i");

  private static final Set<String> COMPARISONS =
      Set.of("=", "!=", "in", "notin", "sameterm", "strstarts", "strends", "contains");

  private LanguageTags() {}

  /** Whether it matters to this function that an argument is a tag. */
  public static boolean matterTo(String function) {
    return COMPARISONS.contains(function) || function.equals("regex");
  }

  public static boolean isTag(Expression expression) {
    return expression instanceof Expression.Call(String function, List<Expression> arguments)
        && (function.equals("lang")
            || function.equals(MARK)
            || (function.equals("str") && isTag(arguments.getFirst())));
  }

  public static boolean isTagInSomeRows(Expression expression) {
    return expression instanceof Expression.Call(String function, List<Expression> arguments)
        && function.equals(MARK)
        && arguments.size() > 1;
  }

  /** The condition under which one of some expressions is a tag. */
  public static Expression whenTag(List<Expression> expressions) {
    return new Expression.Call(
        "||",
        expressions.stream()
            .filter(LanguageTags::isTag)
            .map(
                it ->
                    isTagInSomeRows(it)
                        ? ((Expression.Call) it).arguments().getLast()
                        : new Operand.Constant(Term.TRUE))
            .toList());
  }

  /**
   * Puts another expression of the same value in the place of a function's argument. Whoever
   * rewrites an argument must do it so, or a tag would become an ordinary string.
   */
  public static Expression replaced(Expression argument, UnaryOperator<Expression> equivalent) {
    if (argument instanceof Expression.Call(String function, var inner) && function.equals(MARK)) {
      return new Expression.Call(MARK, inner.stream().map(equivalent).toList());
    }
    Expression replaced = equivalent.apply(argument);
    return isTag(argument) ? new Expression.Call(MARK, List.of(replaced)) : replaced;
  }

  static boolean areCompared(String function, List<Expression> arguments) {
    return COMPARISONS.contains(function) && arguments.stream().anyMatch(LanguageTags::isTag);
  }
}
