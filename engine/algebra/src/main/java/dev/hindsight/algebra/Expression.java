package dev.hindsight.algebra;

import java.util.List;
import java.util.stream.IntStream;

/** A SPARQL expression. */
public sealed interface Expression permits Operand, Expression.Call, Expression.Exists {
  default boolean hasExists() {
    return this instanceof Exists
        || (this instanceof Call call && call.arguments.stream().anyMatch(Expression::hasExists));
  }

  /** The variables that it reads outside any EXISTS, with repeats. */
  default IntStream slots() {
    return switch (this) {
      case Operand.Variable(int slot) -> IntStream.of(slot);
      case Call call -> call.arguments.stream().flatMapToInt(Expression::slots);
      default -> IntStream.empty();
    };
  }

  /**
   * An operator or function.
   *
   * @param function an operator's symbol ({@code &&}, {@code !}, {@code <=}), a built-in's
   *     lower-case name ({@code regex}, {@code in}, {@code notin}, {@code bound}), or an IRI
   */
  record Call(String function, List<Expression> arguments) implements Expression {}

  /** The planner turns this into a variable, so the evaluator never sees it. */
  record Exists(Algebra pattern) implements Expression {}
}
