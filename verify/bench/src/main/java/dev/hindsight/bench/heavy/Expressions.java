package dev.hindsight.bench.heavy;

import static dev.hindsight.bench.heavy.Values.FALSE;
import static dev.hindsight.bench.heavy.Values.TRUE;

import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.heavy.Element.Filter;
import dev.hindsight.bench.heavy.Element.Triple;
import dev.hindsight.bench.heavy.Expression.Call;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Compiles what has one value for a row: an expression, or the number of a group's matches. */
final class Expressions {
  private final long[] row;
  private final Values values;
  private final Matcher matcher;

  Expressions(long[] row, Values values, Matcher matcher) {
    this.row = row;
    this.values = values;
    this.matcher = matcher;
  }

  /** The first element of the group, and all that unknown variables connect to it, in order. */
  static List<Element> branch(List<Element> group, long known) {
    long unknown = group.getFirst().slots() & ~known;
    for (long before = 0; before != unknown; ) {
      before = unknown;
      for (Element element : group) {
        unknown |= (element.slots() & unknown) != 0 ? element.slots() & ~known : 0;
      }
    }
    long linked = unknown;
    return linked == 0
        ? List.of(group.getFirst())
        : group.stream().filter(element -> (element.slots() & linked) != 0).toList();
  }

  /**
   * Counts the matches of triple patterns and filters without listing them. Branches multiply, and
   * each is counted once for each value of the variables that it hangs from.
   *
   * @param exactly if not, the search stops at the first match
   */
  LongSupplier matches(List<Element> group, long known, boolean exactly) {
    if (group.isEmpty()) {
      return () -> 1;
    }
    List<Element> branch = branch(group, known);
    List<Element> others = new ArrayList<>(group);
    branch.forEach(others::remove);
    LongSupplier first = branchMatches(branch, known, exactly);
    LongSupplier rest = matches(others, known, exactly);
    return () -> {
      long count = first.getAsLong();
      return count == 0 ? 0 : Math.multiplyExact(count, rest.getAsLong());
    };
  }

  private LongSupplier branchMatches(List<Element> branch, long known, boolean exactly) {
    if (branch.getFirst() instanceof Filter(Expression condition)) {
      LongSupplier truth = compile(condition, known);
      return () -> truth.getAsLong() == TRUE ? 1 : 0;
    }
    Triple triple = (Triple) branch.getFirst();
    LongSupplier below = matches(branch.subList(1, branch.size()), known | triple.slots(), exactly);
    long[] sum = {0};
    Runnable search =
        matcher.matching(
            triple,
            known,
            false,
            () -> {
              sum[0] = Math.addExact(sum[0], below.getAsLong());
              return exactly || sum[0] == 0;
            });
    boolean remembered = (triple.slots() & ~known) != 0;
    Bag counted = new Bag(Element.slots(branch) & known);
    return () -> {
      int index = remembered ? counted.find(row) : -1;
      if (index >= 0) {
        return counted.count(index);
      }
      sum[0] = 0;
      search.run();
      if (remembered) {
        counted.add(row, sum[0]);
      }
      return sum[0];
    };
  }

  LongSupplier compile(Expression expression, long known) {
    if ((expression.slots() & ~known) != 0) {
      throw new IllegalStateException("an expression comes before its variables: " + expression);
    }
    return switch (expression) {
      case Expression.Slot(int slot) -> () -> row[slot];
      case Expression.Exists(List<Element> group, _) -> {
        LongSupplier count = matches(group, known, false);
        yield () -> Values.of(count.getAsLong() > 0);
      }
      case Call call -> call(call, known);
    };
  }

  private LongSupplier call(Call call, long known) {
    if (call.name().matches("CONTAINS|STRSTARTS|REGEX")) {
      return textTest(call, known);
    }
    List<LongSupplier> all = call.arguments().stream().map(it -> compile(it, known)).toList();
    LongSupplier a = all.getFirst();
    LongSupplier b = all.getLast();
    return switch (call.name()) {
      case "&&" -> connective(a, b, FALSE);
      case "||" -> connective(a, b, TRUE);
      case "!" -> strict(a, () -> FALSE, (x, y) -> Values.of(x == y));
      case "=" -> strict(a, b, (x, y) -> Values.of(x == y));
      case "!=" -> strict(a, b, (x, y) -> Values.of(x != y));
      case "<" -> comparison(a, b, sign -> sign < 0);
      case "<=" -> comparison(a, b, sign -> sign <= 0);
      case ">" -> comparison(a, b, sign -> sign > 0);
      case ">=" -> comparison(a, b, sign -> sign >= 0);
      case "+" -> strict(a, b, (x, y) -> values.integer(Terms.value(x) + Terms.value(y)));
      case "*" ->
          strict(
              a, b, (x, y) -> values.integer(Math.multiplyExact(Terms.value(x), Terms.value(y))));
      case "/" -> strict(a, b, (x, y) -> values.quotient(values.number(x), values.number(y)));
      case "IN" ->
          () -> Values.of(all.stream().skip(1).anyMatch(it -> it.getAsLong() == a.getAsLong()));
      case "BOUND" -> () -> Values.of(a.getAsLong() != 0);
      case "COALESCE" -> () -> a.getAsLong() != 0 ? a.getAsLong() : b.getAsLong();
      case "IF" -> strict(a, () -> TRUE, (x, y) -> (x == y ? all.get(1) : b).getAsLong());
      case "YEAR" ->
          strict(a, b, (x, _) -> values.integer(LocalDate.ofEpochDay(Terms.value(x)).getYear()));
      // Shapes use STR only to order IRIs, whose order is that of their text.
      case "STR" -> a;
      default -> throw new IllegalStateException("the model lacks " + call.name());
    };
  }

  private LongSupplier textTest(Call call, long known) {
    Supplier<String> text = text(call.arguments().getFirst(), known);
    String sought = text(call.arguments().get(1), known).get();
    BiPredicate<String, String> test =
        switch (call.name()) {
          case "CONTAINS" -> String::contains;
          case "STRSTARTS" -> String::startsWith;
          default -> {
            int flags = call.arguments().size() > 2 ? Pattern.CASE_INSENSITIVE : 0;
            Pattern pattern = Pattern.compile(sought, flags);
            yield (it, _) -> pattern.matcher(it).find();
          }
        };
    return () -> Values.of(test.test(text.get(), sought));
  }

  private Supplier<String> text(Expression expression, long known) {
    if (expression instanceof Call(String name, var arguments) && name.equals("LCASE")) {
      Supplier<String> inner = text(arguments.getFirst(), known);
      return () -> inner.get().toLowerCase(Locale.ROOT);
    }
    LongSupplier term = compile(expression, known);
    return () -> values.text(term.getAsLong());
  }

  private LongSupplier comparison(LongSupplier a, LongSupplier b, IntPredicate holds) {
    return strict(a, b, (x, y) -> Values.of(holds.test(values.compare(x, y))));
  }

  /** An operator that fails if either operand does. */
  private static LongSupplier strict(LongSupplier a, LongSupplier b, LongBinaryOperator operator) {
    return () -> {
      long x = a.getAsLong();
      long y = b.getAsLong();
      return x == 0 || y == 0 ? 0 : operator.applyAsLong(x, y);
    };
  }

  /** AND or OR: one operand with the deciding value hides an error in the other. */
  private static LongSupplier connective(LongSupplier a, LongSupplier b, long deciding) {
    return () -> {
      long x = a.getAsLong();
      long y = x == deciding ? x : b.getAsLong();
      return y == deciding || x != 0 ? y : 0;
    };
  }
}
