package dev.hindsight.algebra;

import java.util.List;
import java.util.function.UnaryOperator;

/** Makes an operator again from other operands or expressions. */
public final class Rebuilding {
  private Rebuilding() {}

  /** An algebra's operator over other operands. */
  public static Algebra withOperands(Algebra algebra, UnaryOperator<Algebra> change) {
    return rebuilt(algebra, change, UnaryOperator.identity());
  }

  /** An algebra's operator with another first operand. */
  public static Algebra withFirst(Algebra algebra, Algebra first) {
    boolean[] isFirst = {true};
    return withOperands(
        algebra,
        operand -> {
          Algebra kept = isFirst[0] ? first : operand;
          isFirst[0] = false;
          return kept;
        });
  }

  public static Algebra rebuilt(
      Algebra algebra, UnaryOperator<Algebra> operand, UnaryOperator<Expression> value) {
    UnaryOperator<Operand> place = it -> (Operand) value.apply(it);
    return switch (algebra) {
      case Algebra.Triple it ->
          new Algebra.Triple(
              place.apply(it.subject()), place.apply(it.predicate()), place.apply(it.object()));
      case Algebra.Closure it ->
          new Algebra.Closure(
              place.apply(it.subject()),
              place.apply(it.object()),
              it.step(),
              it.from(),
              it.to(),
              it.reflexive(),
              it.transitive());
      case Algebra.PathSearch it ->
          it.with(place.apply(it.source()), place.apply(it.destination()), it.edge());
      case Algebra.Lateral it ->
          new Algebra.Lateral(operand.apply(it.left()), operand.apply(it.right()));
      case Algebra.ForEach it ->
          new Algebra.ForEach(
              it.slot(),
              (Operand.Parameter) value.apply(it.parameter()),
              operand.apply(it.input()));
      case Algebra.Join it -> new Algebra.Join(each(it.inputs(), operand));
      case Algebra.Union it -> new Algebra.Union(each(it.inputs(), operand));
      case Algebra.LeftJoin it ->
          new Algebra.LeftJoin(
              operand.apply(it.left()), operand.apply(it.right()), each(it.conditions(), value));
      case Algebra.Minus it ->
          new Algebra.Minus(operand.apply(it.left()), operand.apply(it.right()));
      case Algebra.Filter it ->
          new Algebra.Filter(operand.apply(it.input()), each(it.conditions(), value));
      case Algebra.Extend it ->
          new Algebra.Extend(operand.apply(it.input()), it.slot(), value.apply(it.value()));
      case Algebra.Values it ->
          new Algebra.Values(it.slots(), each(it.rows(), row -> each(row, place)));
      case Algebra.Table it ->
          new Algebra.Table(it.slots(), it.total(), place.apply(it.rows()), it.size());
      case Algebra.Graph it -> new Algebra.Graph(place.apply(it.name()), operand.apply(it.input()));
      case Algebra.Service it -> it;
      case Algebra.Group it ->
          new Algebra.Group(
              operand.apply(it.input()),
              it.keys(),
              each(it.aggregates(), one -> one.with(one.slot(), each(one.arguments(), value))));
      case Algebra.Order it ->
          new Algebra.Order(
              operand.apply(it.input()),
              each(
                  it.keys(),
                  key -> new Algebra.SortKey(value.apply(key.value()), key.direction())));
      case Algebra.Project it -> new Algebra.Project(operand.apply(it.input()), it.slots());
      case Algebra.Distinct it -> new Algebra.Distinct(operand.apply(it.input()));
      case Algebra.Window it ->
          new Algebra.Window(operand.apply(it.input()), it.offset(), it.limit());
    };
  }

  private static <T> List<T> each(List<T> items, UnaryOperator<T> change) {
    return items.stream().map(change).toList();
  }
}
