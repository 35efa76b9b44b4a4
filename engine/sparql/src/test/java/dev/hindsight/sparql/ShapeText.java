package dev.hindsight.sparql;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Shapes for people to read: variables as {@code ?v0}, parameters as {@code $1}. */
final class ShapeText {
  private static final int MAX_ROWS_SHOWN = 4;

  private ShapeText() {}

  /** An indented tree, one operator a line. */
  static String render(Shape shape) {
    return pattern(shape.root());
  }

  public static String render(Expression expression) {
    return switch (expression) {
      case Operand.Variable(int slot) -> "?v" + slot;
      case Operand.Parameter(int index) -> "$" + (index + 1);
      case Operand.Constant(Term term) -> term.toString();
      case Expression.Exists(Algebra pattern) -> "exists {\n" + pattern(pattern).indent(2) + "}";
      case Expression.Call(String function, List<Expression> arguments) -> {
        if (arguments.size() > 1 && function.matches("[-+*/=!<>&|]+")) {
          yield "(" + values(arguments, " " + function + " ") + ")";
        }
        String name = function.contains(":") ? "<" + function + ">" : function;
        yield name + "(" + values(arguments, ", ") + ")";
      }
    };
  }

  private static String pattern(Algebra algebra) {
    return switch (algebra) {
      case Algebra.Triple it -> values(List.of(it.subject(), it.predicate(), it.object()), " ");
      case Algebra.Closure it ->
          node(
              "path %s (?v%d to ?v%d)%s %s"
                  .formatted(
                      render(it.subject()),
                      it.from(),
                      it.to(),
                      it.transitive() ? (it.reflexive() ? "*" : "+") : "?",
                      render(it.object())),
              it.step());
      case Algebra.PathSearch it ->
          node("search " + render(it.source()) + " to " + render(it.destination()), it.edge());
      case Algebra.Lateral it -> node("lateral", it.left(), it.right());
      case Algebra.ForEach it ->
          node("for each ?v" + it.slot() + " as " + render(it.parameter()), it.input());
      case Algebra.Join it -> node("join", it.inputs().toArray(Algebra[]::new));
      case Algebra.Union it -> node("union", it.inputs().toArray(Algebra[]::new));
      case Algebra.LeftJoin it ->
          node("optional " + values(it.conditions(), " && "), it.left(), it.right());
      case Algebra.Minus it -> node("minus", it.left(), it.right());
      case Algebra.Filter it -> node("filter " + values(it.conditions(), " && "), it.input());
      case Algebra.Extend it ->
          node("bind ?v" + it.slot() + " = " + render(it.value()), it.input());
      case Algebra.Values it -> "values " + slots(it.slots()) + " {" + rows(it.rows()) + "}";
      case Algebra.Table it -> "table " + slots(it.slots()) + " " + render(it.rows());
      case Algebra.Graph it -> node("graph " + render(it.name()), it.input());
      case Algebra.Service it ->
          ("service " + render(it.endpoint()) + "\n" + it.template().indent(2)).strip();
      case Algebra.Group it ->
          node(
              "group ("
                  + slots(it.keys())
                  + ") "
                  + each(it.aggregates(), ShapeText::aggregate, ", "),
              it.input());
      case Algebra.Order it ->
          node(
              "order "
                  + each(
                      it.keys(),
                      key -> render(key.value()) + (key.descending() ? " desc" : ""),
                      ", "),
              it.input());
      case Algebra.Project it ->
          node("project " + slots(it.slots().stream().sorted().toList()), it.input());
      case Algebra.Distinct it -> node("distinct", it.input());
      case Algebra.Window it ->
          node(
              (it.offset() == 0 ? "" : "offset " + it.offset())
                  + (it.limit() == Long.MAX_VALUE ? "" : " limit " + it.limit()),
              it.input());
    };
  }

  private static String node(String head, Algebra... inputs) {
    StringBuilder text = new StringBuilder(head.strip()).append('\n');
    for (Algebra input : inputs) {
      text.append(pattern(input).indent(2));
    }
    return text.toString().strip();
  }

  private static String rows(List<List<Operand>> rows) {
    String shown =
        each(
            rows.subList(0, Math.min(rows.size(), MAX_ROWS_SHOWN)),
            row -> "(" + each(row, ShapeText::cell, " ") + ")",
            " ");
    return rows.size() > MAX_ROWS_SHOWN ? shown + " ... " + rows.size() + " rows" : shown;
  }

  private static String cell(Operand cell) {
    return cell instanceof Operand.Variable ? "UNDEF" : render(cell);
  }

  private static String aggregate(Aggregate it) {
    return "?v%d = %s(%s%s)"
        .formatted(
            it.slot(),
            it.kind().name().toLowerCase(Locale.ROOT),
            it.distinct() ? "distinct " : "",
            it.star() ? "*" : values(it.arguments(), ", "));
  }

  private static String values(List<Expression> expressions, String separator) {
    return each(expressions, ShapeText::render, separator);
  }

  private static String slots(List<Integer> slots) {
    return each(slots, slot -> "?v" + slot, " ");
  }

  private static <T> String each(List<T> items, Function<T, String> writer, String separator) {
    return items.stream().map(writer).collect(Collectors.joining(separator));
  }
}
