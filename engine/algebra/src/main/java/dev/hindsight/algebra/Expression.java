package dev.hindsight.algebra;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A SPARQL expression. */
public sealed interface Expression permits Operand, Expression.Call, Expression.Exists {
  default boolean hasExists() {
    if (this instanceof Call call) {
      for (Expression argument : call.arguments) {
        if (argument.hasExists()) {
          return true;
        }
      }
    }
    return this instanceof Exists;
  }

  /**
   * Whether equal rows give equal values throughout one query. It does not look into EXISTS, which
   * no plan holds. Algebra is judged by {@link Volatility}.
   */
  default boolean isDeterministic() {
    if (!(this instanceof Call call)) {
      return true;
    }
    for (Expression argument : call.arguments) {
      if (!argument.isDeterministic()) {
        return false;
      }
    }
    return !call.draws();
  }

  /** Whether it has one value in all rows of a query. */
  default boolean isSameInAllRows() {
    return slots().findAny().isEmpty() && !hasExists() && isDeterministic();
  }

  /** The patterns of its EXISTS tests. */
  default Stream<Algebra> patterns() {
    return switch (this) {
      case Exists(Algebra pattern) -> Stream.of(pattern);
      case Call call when call.hasExists() -> call.arguments.stream().flatMap(Expression::patterns);
      default -> Stream.empty();
    };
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
  record Call(String function, List<Expression> arguments) implements Expression {
    /** Whether the function itself gives another value each time, whatever its arguments do. */
    public boolean draws() {
      return switch (function) {
        case "rand", "uuid", "struuid", "bnode" -> true;
        default -> false;
      };
    }
  }

  /** The optimizer turns this into a variable, so the evaluator never sees it. */
  record Exists(Algebra pattern) implements Expression {}
}
