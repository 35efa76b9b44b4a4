package dev.hindsight.sparql;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Shape;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.modify.request.UpdateData;
import org.junit.jupiter.api.Test;

class QueriesTest {
  private static ParsedQuery parse(String text) {
    return Queries.parse("PREFIX : <urn:x:> " + text, null);
  }

  private static void assertSameShape(String first, String second) {
    assertEquals(parse(first).shape(), parse(second).shape());
  }

  private static HindsightException refusal(String text) {
    return assertThrows(HindsightException.class, () -> Queries.parse(text, null));
  }

  @Test
  void constantsPrefixesNamesAndOrderDoNotChangeTheShape() {
    assertSameShape(
        "SELECT ?a { :d :p ?a . ?a :q 'x' FILTER(?a != :d && ?a > 1) }",
        "PREFIX e: <urn:x:> SELECT ?z { FILTER(?z > 2.5) ?z e:q 7 { <urn:y> e:p ?z }"
            + " FILTER(?z != <urn:y>) }");
  }

  @Test
  void predicatesLimitsAndRepeatedConstantsDo() {
    List<String> queries =
        List.of(
            "SELECT ?a { :d :p ?a . :e :q ?a }",
            "SELECT ?a { :d :p ?a . :d :q ?a }",
            "SELECT ?a { :d :p ?a . :e :r ?a }",
            "SELECT ?a { :d :p ?a . :e :q ?a } LIMIT 1",
            "SELECT ?a { :d :p ?a . :e :q ?a } LIMIT 2");
    assertEquals(5, queries.stream().map(text -> parse(text).shape()).distinct().count());
  }

  @Test
  void shuffledPatternsKeepTheirShapeEvenWhenSymmetric() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      List<String> patterns = new ArrayList<>();
      for (int i = random.nextInt(12); i >= 0; i--) {
        patterns.add(
            "?v%d :p%d ?v%d".formatted(random.nextInt(8), random.nextInt(2), random.nextInt(8)));
      }
      String first = "ASK { " + String.join(" . ", patterns) + " }";
      Collections.shuffle(patterns, random);
      assertSameShape(first, "ASK { " + String.join(" . ", patterns).replace("?v", "?w") + " }");
    }
  }

  @Test
  void rendersWithNumberedParameters() {
    ParsedQuery query =
        parse("SELECT ?n { :a :p+ ?x OPTIONAL { ?x :q ?n FILTER(?n > 3) } } ORDER BY ?n LIMIT 5");
    assertEquals(
        """
        limit 5
          project ?v0
            order ?v0
              optional (?v0 > $2)
                path $1 (?v2 to ?v3)+ ?v1
                  ?v2 <urn:x:p> ?v3
                ?v1 <urn:x:q> ?v0""",
        ShapeText.render(query.shape()));
    assertArrayEquals(new Term[] {Term.iri("urn:x:a"), Term.integer(3)}, query.parameters());
  }

  @Test
  void aFilterSeedsALookUpOnlyWhereEqualityIsIdentity() {
    assertSameShape(
        "ASK { ?x :p ?y OPTIONAL { ?x :q ?z } FILTER(?y IN (:a, 'b', :a)) }",
        "ASK { ?x :p ?y OPTIONAL { ?x :q ?z } FILTER(?y IN ('c'@en, :d, 'c'@en)) }");
    Map.of(
            "?y IN (:a, 'b', :a)",
            true,
            ":a = ?y || sameTerm(?y, 7)",
            true,
            "?y = 'b'",
            true,
            "?y = true",
            false,
            "?y = 7",
            false,
            "?z = :a",
            false,
            "?y = :a || ?x = :a",
            true,
            "?y = :a || ?z = :a",
            false,
            "STR(?x) = 'urn:a'",
            true,
            "STR(?y) = 'urn:a'",
            false)
        .forEach(
            (condition, seeded) -> {
              Shape shape =
                  parse("ASK { ?x :p ?y OPTIONAL { ?x :q ?z } FILTER(" + condition + ") }").shape();
              assertEquals(seeded, ShapeText.render(shape).contains("values"), condition);
            });
  }

  @Test
  void longValuesBlocksShareAFewShapes() {
    Set<Shape> shapes = new HashSet<>();
    for (int rows = 17; rows < 2100; rows += 37) {
      String cells =
          IntStream.range(0, rows).mapToObj(i -> " :n" + i % 50).collect(Collectors.joining());
      shapes.add(parse("SELECT * { VALUES ?x {" + cells + " } ?x :p ?y }").shape());
    }
    assertEquals(8, shapes.size());
  }

  @Test
  void aShortTextThatWouldFillTheHeapOrHoldAParserIsRefused() {
    String prefix = "PREFIX p: <urn:" + "a".repeat(4 << 20) + "> ";
    String update = prefix + "INSERT DATA { " + "p:s p:p p:o . ".repeat(10_000) + "}";
    assertEquals(
        ErrorCode.MEMORY_LIMIT,
        assertThrows(HindsightException.class, () -> Queries.parseUpdate(update)).code());
    String list = "INSERT DATA { <urn:s> <urn:p> (" + "1 ".repeat(50_001) + ") }";
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        assertThrows(HindsightException.class, () -> Queries.parseUpdate(list)).code());
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED, refusal("ASK { <" + "../".repeat(9000) + "> ?p ?o }").code());
  }

  @Test
  void errorsNameLineAndColumn() {
    assertEquals("line 2, column 9: unexpected }", refusal("SELECT * {\n  ?s ?p }").getMessage());
    for (String text :
        List.of(
            "",
            "SELECT * { ?s x:y ?o }",
            "ASK { ?s ?p 'a }",
            "ASK {} \\u12",
            "ASK { ~ }",
            "ASK { ?s ?p '\\uD800' }",
            "#\\",
            "SELECT ?x {} GROUP BY ?y",
            "ASK { LET(?x := 1) }",
            "ASK {} LIMIT 99999999999999999999")) {
      assertEquals(ErrorCode.QUERY_SYNTAX, refusal(text).code(), text);
      assertTrue(refusal(text).getMessage().startsWith("line 1, column "), text);
    }
  }

  @Test
  void acceptsValidFormsThatJenaAloneRefuses() {
    assertEquals(
        List.of("b", "c"),
        parse("SELECT (MAX(EXISTS { SELECT (COUNT(*) AS ?a) {} }) AS ?b) (COUNT(*) AS ?c) {}")
            .variables());
    assertSameShape("ASK { FILTER(?x<-1) }", "ASK { FILTER(?x < 2) }");
    assertSameShape("ASK { FILTER REGEX(?x, '''\\\\i''') }", "ASK { FILTER REGEX(?x, 'a') }");
    assertEquals(
        List.of(Term.iri("urn:x:g")),
        parse("ASK FROM NAMED :g FROM NAMED :g {}").dataset().namedGraphs());
  }

  @Test
  void deepQueriesAreRefusedAndWideOnesAreNot() {
    for (String text :
        List.of(
            "ASK " + "{".repeat(50_000) + "}".repeat(50_000),
            "ASK { FILTER(1" + "+?x".repeat(50_000) + ") }",
            "ASK { ?s <urn:p>" + "/<urn:p>".repeat(200_000) + " ?o }",
            "ASK {" + " BIND(1 AS ?x)".repeat(50_000) + "}",
            "ASK {" + " OPTIONAL { ?s ?p ?o }".repeat(600) + "}")) {
      assertEquals(ErrorCode.LIMIT_EXCEEDED, refusal(text).code());
    }
    String wide = "ASK { FILTER(?x = 0" + " || ?x = 1".repeat(5_000) + ") }";
    assertEquals(2, parse(wide).parameters().length);
  }

  @Test
  void updatesMayHoldAnyNumberOfTriplesAndOperations() {
    String triples = "INSERT DATA {" + "[] a 1 .".repeat(100_000) + "}";
    assertEquals(
        100_000,
        ((UpdateData) Queries.parseUpdate(triples).getOperations().getFirst()).getQuads().size());
    assertEquals(50_000, Queries.parseUpdate("CLEAR ALL;".repeat(50_000)).getOperations().size());
    assertEquals(
        ErrorCode.QUERY_SYNTAX,
        assertThrows(HindsightException.class, () -> Queries.parseUpdate(triples + "}")).code());
  }

  @Test
  void constantsInsideAServiceAreNoPartOfTheShape() {
    String form = "SELECT ?o { SERVICE <http://e/> { %s <urn:%s> ?o FILTER(?o > %s) } }";
    ParsedQuery first = Queries.parse(form.formatted("<urn:a>", "p", "1"), null);

    for (ParsedQuery other :
        List.of(
            Queries.parse(form.formatted("<urn:b>", "p", "'x'"), null),
            Queries.parse(form.formatted("<urn:c>", "p", "-2.5"), null))) {
      assertEquals(first.shape(), other.shape());
      assertNotEquals(List.of(first.parameters()), List.of(other.parameters()));
    }
    assertNotEquals(
        first.shape(), Queries.parse(form.formatted("<urn:a>", "q", "1"), null).shape());
  }

  @Test
  void aServiceMayUseAFunctionThatOnlyItsEndpointKnows() {
    String remote = "SELECT (<urn:x:stdev>(?o) AS ?d) { ?s ?p ?o }";
    ParsedQuery parsed =
        Queries.parse("SELECT ?d { SERVICE <http://e/> { " + remote + " } }", null);
    assertTrue(parsed.shape().root().toString().contains("stdev"));
    assertEquals(
        ErrorCode.UNSUPPORTED,
        assertThrows(HindsightException.class, () -> Queries.parse(remote, null)).code());
  }

  @Test
  void anAbsoluteIriIsKeptAsWrittenAndARelativeOneIsResolved() {
    for (String written : List.of("<http://e/a/../b>", "<tag:a/./b>", "<../b>", "e:b")) {
      String expected =
          written.equals("<../b>")
              ? "<http://base/b>"
              : written.equals("e:b") ? "<http://e/a/../b>" : written;
      String text = "PREFIX e: <http://e/a/../> ASK { " + written + " <urn:p> ?o }";
      assertEquals(
          expected, Queries.parseInFull(text, "http://base/a/").parameters()[0].toString());
    }
  }

  @Test
  void aQueryTooWideToPlanIsRefused() {
    for (String text :
        List.of(
            "ASK {" + " ?s <urn:p> ?o .".repeat(4097) + "}",
            "ASK {" + " FILTER(?x = <urn:a>)".repeat(4097) + "}",
            "ASK { {}" + " UNION {}".repeat(65_536) + "}",
            IntStream.range(0, 8193)
                .mapToObj(i -> "?v" + i)
                .collect(Collectors.joining(" ", "SELECT ", " {}")))) {
      assertTrue(refusal(text).getMessage().startsWith("the query has more than"));
    }
  }
}
