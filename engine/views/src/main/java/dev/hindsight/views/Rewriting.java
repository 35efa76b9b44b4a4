package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Rebuilding;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies of algebra with some parts replaced, and what can be learned by visiting them. */
final class Rewriting {
  private Rewriting() {}

  /** Offers every expression and place to a function, inner ones first. A place must stay one. */
  static Algebra substituted(Algebra algebra, UnaryOperator<Expression> change) {
    Algebra whole =
        Rebuilding.rebuilt(
            algebra, operand -> substituted(operand, change), value -> substituted(value, change));
    if (whole instanceof Algebra.PathSearch search) {
      return search.with(search.source(), search.destination(), substituted(search.edge(), change));
    }
    return whole instanceof Algebra.Closure it
        ? new Algebra.Closure(
            it.subject(),
            it.object(),
            substituted(it.step(), change),
            it.from(),
            it.to(),
            it.reflexive(),
            it.transitive())
        : whole;
  }

  static Expression substituted(Expression expression, UnaryOperator<Expression> change) {
    return change.apply(
        switch (expression) {
          case Operand operand -> operand;
          case Expression.Call(var function, var arguments) ->
              new Expression.Call(
                  function, arguments.stream().map(it -> substituted(it, change)).toList());
          case Expression.Exists(var pattern) ->
              new Expression.Exists(substituted(pattern, change));
        });
  }

  static BitSet parameters(Algebra algebra) {
    BitSet found = new BitSet();
    substituted(algebra, noting(found));
    return found;
  }

  static BitSet parameters(Expression expression) {
    BitSet found = new BitSet();
    substituted(expression, noting(found));
    return found;
  }

  private static UnaryOperator<Expression> noting(BitSet parameters) {
    return value -> {
      if (value instanceof Operand.Parameter(int index)) {
        parameters.set(index);
      }
      return value;
    };
  }

  static boolean isCertain(int slot, Algebra algebra) {
    return IntStream.of(QueryBlocks.certainIn(algebra)).anyMatch(certain -> certain == slot);
  }

  /** Whether each of its solutions comes of one solution of its first operand, and of no other. */
  static boolean isTail(Algebra algebra) {
    return algebra instanceof Algebra.Filter
        || algebra instanceof Algebra.Extend
        || algebra instanceof Algebra.LeftJoin
        || algebra instanceof Algebra.Minus;
  }

  static <T> List<T> joined(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
