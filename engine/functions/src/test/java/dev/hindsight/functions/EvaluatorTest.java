package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class EvaluatorTest {
  private final TestScope scope = new TestScope();

  private int evaluate(String function, String arguments) {
    String[] written = arguments.split(" ; ");
    int[][] columns = new int[written.length][];
    Arrays.setAll(columns, slot -> new int[] {scope.id(written[slot])});
    List<Expression> variables =
        IntStream.range(0, written.length).<Expression>mapToObj(Operand.Variable::new).toList();
    String name = function.replace("xsd:", TermKind.XSD);
    return Evaluator.compile(new Expression.Call(name, variables)).value(scope, columns, 0);
  }

  @Test
  void aSearchOnBytesAgreesWithTheGeneralFunctions() {
    Random random = new Random(2);
    String letters = "aAbBkK @`iI.\u212A\u0130\u00E9";
    IntFunction<String> draw =
        most ->
            random
                .ints(random.nextInt(most), 0, random.nextBoolean() ? 4 : letters.length())
                .mapToObj(at -> letters.substring(at, at + 1))
                .collect(Collectors.joining());
    for (int i = 0; i < 50_000; i++) {
      String text = draw.apply(24);
      List<Term> terms =
          List.of(
              List.of(Term.string(text), Term.language(text, "ab"), Term.iri(text)).get(i % 3),
              Term.string(draw.apply(5)),
              Term.string(List.of("", "i", "x").get(random.nextInt(3))));
      int[][] columns =
          terms.stream().map(term -> new int[] {scope.terms().intern(term)}).toArray(int[][]::new);
      Expression searched = new Operand.Variable(0);
      for (String around : List.of("str", "lcase")) {
        searched =
            random.nextInt(3) == 0 ? new Expression.Call(around, List.of(searched)) : searched;
      }
      String function = random.nextBoolean() ? "regex" : "contains";
      int count = function.equals("regex") ? 3 : 2;
      List<Expression> fixed =
          List.of(searched, new Operand.Constant(terms.get(1)), new Operand.Constant(terms.get(2)));
      List<Expression> varying =
          List.of(searched, new Operand.Variable(1), new Operand.Variable(2));
      assertEquals(
          Evaluator.compile(new Expression.Call(function, varying.subList(0, count)))
              .value(scope, columns, 0),
          Evaluator.compile(new Expression.Call(function, fixed.subList(0, count)))
              .value(scope, columns, 0),
          function + fixed + terms);
    }
  }

  @Test
  void aHashedListAgreesWithComparingEach() {
    List<String> terms =
        List.of(
            "<urn:a>",
            "<urn:b>",
            "'a'",
            "'b'",
            "'a'@en",
            "1",
            "01",
            "1.0",
            "0",
            "0.00",
            "0.1",
            "2",
            "100",
            "1e0",
            "1e2",
            "'0.1'^^xsd:float",
            "'NaN'^^xsd:double",
            "'2'^^xsd:byte",
            "'x'^^xsd:integer",
            "'1'^^<urn:t>",
            "true",
            "'2020-01-01'^^xsd:date");
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      List<String> few = random.ints(4, 0, terms.size()).mapToObj(terms::get).toList();
      List<String> written =
          Stream.concat(
                  Stream.of(terms.get(i % terms.size())),
                  random.ints(12, 0, few.size()).mapToObj(few::get))
              .toList();
      List<Expression> constants =
          written.stream()
              .<Expression>map(it -> new Operand.Constant(scope.terms().term(scope.id(it))))
              .toList();
      assertEquals(
          evaluate("in", String.join(" ; ", written)),
          Evaluator.compile(new Expression.Call("in", constants)).value(scope, new int[0][], 0),
          written::toString);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          = -> 7 ; 007 -> true
          sameterm -> 7 ; 007 -> false
          = -> 0.1 ; '0.1'^^xsd:float -> true
          = -> 'NaN'^^xsd:double ; 'NaN'^^xsd:double -> false
          = -> 'x'@en-GB ; 'x'@EN-gb -> true
          != -> 1 ; '1' -> true
          != -> 1 ; '1'^^<urn:t> -> error
          < -> 'a'@en ; 'b'@de -> error
          < -> '2.5'^^xsd:integer ; 3 -> error
          < -> '300'^^xsd:byte ; 400 -> error
          < -> '\\uFFFD' ; '\\U0001F600' -> true
          < -> 99999999999999999998 ; 99999999999999999999 -> true
          = -> '1999-12-31T24:00:00Z'^^xsd:dateTime ; '2000-01-01T01:00:00+01:00'^^xsd:dateTime -> true
          < -> '2000-02-29'^^xsd:date ; '2000-10-01'^^xsd:date -> true
          < -> '1900-02-29'^^xsd:date ; '2000-10-01'^^xsd:date -> error
          < -> '2000-01-01'^^xsd:date ; '2000-13-01'^^xsd:date -> error
          < -> '2000-01-01'^^xsd:date ; '200x-01-01'^^xsd:date -> error
          >= -> '2010-02-30'^^xsd:date ; '2010-01-01'^^xsd:date -> error
          year -> '-12345-01-01T00:00:00.5-14:00'^^xsd:dateTime -> -12345
          year -> '2010-01-01T00:00:00.'^^xsd:dateTime -> error
          year -> '2010-01-01T00:00'^^xsd:dateTime -> error
          year -> '2010-1-01'^^xsd:date -> error
          year -> '2010'^^xsd:date -> error
          && -> error ; false -> false
          || -> error ; false -> error
          ! -> 'x'^^xsd:integer -> true
          in -> 2 ; error ; 2.0 -> true
          notin -> 2 ; error ; 3 -> error
          / -> 1 ; 0 -> error
          / -> 1e0 ; 0 -> 'INF'^^xsd:double
          / -> 4 ; 2 -> 2.0
          * -> 321 ; 1e2 -> '32100'^^xsd:double
          round -> -2.5 -> '-2'^^xsd:decimal
          substr -> '\\U0001F600ab'@en ; 0 ; 3 -> '\\U0001F600a'@en
          substr -> 'abc' ; 'NaN'^^xsd:double -> ''
          strbefore -> 'abc'@en ; 'z' -> ''
          contains -> 'abc' ; 'b'@en -> error
          regex -> 'a\\n' ; 'a$' -> false
          regex -> 'Warfarin'@en ; 'FAR' ; 'i' -> true
          regex -> 'Warfarin'@en ; 'FAR' -> false
          regex -> 'a'@en ; 'en' ; 'i' -> false
          regex -> '5 \\u212A' ; '5 k' ; 'i' -> true
          regex -> '' ; '' -> true
          contains -> 'caf\\u00E9'@fr ; 'f\\u00E9'@fr -> true
          contains -> 'ab'@en ; 'n' -> false
          lcase -> 'AZ[@'@en-GB -> 'az[@'@en-GB
          lcase -> '\\u00C9A' -> '\\u00E9a'
          regex -> 'e' ; '[a-z-[aeiou]]' -> false
          regex -> 'f]' ; '^[a-z-[aeiou]][\\\\]]$' -> true
          regex -> 'a' ; '(' -> error
          replace -> 'abcd' ; '(ab)|(a)' ; '[$1,$2,$3]' -> '[ab,,]cd'
          replace -> 'abc' ; 'x*' ; '-' -> '-a-b-c-'
          iri -> '../b' ; <http://e/x/y/z> -> <http://e/x/b>
          strlang -> 'a' ; 'not a tag' -> error
          timezone -> '2010-01-01T00:00:00-05:30'^^xsd:dateTime -> '-PT5H30M'^^xsd:dayTimeDuration
          xsd:integer -> -2.9e0 -> -2
          xsd:integer -> '1.5' -> error
          xsd:int -> '7' -> '7'^^xsd:int
          xsd:date -> '2010-01-02T03:04:05Z'^^xsd:dateTime -> '2010-01-02Z'^^xsd:date
          """)
  void followsTheSpecification(String function, String arguments, String expected) {
    scope.assertIs(expected, evaluate(function, arguments));
  }

  static Stream<String> endlessPatterns() {
    return Stream.of(
        "(.*a){30}b",
        // These read no character while they run.
        "((((){99}){99}){99}){99}",
        "(?=(?=(?=(?=|x){99}|x){99}|x){99}|x){99}",
        "(|)".repeat(60) + "(?!)",
        "^{99999}".repeat(1000));
  }

  @Test
  void aFewLongTextsStopWithTheirRunAndShortOnesPayNothing() {
    scope.checkpointsLeft = 0;
    String text = "'" + "ACGT".repeat(25_000) + "'";
    evaluate("strlen", "'ACGT'");
    scope.assertIs("100000", evaluate("strlen", text));
    HindsightException stop =
        assertThrows(HindsightException.class, () -> evaluate("strlen", text));
    assertEquals(ErrorCode.DEADLINE, stop.code());
  }

  @ParameterizedTest
  @MethodSource("endlessPatterns")
  void aBacktrackingPatternStopsWithItsRun(String pattern) {
    scope.checkpointsLeft = 10;
    String arguments = "'" + "a".repeat(60) + "' ; '" + pattern + "'";
    HindsightException stop =
        assertThrows(HindsightException.class, () -> evaluate("regex", arguments));
    assertEquals(ErrorCode.DEADLINE, stop.code());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          COUNT -> false -> 1 error 1 -> 2 -> 0
          COUNT -> true -> 1 01 error 1 -> 2 -> 0
          SUM -> false -> 1e16 1e0 -1e16 -> '1'^^xsd:double -> 0
          SUM -> true -> 1 2.5 1 -> 3.5 -> 0
          SUM -> false -> 1 error -> error -> 0
          AVG -> false -> 1 2 -> 1.5 -> 0
          MIN -> false -> 10 9 09 -> 09 -> error
          MAX -> false -> 10 error 9 -> 10 -> error
          SAMPLE -> false -> error 3 -> 3 -> error
          GROUP_CONCAT -> false -> 'a'@en 1 -> 'a,1' -> ''
          """)
  void aggregatesEachGroupApart(
      Aggregate.Kind kind, boolean distinct, String values, String expected, String empty) {
    Aggregate aggregate =
        new Aggregate(1, kind, distinct, false, List.of(new Operand.Variable(0)), ",");
    Accumulator accumulator = Accumulator.compile(aggregate).get();
    int[][] columns = {Stream.of(values.split(" ")).mapToInt(scope::id).toArray()};
    for (int row = 0; row < columns[0].length; row++) {
      for (int group = 0; group < 100; group++) {
        accumulator.add(scope, columns, row, group);
      }
    }
    scope.assertIs(expected, accumulator.result(scope, 0));
    scope.assertIs(expected, accumulator.result(scope, 99));
    scope.assertIs(empty, accumulator.result(scope, 500));
  }

  @ParameterizedTest
  @EnumSource(names = {"SUM", "AVG", "MIN", "MAX", "COUNT"})
  void aBatchWithRepeatsGivesWhatItsRowsDoOneByOne(Aggregate.Kind kind) {
    Aggregate aggregate =
        new Aggregate(1, kind, false, false, List.of(new Operand.Variable(0)), "");
    Accumulator single = Accumulator.compile(aggregate).get();
    Accumulator batched = Accumulator.compile(aggregate).get();
    Random random = new Random(1);
    int[] groups = random.ints(20_000, 0, 4).toArray();
    List<String> endings = List.of("", ".25", "e-3", "");
    int[][] columns = {
      IntStream.of(groups)
          .map(
              group ->
                  group == 3 && random.nextInt(999) == 0
                      ? 0
                      : scope.id(random.nextInt(-1500, 1500) + endings.get(group)))
          .toArray()
    };
    scope.checkpointsLeft = Integer.MAX_VALUE;

    batched.addAll(scope, columns, groups);
    IntStream.range(0, groups.length).forEach(row -> single.add(scope, columns, row, groups[row]));

    for (int group = 0; group < 5; group++) {
      assertEquals(single.result(scope, group), batched.result(scope, group));
    }
  }

  @Test
  void aGrowingSetOfDistinctValuesLetsItsRunStop() {
    Aggregate count =
        new Aggregate(1, Aggregate.Kind.COUNT, true, false, List.of(new Operand.Variable(0)), "");
    Accumulator accumulator = Accumulator.compile(count).get();
    int[][] columns = {IntStream.rangeClosed(1, 10_000).map(i -> 32 * i).toArray()};
    scope.checkpointsLeft = 10;

    assertThrows(
        HindsightException.class,
        () -> IntStream.range(0, 10_000).forEach(row -> accumulator.add(scope, columns, row, 0)));
  }

  @Test
  void aLargeSetOfDistinctValuesIsChargedForItsSuccessorBeforeItGrows() {
    Aggregate count =
        new Aggregate(1, Aggregate.Kind.COUNT, true, false, List.of(new Operand.Variable(0)), "");
    Accumulator scattered = Accumulator.compile(count).get();
    Accumulator dense = Accumulator.compile(count).get();
    int values = 1_100_000;
    long chargedBefore = 0;
    int largeGrowths = 0;
    for (int value = 1; value <= values; value++) {
      scope.checkpointsLeft = Integer.MAX_VALUE;
      scattered.add(scope, new int[][] {{-64 * value}}, 0, 0);
      // Only growing passes checkpoints, and it holds the old table and the new.
      if (scope.checkpointsLeft < Integer.MAX_VALUE && scattered.bytesUsed() > 32 << 20) {
        largeGrowths++;
        assertTrue(chargedBefore >= 1.49 * scattered.bytesUsed());
      }
      chargedBefore = value % 8192 == 1 ? scattered.bytesUsed() : chargedBefore;
      dense.add(scope, new int[][] {{value}}, 0, 0);
    }
    assertEquals(1, largeGrowths);
    assertTrue(dense.bytesUsed() < 2L * values);
    scope.assertIs(Integer.toString(values), scattered.result(scope, 0));
    scope.assertIs(Integer.toString(values), dense.result(scope, 0));
  }

  @Test
  void ranksFollowOrderByAndTieEqualValues() {
    int[] ids =
        Stream.of("'b'", "10", "1.0", "error", "<urn:a>", "1", "_:b", "9e0", "'a'@en", "10", "true")
            .mapToInt(scope::id)
            .toArray();
    assertArrayEquals(
        new int[] {8, 5, 3, 0, 2, 3, 1, 4, 7, 5, 6},
        TermOrder.ranks(scope.terms(), ids, ids.length, _ -> {}));
  }

  @Test
  void aNumberTooLongToReadIsRefusedAndNotCalledIllFormed() {
    int[][] columns = {{scope.terms().intern(Term.of(TermKind.INTEGER, "9".repeat(5000)))}};
    Evaluator isNumeric =
        Evaluator.compile(new Expression.Call("isnumeric", List.of(new Operand.Variable(0))));
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        assertThrows(HindsightException.class, () -> isNumeric.test(scope, columns, 0)).code());
  }
}
