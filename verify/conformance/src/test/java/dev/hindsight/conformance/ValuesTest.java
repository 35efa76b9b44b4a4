package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.query.TestFederation;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.sparql.Queries;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.util.ExprUtils;
import org.apache.jena.sparql.util.NodeFactoryExtra;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The values of expressions, from a query's text to its answer. The cases are in values.txt. */
class ValuesTest {
  private static final String PREFIXES =
      """
      PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
      PREFIX fn: <http://www.w3.org/2005/xpath-functions#>
      PREFIX math: <http://www.w3.org/2005/xpath-functions/math#>
      PREFIX afn: <http://jena.apache.org/ARQ/function#>
      """;

  private static TestFederation federation;

  @BeforeAll
  static void start(@TempDir Path folder) {
    federation = new TestFederation(folder, 1);
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  static Stream<String> cases() throws IOException {
    try (InputStream table = ValuesTest.class.getResourceAsStream("values.txt")) {
      return new String(table.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"));
    }
  }

  private static String expanded(String text) {
    return text.replaceAll("([-+:.\\w]+)\\^([a-zA-Z]+)", "'$1'^^xsd:$2");
  }

  private static String query(String written) {
    return PREFIXES
        + (written.startsWith("SELECT") ? written : "SELECT (" + written + " AS ?r) {}");
  }

  private static List<Term> answer(String written) {
    return federation.select(Queries.parse(query(written), null), new Random(1)).stream()
        .map(List::getFirst)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void givesTheUsefulAnswerOrRefusesByName(String line) {
    String[] sides = line.split(" => ");
    String written = expanded(sides[0]);
    // From the second time on, the text is recognised and skips the parser.
    for (int time = 0; time < 3; time++) {
      if (sides[1].startsWith("refused ")) {
        HindsightException refusal = assertThrows(HindsightException.class, () -> answer(written));
        assertEquals(400, refusal.code().httpStatus(), line);
        assertTrue(
            refusal.getMessage().contains(sides[1].substring("refused ".length()))
                && !refusal.getMessage().contains("\0"),
            line + ": " + refusal.getMessage());
      } else {
        String expected =
            switch (sides[1]) {
              case "no row" -> "";
              case "unbound" -> "null";
              default -> Nodes.term(NodeFactoryExtra.parseNode(expanded(sides[1]))).toString();
            };
        assertEquals("[" + expected + "]", answer(written).toString(), line);
      }
    }
  }

  @Test
  void aRecurringQueryIsRefusedForItsOwnConstantsOnly() {
    String written = "SELECT ?r { VALUES ?r { 'ab' } FILTER(REGEX(?r, '%s')) }";
    for (int time = 0; time < 3; time++) {
      assertEquals(1, answer(written.formatted("a.")).size());
      assertThrows(HindsightException.class, () -> answer(written.formatted("a(")));
    }
  }

  @Test
  void anUpdateThatWouldLoseItsOldValuesIsRefused() {
    var where = QueryFactory.create("ASK { ?s ?p ?old BIND(<urn:x:f>(?old) AS ?new) }");
    assertThrows(
        HindsightException.class, () -> Queries.select(where.getQueryPattern(), List.of("new")));
  }

  @Test
  void calendarArithmeticAgreesWithJena() {
    Random random = new Random(1);
    for (int i = 0; i < 300; i++) {
      String start = moment(random);
      String span =
          "'%sP%dY%dM%dDT%dH'^^xsd:duration"
              .formatted(
                  random.nextBoolean() ? "-" : "",
                  random.nextInt(500),
                  random.nextInt(30),
                  random.nextInt(800),
                  random.nextInt(50));
      String written = start + (i % 2 == 0 ? " + " + span : " < " + moment(random));
      NodeValue expected = ExprUtils.eval(ExprUtils.parse(written));
      NodeValue actual = NodeValue.makeNode(Nodes.node(answer(written).getFirst()));
      assertTrue(NodeValue.sameValueAs(expected, actual), written + " gave " + actual);
    }
  }

  private static String moment(Random random) {
    return "'%d-%02d-%02dT%02d:30:00%s'^^xsd:dateTime"
        .formatted(
            random.nextBoolean() ? 2000 : 1600 + random.nextInt(900),
            1 + random.nextInt(12),
            1 + random.nextInt(28),
            random.nextInt(24),
            List.of("Z", "+14:00", "-05:30").get(random.nextInt(3)));
  }

  @Test
  void aResultWithTooManyDigitsFailsTheQuery() {
    String large = "9".repeat(3000);
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        assertThrows(HindsightException.class, () -> answer(large + " * " + large)).code());
    assertEquals(List.of(Term.TRUE), answer("0." + large + " + 0 < 1"));
  }
}
