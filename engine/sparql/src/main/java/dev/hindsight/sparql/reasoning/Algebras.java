package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.sparql.Patterns;
import java.util.List;
import java.util.stream.Stream;

/** Makes algebra with no needless operator. */
final class Algebras {
  private Algebras() {}

  static Algebra join(List<Algebra> inputs) {
    return Patterns.join(inputs);
  }

  static Algebra union(List<Algebra> branches) {
    return Patterns.union(branches);
  }

  static Algebra filter(Algebra input, List<Expression> conditions) {
    return conditions.isEmpty() ? input : new Algebra.Filter(input, conditions);
  }

  /** The distinct solutions that some branches give the variables among some places. */
  static Algebra distinct(List<Algebra> branches, Operand... places) {
    List<Integer> slots =
        Stream.of(places).flatMapToInt(Expression::slots).distinct().boxed().toList();
    Algebra all = union(branches);
    return isSetOver(all, slots) ? all : new Algebra.Distinct(new Algebra.Project(all, slots));
  }

  private static boolean isSetOver(Algebra pattern, List<Integer> slots) {
    return switch (pattern) {
      case Algebra.Triple it -> areAmong(slots, it.subject(), it.predicate(), it.object());
      case Algebra.Closure it -> areAmong(slots, it.subject(), it.object());
      case Algebra.Filter it -> isSetOver(it.input(), slots);
      default -> false;
    };
  }

  private static boolean areAmong(List<Integer> slots, Operand... places) {
    return Stream.of(places).flatMapToInt(Expression::slots).allMatch(slots::contains);
  }
}
