package dev.hindsight.query.plan;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.List;
import java.util.function.BiConsumer;

/** Replaces each EXISTS in expressions by a new variable, its mark, and tells of each. */
record ExistsMarks(ShapeNumbers numbering, BiConsumer<Integer, Expression.Exists> listener) {
  Expression lower(Expression expression) {
    return switch (expression) {
      case Operand operand -> operand;
      case Expression.Call(var function, var arguments) ->
          new Expression.Call(function, lower(arguments));
      case Expression.Exists exists -> {
        Operand.Variable mark = numbering.variable();
        listener.accept(mark.slot(), exists);
        yield mark;
      }
    };
  }

  private List<Expression> lower(List<Expression> expressions) {
    return expressions.stream().map(this::lower).toList();
  }
}
