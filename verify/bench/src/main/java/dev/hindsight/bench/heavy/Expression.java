package dev.hindsight.bench.heavy;

import java.util.List;

/** An expression of a shape. */
sealed interface Expression {
  /** The slots that it reads, a bit each. */
  long slots();

  /** A variable or a constant. */
  record Slot(int slot) implements Expression {
    @Override
    public long slots() {
      return 1L << slot;
    }
  }

  /** A function or an operator. */
  record Call(String name, List<Expression> arguments) implements Expression {
    Call(String name, Expression... arguments) {
      this(name, List.of(arguments));
    }

    @Override
    public long slots() {
      return arguments.stream().mapToLong(Expression::slots).reduce(0, (a, b) -> a | b);
    }
  }

  /** EXISTS. Its slots are only those that the query had named before it. */
  record Exists(List<Element> group, long slots) implements Expression {}
}
