package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run that keeps values must agree with one that has only the general functions. */
class ScalarTest {
  private static final int FAMILIES = 12;
  private static final int ROWS = 300;

  private final Random random = new Random(Long.getLong("seed", 1));
  private final TermTable table = new TermTable();
  private final List<List<Term>> families = new ArrayList<>();
  private final TestScope general = new TestScope(table);
  private final Kept kept;

  ScalarTest() {
    TreeSet<Term> sorted = new TreeSet<>();
    for (int family = 0; family < FAMILIES; family++) {
      int drawn = family;
      families.add(IntStream.range(0, 200).mapToObj(_ -> draw(drawn)).toList());
      sorted.addAll(families.getLast().subList(0, 180));
    }
    sorted.forEach(table::intern);
    kept = new Kept(table.size());
  }

  private final class Kept implements TermValues.Source {
    private final int sorted;
    private final TermValues values;

    Kept(int sorted) {
      this.sorted = sorted;
      int[] asked = {0};
      // Some pages are refused.
      values = new TermValues(this, _ -> asked[0]++ < 4);
    }

    @Override
    public int intern(byte[] array, int offset, int length) {
      return table.intern(array, offset, length);
    }

    @Override
    public void read(int id, Slice into) {
      table.read(id, into);
    }

    @Override
    public int sortedIds() {
      return sorted;
    }

    @Override
    public TermValues values() {
      return values;
    }
  }

  /** As on a copy, or as at a gateway that asks the stores. */
  private TestScope quickScope() {
    TestScope scope = new TestScope(random.nextBoolean() ? kept : table);
    scope.caches = scope.terms() == table || random.nextInt(4) > 0;
    return scope;
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String digits() {
    int count = random.nextInt(8) == 0 ? 12 + random.nextInt(9) : 1 + random.nextInt(2);
    return String.join(
        "", IntStream.range(0, count).mapToObj(_ -> any("0", "0", "1", "5", "9")).toList());
  }

  private Term draw(int family) {
    String whole = any("", "", "-", "+") + digits();
    String day = any("0000", "1999", "2024") + any("-02-29", "-12-31", "-01-01");
    String zone = any("", "Z", "+01:00");
    return switch (family) {
      case 0 -> Term.typed(whole, TermKind.XSD + any("integer", "integer", "long"));
      case 1 -> Term.of(TermKind.DECIMAL, whole + any("", ".", "." + digits(), "." + digits()));
      case 2 ->
          Term.of(
              TermKind.DOUBLE,
              whole + any("", "." + digits()) + any("", "e0", "E-3", "e+2", "e14", "e-17", "e-30"));
      case 3 -> Term.of(TermKind.DATE, day + any("", "", "", "Z"));
      case 4 ->
          Term.of(
              TermKind.DATE_TIME,
              day
                  + any(
                      "T00:00:00",
                      "T01:00:00.5",
                      "T24:00:00",
                      "T01:00:00.123456789",
                      "T01:00:00.500001",
                      "T00:59:60",
                      "T01:00:00.",
                      "T23:59:59")
                  + any("", "Z", "+01:00"));
      case 5 -> Term.string(any("", "a", "A", "urn:", "\u212A", "\u00E9") + digits());
      case 6 -> Term.iri("urn:" + digits());
      case 7 -> Term.language(digits(), any("en", "en-GB", "de"));
      case 8 -> Term.of(TermKind.FLOAT, whole + any("", "." + digits(), "e-44", "e30"));
      case 9 -> Term.of(TermKind.DATE, day + any("Z", "+14:00", "-10:00", "+00:00"));
      case 10 ->
          random.nextInt(4) == 0
              ? Term.typed(any("00:00:00", "01:00:00", "24:00:00") + zone, TermKind.XSD + "time")
              : Term.typed(day.substring(0, 4) + zone, TermKind.XSD + "gYear");
      default ->
          random.nextInt(9) == 0
              ? Term.blank(digits())
              : Term.typed(
                  any("1", "0", "true", "", "-", ".", "1e", "1.5", "300", "NaN", "INF", "1 "),
                  TermKind.XSD + any("boolean", "integer", "decimal", "double", "float", "byte"));
    };
  }

  private Term term(int family) {
    return families.get(family).get(random.nextInt(200));
  }

  /** One row in so many has another family, or no term. */
  private int[] column(int family, int odd) {
    return IntStream.range(0, ROWS)
        .map(
            _ ->
                random.nextInt(odd) > 0
                    ? table.intern(term(family))
                    : random.nextInt(4) == 0
                        ? Terms.UNBOUND
                        : table.intern(term(random.nextInt(FAMILIES))))
        .toArray();
  }

  private static Expression call(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments));
  }

  private Expression value(int family) {
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> new Operand.Constant(term(family));
      case 3 -> call(any("+", "-", "*"), value(family), value(random.nextInt(2)));
      case 4 -> call(any("str", "year", "month", "day", "lang"), value(family));
      case 5 -> call(TermKind.XSD + any("float", "double", "date", "string"), value(family));
      default -> new Operand.Variable(random.nextInt(2));
    };
  }

  private Expression condition(int family) {
    return switch (random.nextInt(10)) {
      case 0 -> call(any("&&", "||"), condition(family), condition(family));
      case 1 -> call(any("in", "notin"), value(family), value(family), value(family));
      case 2 -> call("!", random.nextBoolean() ? condition(family) : value(family));
      case 3 ->
          call(
              any("=", "!="),
              call("lang", value(family)),
              new Operand.Constant(Term.string(any("", "EN", "en-gb", "e", "\u00E9n"))));
      case 4 ->
          random.nextBoolean()
              ? call("contains", call(any("str", "lcase"), value(family)), word())
              : call(
                  "regex", value(family), word(), new Operand.Constant(Term.string(any("", "i"))));
      default -> call(any("=", "!=", "<", "<=", ">", ">="), value(family), value(family));
    };
  }

  private Expression word() {
    return new Operand.Constant(
        Term.string(any("0", "a1", "A1", "k5", "00", "n:1", "\u00E9", "\u00E90")));
  }

  @Test
  void conditionsAgree() {
    for (int round = 0; round < 2000; round++) {
      int family = random.nextInt(FAMILIES);
      Expression condition = condition(family);
      Evaluator evaluator = Evaluator.compile(condition);
      int[][] columns = {column(family, 5), column(family, 5)};
      TestScope quick = quickScope();
      int[] values = IntStream.range(0, ROWS).toArray();
      int[] rows = values.clone();

      evaluator.values(quick, columns, values, ROWS);
      int count = evaluator.keep(quick, columns, rows, ROWS);

      assertArrayEquals(
          IntStream.range(0, ROWS).map(row -> evaluator.value(general, columns, row)).toArray(),
          values,
          condition::toString);
      assertArrayEquals(
          IntStream.range(0, ROWS).filter(row -> evaluator.test(general, columns, row)).toArray(),
          Arrays.copyOf(rows, count),
          condition::toString);
    }
  }

  @Test
  void aggregatesAgreeWholeAndInParts() {
    for (int round = 0; round < 1000; round++) {
      int family = random.nextInt(2 + random.nextInt(FAMILIES - 1));
      Aggregate aggregate =
          new Aggregate(
              2,
              Aggregate.Kind.valueOf(any("SUM", "AVG", "MIN", "MAX", "COUNT")),
              random.nextInt(4) == 0,
              false,
              List.of(value(family)),
              "");
      int[][] columns = {column(family, 20), column(family, 20)};
      int count = 1 + random.nextInt(80);
      int[] groups = random.ints(ROWS, 0, count).toArray();
      TestScope quick = quickScope();
      Accumulator expected = Accumulator.compile(aggregate).get();
      Accumulator actual = Accumulator.compile(aggregate).get();
      IntStream.range(0, ROWS).forEach(row -> expected.add(general, columns, row, groups[row]));
      actual.addAll(quick, columns, groups);
      List<Merger> merged = IntStream.range(0, count).mapToObj(_ -> new Merger(aggregate)).toList();
      actual.drain(
          quick,
          Arrays.stream(groups).max().orElseThrow() + 1,
          (group, value, state) -> merged.get(group).add(value, state));

      for (int group = 0; group < count; group++) {
        int id = expected.result(general, group);
        Term term = id == Terms.UNBOUND ? null : table.term(id);
        assertEquals(id, actual.result(quick, group), () -> aggregate + " gives " + term);
        assertEquals(term, merged.get(group).result(), aggregate::toString);
      }
    }
  }

  @Test
  void aCastAndADateAreReadOnceForEachTerm() {
    Expression first = new Operand.Variable(0);
    Expression second = new Operand.Variable(1);
    int[][] columns = new int[2][10_000];
    for (int[] column : columns) {
      Arrays.setAll(
          column,
          _ ->
              table.intern(
                  Term.of(TermKind.DATE_TIME, (2000 + random.nextInt(20)) + "-01-01T00:00:00Z")));
    }
    TestScope scope = new TestScope(table);
    scope.caches = true;
    Expression year = call(TermKind.XSD + "float", call("year", first));
    for (Expression condition :
        List.of(call("<", first, second), call("<", year, call("strlen", call("str", second))))) {
      Evaluator.compile(condition)
          .keep(scope, columns, IntStream.range(0, 10_000).toArray(), 10_000);
    }
    Accumulator.compile(new Aggregate(2, Aggregate.Kind.AVG, false, false, List.of(year), ""))
        .get()
        .addAll(scope, columns, new int[10_000]);
    assertTrue(Evaluator.termsRead(scope) < 1000, () -> Evaluator.termsRead(scope) + " reads");
  }

  @Test
  void ranksAgree() {
    for (int round = 0; round < 4000; round++) {
      int[] ids = Arrays.copyOf(column(random.nextInt(FAMILIES), 10), 2 + random.nextInt(6));
      int[] expected = TermOrder.ranks(table, ids, ids.length, _ -> {});
      int[] actual = TermOrder.looseRanks(kept, ids, _ -> {});
      for (int row = 1; row < ids.length; row++) {
        assertEquals(
            Integer.compare(expected[row - 1], expected[row]),
            Integer.compare(actual[row - 1], actual[row]));
      }
    }
  }
}
