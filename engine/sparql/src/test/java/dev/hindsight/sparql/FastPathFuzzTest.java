package dev.hindsight.sparql;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.jena.sparql.modify.request.UpdateData;
import org.apache.jena.sparql.modify.request.UpdateDataInsert;
import org.apache.jena.update.Update;
import org.junit.jupiter.api.Test;

/** Whenever a fast path answers, the full parser must agree. Set -Dcases for a longer run. */
class FastPathFuzzTest {
  private static final int CASES = Integer.getInteger("cases", 20_000);
  private static final String PROLOGUE =
      "PREFIX : <http://e/> PREFIX a.b: <urn:z:> PREFIX true: <http://t/x#>"
          + " PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>\n";
  private static final String[] IRIS = {
    ":a",
    ":b",
    "<http://e/a>",
    "<http://e/../a>",
    "<a>",
    "a.b:c.d",
    ":",
    "::",
    ":1",
    "true:x",
    "<urn:z:c.d>",
    "<urn:./a>",
    "<http://E:80/%7e?#>",
    "<http://e/%>",
    "<http://>",
    ":a\\.",
    ":%41",
    "no:a",
    "xsd:integer",
    "<http://www.w3.org/1999/02/22-rdf-syntax-ns#nil>",
    "<_:b>",
    ":é",
    "<http://e//a/>",
    "<https://e>",
    "<urn:>",
    "<http://e/\\u0061>",
    "<http://e/a.>",
    "<http:///a>"
  };
  private static final String[] LITERALS = {
    "1",
    "01",
    "+1",
    "-1",
    "1.0",
    ".5",
    "1.e1",
    "-1E-1",
    "1e",
    "true",
    "false",
    "TRUE",
    "'1'",
    "\"1\"",
    "''",
    "'''x'''",
    "'x'@en-gb",
    "'x'@EN-GB",
    "'x' @en",
    "'1'^^xsd:integer",
    "'1'^^xsd:string",
    "'-1'^^xsd:integer",
    "'x'^^:t",
    "'x'^^<t>",
    "'true'^^xsd:boolean",
    "'('",
    "'a\\'#\\n\\\\'",
    "'\\u0041'",
    "'\\\\u0041'",
    "'é😀'",
    "'x'@a-b-C-de",
    "'\\s'",
    "'<http://e/a>'",
    "'x'^^no:t",
    "'x'@en-latn-x-Ab"
  };
  private static final String[] NOISE = {
    "", " ", ".", "#", "\n", "#x\n", "<", ">", "'", "\"", "?", "_:", ":", "-", "+", "1", "e", "a",
    "^", "@", "(", ")", "\\", ";", ",", "\t", "\f", "\1", "\2", "}", "\uD83D"
  };
  private static final String[] QUERIES = {
    "SELECT * { %c %i %c . ?s %i ?o FILTER(?o != %c) } LIMIT 5",
    "SELECT ?s FROM %i { ?s %i/^%i* %c; !(%i|a) (%c) FILTER(?s<%c||?s>%c) }",
    "SELECT (SUM(?x %c) AS ?y) (SUM(?x+%c) AS ?z) (GROUP_CONCAT(?x;separator=%c) AS ?g) {} OFFSET %c",
    "SELECT (SUM(%c) AS ?y) (SUM(%c) AS ?z) { GRAPH %i { [] a %c, _:b } } HAVING(SUM(%c))",
    "ASK { FILTER(REGEX(?x, %c, %c) && %i(%c) && REPLACE(?x, %c, %c) IN (%c, IRI(%c))) }",
    "CONSTRUCT { %c %i %c, [] } { VALUES (?a ?b) { (%c UNDEF) (%c %c) } }",
    "CONSTRUCT WHERE { %i %i %c }",
    "ASK { ?s ?p ?o FILTER(?o = %c) FILTER(?s IN (%c, %c) || sameTerm(%c, ?s)) }",
    "DESCRIBE %i %i ?x { ?x a %c. }",
    "SELECT * { SERVICE %i { ?s ?p %c } ?s ?p %c BIND(-%c*%c AS ?v) }",
    "SELECT*{?s%i%c.?s a%c;%i%c,%c}"
  };
  private static final String[] UPDATES = {
    "INSERT DATA { %i %i %c . }",
    "delete data { GRAPH %i { %i a %c, %c; %i %c; } . %i %i %c } ; INSERT DATA {};",
    "INSERT DATA{%i%i%c.%i a%c GRAPH%i{%i%i%c}}"
  };

  private final Random random = new Random(Long.getLong("seed", 3));

  private String pick(String[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String draw(String[] templates) {
    return PROLOGUE + noisy(filled(pick(templates)));
  }

  private String filled(String template) {
    StringBuilder text = new StringBuilder(template);
    for (int at = text.length() - 2; at >= 0; at--) {
      if (text.charAt(at) == '%') {
        String[] pool = text.charAt(at + 1) == 'i' || random.nextInt(3) == 0 ? IRIS : LITERALS;
        text.replace(at, at + 2, pool[random.nextInt(random.nextInt(3) == 0 ? pool.length : 4)]);
      }
    }
    return text.toString();
  }

  private String noisy(String plain) {
    StringBuilder text = new StringBuilder(plain);
    while (random.nextInt(3) == 0) {
      int at = random.nextInt(text.length());
      text.replace(at, at + random.nextInt(2), pick(NOISE));
    }
    return text.toString();
  }

  private static List<Object> parts(ParsedQuery it) {
    return List.of(
        it.shape(),
        List.of(it.parameters()),
        it.form(),
        it.variables(),
        it.template(),
        it.described(),
        it.dataset());
  }

  @Test
  void stencilsAgreeWithTheParser() {
    TemplateCache cache = new TemplateCache();
    int answered = 0;
    for (int i = 0; i < CASES; i++) {
      String text = draw(QUERIES);
      cache.parse(text, Queries.DEFAULT_BASE);
      ParsedQuery fast = cache.parse(text, Queries.DEFAULT_BASE);
      if (fast != null) {
        answered++;
        ParsedQuery full =
            assertDoesNotThrow(() -> Queries.parseInFull(text, Queries.DEFAULT_BASE), text);
        assertEquals(parts(full), parts(fast), text);
      }
    }
    assertTrue(answered > CASES / 10, "only " + answered + " took the fast path");
  }

  /** Each text differs from a known one at one place, so that it meets that one's wording. */
  @Test
  void wordingsAgreeWithTheParser() {
    int answered = 0;
    for (int i = 0; i < CASES / 20; i++) {
      String template = noisy(pick(QUERIES)).replaceAll(random.nextBoolean() ? " (?=%)" : "^", "");
      String[] pieces = template.split("(?=%[ci])");
      List<String> known = Stream.of(pieces).map(this::filled).toList();
      TemplateCache cache = new TemplateCache();
      cache.parse(PROLOGUE + String.join("", known), Queries.DEFAULT_BASE);
      if (cache.parse(PROLOGUE + String.join("", known), Queries.DEFAULT_BASE) == null) {
        continue;
      }
      for (int variant = 0; variant < 40; variant++) {
        List<String> changed = new ArrayList<>(known);
        int at = random.nextInt(pieces.length);
        changed.set(at, noisy(filled(pieces[at])));
        String text = PROLOGUE + String.join("", changed);
        ParsedQuery fast = cache.parse(text, Queries.DEFAULT_BASE);
        if (fast != null) {
          answered++;
          ParsedQuery full =
              assertDoesNotThrow(() -> Queries.parseInFull(text, Queries.DEFAULT_BASE), text);
          assertEquals(parts(full), parts(fast), text);
        }
      }
    }
    assertTrue(answered > CASES / 20, "only " + answered + " took the fast path");
  }

  @Test
  void aKnownWordingIsNotTrustedWhereAConstantChangesItsTokens() {
    for (List<String> pair :
        List.of(
            List.of("ASK { FILTER(?s <(\"a\")&&?s>1) }", "ASK { FILTER(?s <('a')&&?s>1) }"),
            List.of("ASK { ?s ?p'a' }", "ASK { ?s ?ptrue }"),
            List.of("ASK { ?s ?p 1, 2 }", "ASK { ?s ?p 1, 1 }"),
            List.of("ASK { ?s ?p 1, 1 }", "ASK { ?s ?p 1, 2 }"),
            List.of("ASK { ?s ?p 1 }", "ASK { ?s ?p 1 } LIMIT 0"),
            List.of("ASK { ?s ?p ?o FILTER(?o = 'a') }", "ASK { ?s ?p ?o FILTER(?o = true) }"))) {
      TemplateCache cache = new TemplateCache();
      cache.parse(pair.getFirst(), Queries.DEFAULT_BASE);
      assertNotNull(cache.parse(pair.getFirst(), Queries.DEFAULT_BASE), pair.getFirst());
      ParsedQuery fast = cache.parse(pair.getLast(), Queries.DEFAULT_BASE);
      if (fast != null) {
        assertEquals(parts(Queries.parseInFull(pair.getLast(), Queries.DEFAULT_BASE)), parts(fast));
      }
    }
  }

  @Test
  void aKnownWordingChecksACallWithAnotherConstant() {
    String text = "ASK { ?s ?p ?o FILTER regex(?o, '%s', 'i') }";
    TemplateCache cache = new TemplateCache();
    for (int times = 0; times < 3; times++) {
      cache.parse(text.formatted("a"), Queries.DEFAULT_BASE);
    }
    assertNotNull(cache.parse(text.formatted("(b)"), Queries.DEFAULT_BASE));
    assertNull(cache.parse(text.formatted("(b"), Queries.DEFAULT_BASE));
  }

  @Test
  void aWordingHoldsForItsOwnBaseAlone() {
    TemplateCache cache = new TemplateCache();
    for (String base : List.of("http://a/", "http://b/")) {
      cache.parse("ASK { <s> ?p 1 }", base);
      assertEquals(
          parts(Queries.parseInFull("ASK { <s> ?p 1 }", base)),
          parts(requireNonNull(cache.parse("ASK { <s> ?p 1 }", base))));
    }
  }

  @Test
  void dataUpdatesAgreeWithTheParser() {
    Term noGraph = Nodes.term(org.apache.jena.sparql.core.Quad.defaultGraphNodeGenerated);
    int answered = 0;
    for (int i = 0; i < CASES; i++) {
      String text = draw(UPDATES);
      Optional<List<DataUpdates.Operation>> fast = DataUpdates.parse(text, noGraph);
      if (fast.isPresent()) {
        answered++;
        List<Update> full =
            assertDoesNotThrow(() -> Queries.parseUpdate(text), text).getOperations();
        assertEquals(full.stream().map(FastPathFuzzTest::operation).toList(), fast.get(), text);
      }
    }
    assertTrue(answered > CASES / 10, "only " + answered + " took the fast path");
  }

  private static DataUpdates.Operation operation(Update update) {
    List<Quad> quads = new ArrayList<>();
    for (var it : ((UpdateData) update).getQuads()) {
      quads.add(
          new Quad(
              Nodes.term(it.getSubject()),
              Nodes.term(it.getPredicate()),
              Nodes.term(it.getObject()),
              Nodes.term(it.getGraph())));
    }
    return new DataUpdates.Operation(update instanceof UpdateDataInsert, quads);
  }
}
