package dev.hindsight.gateway.named;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Budget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Headers, types, and the places where parameters stand. */
class NamedQueryTest {
  private static ParsedQuery call(String text, String... namesAndValues) {
    Map<String, List<String>> given = new HashMap<>();
    for (int at = 0; at < namesAndValues.length; at += 2) {
      given.computeIfAbsent(namesAndValues[at], _ -> new ArrayList<>()).add(namesAndValues[at + 1]);
    }
    NamedQuery query = new NamedQuery(text).checked(_ -> false, Budget.UNLIMITED);
    return Queries.parse(
        query.bind(
            name -> given.getOrDefault(name, List.of()),
            Map.of(),
            Queries.DEFAULT_BASE,
            Budget.UNLIMITED));
  }

  /** Clients that are made from the OpenAPI document spell values in their own ways. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {type: double, enum: [5e-8, 0.05]}             | 5e-08                           | 5e-8
          {type: decimal, enum: [0.50, 1.0]}             | 1                               | 1.0
          {type: decimal}                                | 5e-05                           | 0.00005
          {type: dateTime, enum: [2026-01-31T09:30:00Z]} | 2026-01-31T10:30:00.000000+0100 | 2026-01-31T09:30:00Z
          {type: dateTime}                               | 2026-01-31T09:30:00+0000        | 2026-01-31T09:30:00+00:00
          """)
  void aValueMayBeSpeltAsAnyClientDoes(String declaration, String sent, String meant) {
    String text = "#+ parameters:\n#+   x: " + declaration + "\nASK { ?s ?p $x }";
    assertEquals(
        List.of(call(text, "x", meant).parameters()), List.of(call(text, "x", sent).parameters()));
  }

  /** A gateway of an earlier release could list no query at all beside such a header. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: decimal, default: 1e-5}",
        "{type: decimal, enum: [1.0], default: 1.00}",
        "{type: dateTime, enum: [2026-01-31T09:30:00+0000]}"
      })
  void butNotInAHeader(String declaration) {
    String text = "#+ parameters:\n#+   x: " + declaration + "\nASK { ?s ?p $x }";
    assertThrows(
        HindsightException.class, () -> new NamedQuery(text).checked(_ -> false, Budget.UNLIMITED));
  }

  /** It asks often enough for the parser's caches to answer too. */
  private static void assertMeans(String written, String text, String... namesAndValues) {
    ParsedQuery expected = Queries.parse(written, null);
    for (int round = 0; round < 4; round++) {
      ParsedQuery actual = call(text, namesAndValues);
      assertEquals(expected.shape(), actual.shape());
      assertEquals(List.of(expected.parameters()), List.of(actual.parameters()));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {type: iri}                     | urn:a                | <urn:a>
          {type: iri, base: "urn:x:"}     | DOID:1               | <urn:x:DOID:1>
          {type: string}                  | 10                   | "10"
          {type: string, language: en}    | hi                   | "hi"@en
          {type: integer}                 | +010                 | 10
          {type: integer, maximum: 010}   | 10                   | 10
          {type: iri, base: "urn:x:"}     | Washington,_D.C.     | <urn:x:Washington,_D.C.>
          {type: string, enum: &a [b], default: *a} | b          | "b"
          {type: decimal}                 | 1.50                 | 1.50
          {type: double, maximum: 1}      | 5e-8                 | 5e-8
          {type: boolean}                 | true                 | true
          {type: date}                    | 2026-02-28           | "2026-02-28"^^<http://www.w3.org/2001/XMLSchema#date>
          {type: dateTime}                | 2026-02-28T01:02:03Z | "2026-02-28T01:02:03Z"^^<http://www.w3.org/2001/XMLSchema#dateTime>
          {}                              | 10                   | 10
          {}                              | urn:a                | <urn:a>
          {}                              | "a"@de               | "a"@de
          """)
  void aValueBecomesATermOfItsType(String declaration, String value, String written) {
    for (String query :
        List.of("ASK { ?s <urn:p> $x }", "ASK { VALUES (?x ?y) { ($x UNDEF) } ?s <urn:p> ?x }")) {
      assertMeans(
          query.replace("$x", written),
          "#+ parameters:\n#+   x: " + declaration + "\n" + query,
          "x",
          value);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {type: iri}                  | aspirin
          {type: iri, base: "urn:"}    | a> } DROP ALL #
          {type: iri, base: "urn:"}    | ``
          {type: integer}              | 1.5
          {type: integer, maximum: 9}  | 10
          {type: decimal, minimum: 0}  | -0.1
          {type: date}                 | 2026-02-30
          {type: string, enum: [a, b]} | c
          {}                           | aspirin
          {type: integer, maximum: 010}| 11
          {type: iri, base: "urn:a:"}  | urn:b:1
          {type: iri, base: "http://a/"} | https://a/1
          {type: iri}                  | http://a/1,http://a/2
          {}                           | "a" . ?s ?p ?o
          """)
  void aValueOfAnotherTypeIsRefusedByName(String declaration, String value) {
    String text = "#+ parameters: {x: %s}\nASK { ?s ?p $x }".formatted(declaration);
    new NamedQuery(text).checked(_ -> false, Budget.UNLIMITED);
    assertTrue(
        assertThrows(HindsightException.class, () -> call(text, "x", value))
            .getMessage()
            .contains("'x'"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 16, 17, 100, 1500, 3000})
  void aListMeansWhatItsMembersWould(int length) {
    List<String> members = IntStream.range(0, length).mapToObj(at -> "urn:" + at % 1200).toList();
    String[] given =
        members.stream().flatMap(each -> Stream.of("all", each)).toArray(String[]::new);
    String header = "#+ parameters: {all: {type: iri, list: true}}\r\n";
    String values = "SELECT ?o {\r\n\tVALUES ?s { $all } ?s <urn:p> ?o }";
    assertMeans(
        values.replace("$all", "<" + String.join("> <", members) + ">"), header + values, given);
    String among = "SELECT ?o { ?s <urn:p> ?o FILTER(?s IN ($all)) }";
    assertMeans(
        among.replace("$all", "<" + String.join(">, <", members) + ">"), header + among, given);
  }

  @Test
  void defaultsCountsAndDollarsThatAreNoParameters() {
    String text =
        """
        # A comment.
        #+ parameters:
        #+   page: {default: 20}
        #+   codes: {type: string, list: true, default: [007, no, 1.10]}
        SELECT ?s { ?s <urn:$a> \"""$b\""", '$c\\u00e9' VALUES ?s { $codes } } # $d
        LIMIT $page OFFSET $from
        """;
    String written =
        text.replace("$codes", "'007' 'no' '1.10'").replace("$page", "20").replace("$from", "40");
    assertMeans(written, text, "from", "40");
    for (String count : List.of("-1", "1 OFFSET 2", "9223372036854775808")) {
      assertTrue(
          assertThrows(HindsightException.class, () -> call(text, "from", count))
              .getMessage()
              .contains("'from'"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\" } ?s ?p ?o { \"", "\\u0022 }", "\n#", "''", "$x", "<hindsight:x:0>"})
  void aValueNeverEntersTheTextThatIsParsed(String value) {
    NamedQuery query =
        new NamedQuery("#+ parameters: {x: {type: string, list: true}}\nASK { VALUES ?s { $x } }");
    QueryText bound =
        query.bind(_ -> List.of(value), Map.of(), Queries.DEFAULT_BASE, Budget.UNLIMITED);
    assertEquals(
        query.bind(_ -> List.of("plain"), Map.of(), Queries.DEFAULT_BASE, Budget.UNLIMITED).text(),
        bound.text());
    assertEquals(List.of(Term.string(value)), List.of(Queries.parse(bound).parameters()));
  }

  @Test
  void aListThatIsSentAsOneValueIsRefused() {
    String text =
        "#+ parameters: {x: {type: iri, base: 'http://a/', list: true}}\nASK { VALUES ?s { $x } }";
    for (String value : List.of("1,2", "1;2", "http://a/1,http://a/2")) {
      String problem =
          assertThrows(HindsightException.class, () -> call(text, "x", value)).getMessage();
      assertTrue(problem.contains("'x'") && problem.contains("repeat"), problem);
    }
    assertMeans("ASK { VALUES ?s { <http://a/1,2> } }", text, "x", "http://a/1,2");
  }

  @Test
  void anAliasStandsForItsAnchorsValue() {
    assertMeans(
        "ASK { ?s <urn:a> 'warfarin' ; <urn:b> 'warfarin' }",
        "#+ parameters: {a: &all {type: string, default: &usual warfarin}, b: {type: string, default: *usual}}\n"
            + "ASK { ?s <urn:a> $a ; <urn:b> $b }");
  }

  @Test
  void linesOfTheHeaderCountWhereverTheyStandButInAString() {
    String query =
        """
        #+ parameters:
        PREFIX : <urn:it's#>
        #+   x: {type: string, default: 7}
        #+++++++ # Don't take this for one.
        ASK { ?s :p \"""
        #+ no: "key"
        \""", $x,
          #+   y: {type: integer, maximum: 3}
          $y }
        """;
    assertMeans(query.replace("$x", "'7'").replace("$y", "3"), query, "y", "3");
    assertThrows(HindsightException.class, () -> call(query, "y", "4"));
  }

  @Test
  void aTextThatOnlyAnEarlierReleaseWouldStoreCanStillBeListed() {
    NamedQuery remark = new NamedQuery("ASK {\n#+ a remark\n?s ?p $x }");
    assertThrows(HindsightException.class, () -> remark.checked(_ -> false, Budget.UNLIMITED));
    assertEquals(
        Map.of("x", Term.integer(1)),
        remark
            .bind(_ -> List.of("1"), Map.of(), Queries.DEFAULT_BASE, Budget.UNLIMITED)
            .bindings());
    NamedQuery alias =
        new NamedQuery("#+ parameters: {x: {type: string, default: *a}}\nASK { ?s ?p $x }");
    assertThrows(
        HindsightException.class,
        () -> alias.bind(_ -> List.of(), Map.of(), Queries.DEFAULT_BASE, Budget.UNLIMITED));
  }

  @Test
  void whatIsWrittenIsNeverTakenForAPlaceholder() {
    String query =
        "ASK { VALUES ?s { $l } ?s <hindsight:l:0> ?l__member0 FILTER(?l__member0 IN ($l)) }";
    assertMeans(
        query.replace("$l", "<urn:a>"), "#+ parameters: {l: {list: true}}\n" + query, "l", "urn:a");
  }

  @Test
  void aListIsChargedAtEachMentionAndNeverPassesTheLimitOfAText() {
    List<String> ids = IntStream.range(0, 5000).mapToObj(at -> "urn:" + at).toList();
    long[] charged = {0};
    IntFunction<QueryText> mentioned =
        times ->
            new NamedQuery(
                    "#+ parameters: {d: {list: true}}\nASK { %s }"
                        .formatted("VALUES ?d { $d } ".repeat(times)))
                .bind(_ -> ids, Map.of(), Queries.DEFAULT_BASE, bytes -> charged[0] += bytes);
    assertTrue(mentioned.apply(50).text().length() < charged[0]);
    assertEquals(
        ErrorCode.REQUEST_TOO_LARGE,
        assertThrows(HindsightException.class, () -> mentioned.apply(400)).code());
  }

  @Test
  void aListInAServiceIsSentAsItsTerms() {
    String query = "SELECT * { SERVICE <http://other.invalid/> { VALUES ?s { $all } ?s ?p ?o } }";
    for (String last : List.of("urn:b", "urn:c")) {
      assertMeans(
          query.replace("$all", "<urn:a> <" + last + ">"),
          "#+ parameters: {all: {list: true}}\n" + query,
          "all",
          "urn:a",
          "all",
          last);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          parameters: {x: {type: uri}}                    | parameters.x.type
          parameters: {x: {defualt: 1}}                   | parameters.x.defualt
          parameters: {x: {type: integer, default: ten}}  | 'x'
          parameters: {x: {default: [1, 2]}}              | 'x'
          parameters: {x: {list: true}}                   | 'x'
          parameters: {x: {type: string, base: "urn:"}}   | 'x'
          parameters: {x: {}, x: {}}                      | 'x'
          parameters: {unused: {}}                        | unused
          parameters: {x: {default: *none}}               | none
          parameters: &a {x: *a}                          | aliases
          parameters: [x]                                 | parameters
          parameters: {x                                  | #+
          """)
  void aWrongHeaderIsRefusedAndThePlaceNamed(String yaml, String place) {
    HindsightException refusal =
        assertThrows(
            HindsightException.class, () -> call("#+ " + yaml + "\nASK { ?s ?p $x }", "x", "1"));
    assertEquals(ErrorCode.BAD_REQUEST, refusal.code());
    assertTrue(refusal.getMessage().contains(place), refusal.getMessage());
  }
}
