package dev.hindsight.conformance.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a LATERAL or an EXISTS, an endpoint that has the same data gives what a local group does. */
class CorrelatedServiceTest {
  private static final String PREFIX = "PREFIX : <urn:x:> ";
  private static final World WORLD = World.drawManyToMany(new Random(1), true);
  private static final List<String> PLACES =
      List.of(
          "SELECT * { ?a :p0 ?h ; :p2 ?k LATERAL { %s } }",
          "SELECT * { ?a :p1 ?h OPTIONAL { ?h :p2 ?k FILTER(?k > 1) } LATERAL { OPTIONAL { %s } } }",
          "SELECT * { VALUES (?a ?h ?k) { (:absent :absent 'a \\\" } b') (1 2 3) } LATERAL { %s } }",
          "SELECT * { ?a :p1 ?h ; :p2 ?k FILTER EXISTS { %s } }");

  private static TestFederation stores;

  @BeforeAll
  static void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1);
    stores.insert(0, WORLD.quads());
  }

  @AfterAll
  static void close() {
    stores.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?a ?b { ?a :p1 ?b } ORDER BY ?b LIMIT 1",
        "SELECT * { ?a :p1 ?b } ORDER BY DESC(?a) ?b LIMIT 1",
        "SELECT ?b { ?a :p1 ?b } ORDER BY ?b LIMIT 1",
        "SELECT ?a (COUNT(*) AS ?n) { ?a :p1 ?b } GROUP BY ?a HAVING(COUNT(*) > 1)",
        "SELECT DISTINCT ?a ?b { { SELECT ?b { ?a :p3 ?b } } } ORDER BY ?b LIMIT 2",
        "SELECT ?k ?b { ?b :p2 ?v FILTER(?v > ?k) } ORDER BY ?b LIMIT 2",
        "?b :p2 ?v FILTER(?v > ?k)",
        "?b :p2 ?k FILTER(?b != ?a && BOUND(?k))",
        "?a :p1 ?b OPTIONAL { ?b :p0 ?h . ?h :p2 ?v }",
        "?a :p1 ?b MINUS { ?a :p0 ?c }",
        "?a :p1 ?b MINUS { ?c :p2 ?v FILTER(?c = ?a) }",
        "?b :p2 ?v MINUS { ?b :p0 ?h }",
        "?a :p2 ?v BIND(CONCAT(STR(?v), STR(?k)) AS ?w)",
        "?h :p3* ?b FILTER(isIRI(?h))",
        "?b :p1 ?c FILTER NOT EXISTS { ?c :p0 ?a }",
        "{ ?a :p1 ?b } UNION { BIND(?k AS ?b) }",
        "?b ?k ?c OPTIONAL { ?c :p2 ?v }"
      })
  void itGetsEachRowsValues(String body) {
    for (String place : PLACES) {
      var local = Queries.parse(PREFIX + place.formatted("{ " + body + " }"), null);
      assertEquals(
          Specification.text(Specification.answer(WORLD, local).orElseThrow(), false),
          Specification.text(ask(place.formatted("SERVICE :endpoint { " + body + " }")), false),
          place.formatted(body));
    }
  }

  @Test
  void itMayNotAssignOneOfThem() {
    String text = PLACES.getLast().formatted("SERVICE :endpoint { ?b :p2 ?v BIND(?v AS ?k) }");
    String refusal = assertThrows(HindsightException.class, () -> ask(text)).getMessage();
    assertTrue(refusal.contains("assigns ?k"), refusal);
  }

  @Test
  void aBlankNodeMatchesNothingThereAndIsRefusedWhereItWouldBeRead() {
    String text = "SELECT ?b { BIND(BNODE() AS ?c) LATERAL { SERVICE :endpoint { %s } } }";
    assertEquals(List.of(), ask(text.formatted("SELECT ?c ?b { ?c :p0 ?b } LIMIT 1")));
    for (String body :
        List.of(
            "?c :p0* ?b",
            "OPTIONAL { ?c :p0 ?n } BIND(COALESCE(?n, ?c) AS ?b)",
            "SELECT ?c (isBlank(?c) AS ?b) { }")) {
      String refusal =
          assertThrows(HindsightException.class, () -> ask(text.formatted(body))).getMessage();
      assertTrue(refusal.contains("blank node"), refusal);
    }
  }

  private static List<List<Term>> ask(String text) {
    return stores.select(
        stores.query(Queries.parse(PREFIX + text, null)),
        new ModelEndpoint(WORLD),
        new SplittableRandom(text.hashCode()));
  }
}
