package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import dev.hindsight.gateway.http.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryExecution;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.ResultSetFormatter;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.algebra.Algebra;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** However many requests a SERVICE takes, it gives what one call with its own pattern would. */
class ServiceAsOneCallTest extends OnSmallCluster {
  private static final String PREFIXES =
      """
      PREFIX : <urn:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
      PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>
      """;
  private static final String JSON =
      "{'head':{'vars':['o']},'results':{'bindings':[{'o':{'type':'literal','value':'é'}}]}}"
          .replace('\'', '"');
  private static final String XML =
      "<sparql xmlns='http://www.w3.org/2005/sparql-results#'><head><variable name='o'/></head><results>"
          + "<result><binding name='o'><literal>é</literal></binding></result></results></sparql>";

  private MockServer endpoint;
  private Client allowing;
  private volatile Model remote;
  private volatile int cap;
  private volatile boolean announcesCap;
  private volatile String type;

  /** Null stands for the status 503. */
  private volatile Function<String, byte @Nullable []> answers;

  @BeforeAll
  void startEndpoint() throws IOException {
    endpoint = MockServer.start(this::answer);
    allowing = cluster.gateway(null, List.of(), List.of(endpoint.address()));
  }

  @AfterAll
  void stopEndpoint() {
    endpoint.close();
  }

  @BeforeEach
  void mendEndpoint() {
    cap = Integer.MAX_VALUE;
    announcesCap = false;
    type = "application/sparql-results+json";
    answers = this::evaluate;
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      byte[] body = answers.apply(URLDecoder.decode(form.substring("query=".length()), UTF_8));
      exchange.getResponseHeaders().set("Content-Type", type);
      if (announcesCap
          && body != null
          && Json.read(body, JsonNode.class).at("/results/bindings").size() == cap) {
        exchange.getResponseHeaders().set("X-SPARQL-MaxRows", Integer.toString(cap));
      }
      exchange.sendResponseHeaders(body == null ? 503 : 200, 0);
      exchange.getResponseBody().write(body == null ? new byte[0] : body);
    }
  }

  private byte[] evaluate(String text) {
    Query query = QueryFactory.create(text, "http://elsewhere/");
    query.setLimit(query.hasLimit() ? Math.min(cap, query.getLimit()) : cap);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (QueryExecution run = QueryExecution.model(remote).query(query).build()) {
      ResultSetFormatter.outputAsJSON(out, run.execSelect());
    }
    return out.toByteArray();
  }

  private void hold(String turtle) {
    remote = RDFParser.fromString(PREFIXES + turtle, Lang.TURTLE).toModel();
  }

  private void moveTo(Graph graph) {
    remote = ModelFactory.createModelForGraph(graph).add(remote);
  }

  private static String each(int count, String form) {
    return IntStream.range(0, count)
        .mapToObj(i -> form.replace("#", "" + i))
        .collect(Collectors.joining(" "));
  }

  private static String keys(int count) {
    return "VALUES ?s { " + each(count, ":s#") + " }";
  }

  private String withAddress(String query) {
    return PREFIXES + query.replace("<E>", "<" + endpoint.address() + ">");
  }

  private List<String> rows(String query) {
    return allowing.rows(withAddress(query));
  }

  private String problem(String query) {
    return allowing.query(withAddress(query)).problem();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s :list ?x . ?x rdf:first ?first ; rdf:rest rdf:nil",
        "?s :list ?cell . ?cell rdf:first ?x ; rdf:rest ( ) FILTER(isIRI(?cell))",
        "?x :dose '1.'^^xsd:decimal",
        "?s ^(^:list) ?x",
        "SELECT (GROUP_CONCAT(?o; SEPARATOR=\"'\") AS ?x) { VALUES ?o { 1 1 } }",
        "BIND(STRLEN('''a\\\\u0041\n\"}\\t😀'''@en) AS ?x) # }\n FILTER(-2<-1)",
        "[ :list/rdf:first? $x ] FILTER(isLiteral(?x)) FILTER NOT EXISTS { [ ] :none ?x }",
        "BIND(IRI('drug/42') AS ?x) FILTER(?x = <drug/42>)"
      })
  void theEndpointIsAskedWhatWasWritten(String body) {
    String data = ":a :list :c ; :dose '1.'^^xsd:decimal . :c rdf:first 'one' ; rdf:rest rdf:nil .";
    hold(data);
    client.update(PREFIXES + "INSERT DATA { " + data + " }").ok();
    String start = "BASE <http://lab.example/> SELECT ?x { ";
    List<String> expected = rows(start + "{ " + body + " } }");
    assertFalse(expected.isEmpty());
    assertEquals(expected, rows(start + "SERVICE <E> { " + body + " } }"));
  }

  @Test
  void aBodyMayUseAnyNameForItsVariables() {
    hold(each(60, ":s# :p # ."));
    String query =
        "SELECT * { VALUES ?o { %s } SERVICE <%s> { ?hindsight_key <urn:p> ?o } }"
            .formatted(each(60, "#"), endpoint.address());
    assertEquals(60, allowing.rows(query).size());
  }

  @Test
  void eachServiceOfAnUpdateHasItsOwnBodyAndPrefixes() {
    hold(":a :p 1 ; :q 2 ; <urn:x:p> 3 .");
    String first = "{ SERVICE <E> { :a :p ?x } SERVICE <E> { :a :q ?y } }";
    allowing
        .update(
            withAddress(
                "INSERT { :r :sum ?x, ?y } WHERE "
                    + first
                    + "; PREFIX : <urn:x:> INSERT { <urn:r> <urn:sum> ?z } WHERE { SERVICE <E> { ?s :p ?z } }"))
        .ok();
    assertEquals(List.of("6"), rows("SELECT (SUM(?n) AS ?all) { :r :sum ?n }"));
  }

  @ParameterizedTest
  @ValueSource(ints = {500, Integer.MAX_VALUE})
  void aBlankNodeStaysOneNode(int endpointCap) {
    hold(each(1234, ":s# :owner _:one ."));
    cap = endpointCap;
    client.update(PREFIXES + "INSERT DATA { " + each(450, ":s# a :Wanted .") + " }").ok();
    assertEquals(
        List.of("450"),
        rows("SELECT (COUNT(*) AS ?n) { ?s a :Wanted SERVICE <E> { ?s :owner ?o } } GROUP BY ?o"));
  }

  @Test
  void blankNodesThatNoOneAnswerHoldsAreRefusedIfTheyAreRead() {
    hold(each(1234, ":s# :owner _:one ."));
    cap = 300;
    String where = " {" + keys(450) + " SERVICE <E> { ?s :owner ?o } }";
    assertEquals(450, rows("SELECT ?s" + where).size());
    assertTrue(problem("SELECT (COUNT(DISTINCT ?o) AS ?n)" + where).endsWith("LIMIT_EXCEEDED"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UUID()",
        "STR(NOW())",
        "CONCAT(STR((NOW())), STR(1))",
        "<http://jena.apache.org/ARQ/function#now>()",
        "<http://jena.apache.org/ARQ/function#struuid>()"
      })
  void whatTheEndpointChoosesIsChosenOnce(String choice) {
    hold(each(450, ":s# :p 1 ."));
    assertEquals(
        List.of("1"),
        rows(
            "SELECT (COUNT(DISTINCT ?u) AS ?n) {"
                + keys(450)
                + " SERVICE <E> { { SELECT (%s AS ?u) {} } ?s :p ?o } }".formatted(choice)));
  }

  @Test
  void aFilterOnTheTimeStillGoesInBatches() {
    hold(each(450, ":s# :p 1 ."));
    cap = 300;
    assertEquals(
        List.of("450"),
        rows(
            "SELECT (COUNT(*) AS ?n) {"
                + keys(450)
                + " SERVICE <E> { ?s :p ?o FILTER(YEAR(NOW()) > ?o) BIND(?o AS ?u) } }"));
  }

  @Test
  void keysThatTheEndpointTakesForOneRepeatNoRow() {
    hold(":bond :number 7 .");
    answers = query -> evaluate(query.replace("\"007\"", "\"7\""));
    assertEquals(
        List.of("urn:a,urn:bond"),
        rows(
            "SELECT ?x ?who { VALUES (?x ?n) { (:a 7) (:b 007) } SERVICE <E> { ?who :number ?n } }"));
  }

  @Test
  void underSilentAnEndpointThatFailsMidwayHasFailedOrNot() {
    hold(each(225, ":s#0 :name 'n' ."));
    cap = 100;
    String query =
        "SELECT (COUNT(*) AS ?n) (COUNT(?name) AS ?named) {"
            + keys(900)
            + " SERVICE SILENT <E> { ?s :name ?name } }";
    for (int served = 0; served < 16; served++) {
      AtomicInteger left = new AtomicInteger(served);
      answers = text -> left.getAndDecrement() > 0 ? evaluate(text) : null;
      String counts = rows(query).getFirst();
      assertTrue(Set.of("900,0", "89,89").contains(counts), counts + " after " + served);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 37, 250})
  void anyLimitOfTheEndpointIsFound(int endpointCap) {
    hold(each(260, ":s# :p 1 ."));
    cap = endpointCap;
    assertEquals("502 SERVICE_FAILED", problem("SELECT * { SERVICE <E> { ?s :p ?o } }"));
    assertEquals(40, rows("SELECT * {" + keys(40) + " SERVICE <E> { ?s :p ?o } }").size());
    answers = query -> query.contains("COUNT") ? null : evaluate(query);
    assertEquals("502 SERVICE_FAILED", problem("SELECT * { SERVICE <E> { ?s :p ?o } }"));
    assertEquals(1, rows("SELECT * { SERVICE <E> { :s1 :p ?o } }").size());
  }

  @Test
  void keysGoAlongWhateverTheBodyIsCalled() {
    hold(each(260, ":s# :p # ."));
    cap = 100;
    for (int i = 0; i < 12; i++) {
      String wide = " SERVICE <E> { ?s :p ?o" + i + " } ";
      assertEquals(3, rows("SELECT * {" + wide + keys(3) + "}").size());
      assertEquals(1, rows("SELECT * { SERVICE <E> { ?s :p " + i + " }" + wide + "}").size());
    }
  }

  @Test
  void anEndpointThatIsBeingWrittenHasCutNothing() {
    AtomicInteger size = new AtomicInteger(100);
    AtomicInteger sizeWhenAsked = new AtomicInteger();
    answers =
        query -> {
          if (!query.contains("COUNT") && !query.matches("(?s).*LIMIT \\d{3}")) {
            sizeWhenAsked.set(size.get());
          }
          hold(each(size.getAndIncrement(), ":s# :p 1 ."));
          return evaluate(query);
        };
    int rows = rows("SELECT * { SERVICE <E> { ?s :p ?o } }").size();
    assertEquals(sizeWhenAsked.get(), rows);
  }

  @Test
  void aMalformedAnswerFails() {
    String query = "SELECT ?o { SERVICE <E> { ?s ?p ?o } }";
    List<UnaryOperator<String>> faults =
        List.of(
            text -> text + "\nQuery timed out",
            text -> text.substring(0, text.length() - 1),
            text -> text.replace("é", text.equals(XML) ? "&#xd800;" : "\\ud800"),
            text -> text.replace("</sparql>", "").replace("]}}", "]}"),
            text ->
                text.replace("</results>", "<error/></results>").replace("]}}", "]},\"error\":1}"));
    for (String good : List.of(JSON, XML)) {
      String plain = "application/sparql-results+" + (good.equals(XML) ? "xml" : "json");
      type = plain;
      answers = _ -> good.getBytes(UTF_8);
      assertEquals(List.of("é"), rows(query));
      for (UnaryOperator<String> fault : faults) {
        answers = _ -> fault.apply(good).getBytes(UTF_8);
        assertEquals("502 SERVICE_FAILED", problem(query), fault.apply(good));
      }
      answers = _ -> good.getBytes(ISO_8859_1);
      assertEquals("502 SERVICE_FAILED", problem(query));
      answers = _ -> good.getBytes(UTF_8);
      type = plain + "; charset=ISO-8859-1";
      assertEquals("502 SERVICE_FAILED", problem(query));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "7 | 007",
        "-007 | -7",
        "1.50 | 1.5",
        "1e0 | 1.0e0",
        "true | '1'^^xsd:boolean",
        "7 | '7'^^xsd:int",
        "'2020-01-01T00:00:00Z'^^xsd:dateTime | '2020-01-01T00:00:00.0Z'^^xsd:dateTime"
      })
  void anEndpointThatMatchesByValueJoinsOnlyTheTermsThatItHolds(String held, String other) {
    hold(":a :dose %s . :b :dose 'x' . :c :name 'c' .".formatted(held));
    moveTo(GraphMemFactory.createDefaultGraphSameValue());
    String query = "SELECT ?n ?s { VALUES (?n ?o) { %s } SERVICE <E> { %s } }";
    assertEquals(List.of(), rows(query.formatted("(1 " + other + ")", "?s :dose ?o")));
    String both = "(1 %s) (2 %s) (3 'x')".formatted(other, held);
    assertEquals(List.of("2,urn:a", "3,urn:b"), rows(query.formatted(both, "?s :dose ?o")));
    assertEquals(
        List.of("1,urn:c", "2,urn:a", "2,urn:c", "3,urn:b", "3,urn:c"),
        rows(query.formatted(both, "{ ?s :dose ?o } UNION { ?s :name ?x }")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "#.5e0"})
  void anEndpointThatMatchesTermsIsAlwaysAskedToLookUpItsKeys(String key) {
    hold(each(500, ":s# :dose " + key + " ."));
    moveTo(GraphMemFactory.createDefaultGraphSameTerm());
    List<String> asked = new CopyOnWriteArrayList<>();
    answers =
        text -> {
          asked.add(text);
          return evaluate(text);
        };
    String query = "SELECT ?s { VALUES ?o { " + each(450, key) + " } SERVICE <E> { ?s :dose ?o } }";
    assertEquals(450, rows(query).size());
    // A request either has no triple pattern, or begins by looking up every key, with no filter.
    String lookUp =
        "(?:SELECT \\(COUNT[^{]*\\{ )?"
            + Pattern.quote("SELECT * WHERE { { SELECT DISTINCT ?s WHERE { VALUES ( ?o ) {")
            + "([^}]*)"
            + Pattern.quote("} { ?s <urn:dose> ?o } } }")
            + ".*";
    Set<String> lookedUp = new HashSet<>();
    for (String text : asked) {
      if (Algebra.compile(QueryFactory.create(text))
          .toString()
          .matches("(?s).*\\((bgp|path)\\b.*")) {
        Matcher form = Pattern.compile(lookUp, Pattern.DOTALL).matcher(text);
        assertTrue(form.matches(), text);
        form.group(1).lines().filter(row -> row.contains("XMLSchema")).forEach(lookedUp::add);
      }
    }
    assertEquals(450, lookedUp.size());
  }

  @Test
  void aChoiceThatJoinsMoreRowsAnotherTimeIsNoLimitOfTheEndpoint() {
    hold(each(4, ":s# :p 1 ."));
    AtomicInteger asked = new AtomicInteger();
    answers =
        text ->
            evaluate(
                text.replace(
                    "OFFSET 1",
                    "OFFSET " + new int[] {2, 1, 2, 1, 1}[asked.getAndIncrement() % 5]));
    String query = "SELECT ?s { SERVICE <E> { SELECT ?s { ?s :p 1 } OFFSET 1 } }";
    assertEquals(2, rows(query).size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s :id ?k ; :price ?v",
        "[] :id ?k ; :price ?v",
        "?k ^:id/:price ?v",
        "?v ^:price ?s . ?s :id ?k",
        "?v :none|^:price ?s . ?s :id ?k"
      })
  void spellingsOfOneValueBesideTheKeysStayApart(String body) {
    hold(":a :id 1 ; :price 10 . :b :id 2 ; :price 10.0 . :c :id 3 ; :price 10, 10.0 .");
    moveTo(GraphMemFactory.createDefaultGraphSameValue());
    assertEquals(
        List.of("1,10", "2,10.0", "3,10", "3,10.0"),
        rows("SELECT ?k ?v { VALUES ?k { 1 2 3 } SERVICE <E> { " + body + " } }"));
  }

  @Test
  void anEndpointsDefaultLimitDoesNotPassForTheWholeAnswer() {
    hold(each(50, ":s# :p # ."));
    answers = text -> evaluate(text.contains("LIMIT") ? text : text + " LIMIT 10");
    assertEquals(50, rows("SELECT * { SERVICE <E> { ?s :p ?o } }").size());
  }

  @Test
  void norDoesALimitThatRisesWithEachRequest() {
    hold(each(500, ":s# :p # ."));
    AtomicInteger limit = new AtomicInteger(10);
    answers =
        text -> {
          cap = limit.incrementAndGet();
          return evaluate(text);
        };
    assertEquals("502 SERVICE_FAILED", problem("SELECT * { SERVICE <E> { ?s :p ?o } }"));
    assertEquals(
        "502 SERVICE_FAILED",
        problem(
            "SELECT * { SERVICE <E> { SELECT ?s (SAMPLE(?o) AS ?x) { ?s :p ?o } GROUP BY ?s } }"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://www.w3.org/2001/XMLSchema#string", "urn:string:of:rdf:1.0"})
  void aStringFindsItsMatchesOnceInEitherSpelling(String kept) {
    String standard = "http://www.w3.org/2001/XMLSchema#string";
    hold(":a :p 'x' . :b :p 'x'^^<%1$s> . :c :p 'y'^^<%1$s> .".formatted(kept));
    answers =
        text ->
            new String(evaluate(text.replace(standard, kept)), UTF_8)
                .replace(kept, standard)
                .getBytes(UTF_8);
    assertEquals(
        List.of("urn:a", "urn:b", "urn:c"),
        rows("SELECT ?s { VALUES ?o { 'x' 'y' } SERVICE <E> { ?s :p ?o } }"));
    assertEquals(
        List.of("x", "x", "y"),
        rows("SELECT ?o { VALUES ?o { 'x' 'y' } SERVICE <E> { [] :p ?o } }"));
  }

  @Test
  void anUpdateThatLosesEveryTryIsAConflict() {
    hold(":a :p 1 .");
    AtomicInteger rivals = new AtomicInteger();
    client.update("INSERT DATA { <urn:a> <urn:read> 0 }").ok();
    answers =
        text -> {
          client.update("INSERT DATA { <urn:a> <urn:read> " + rivals.incrementAndGet() + " }").ok();
          return evaluate(text);
        };
    Client.Reply reply =
        allowing.update(
            withAddress("INSERT { ?s :q ?o } WHERE { ?s :read ?n SERVICE <E> { :a :p ?o } }"));
    assertEquals("409 CONFLICT", reply.problem());
    assertEquals("WRITE_NOT_APPLIED", reply.json().path("outcome").asText());
  }

  @Test
  void anUpdateCopiesFromAnEndpointThatIsBeingWritten() {
    AtomicInteger size = new AtomicInteger(100);
    answers =
        query -> {
          hold(each(size.getAndIncrement(), ":s# :p 1 ."));
          return evaluate(query);
        };
    allowing.update(withAddress("INSERT { ?s :p ?o } WHERE { SERVICE <E> { ?s :p ?o } }")).ok();
    assertEquals(101, client.quads().size());
  }

  @Test
  void aLongAnswerToAStringKeyHasEachSolutionOnce() {
    hold(each(5000, ":s# :p 'x' ."));
    cap = 5000;
    assertEquals(
        List.of("5000"),
        rows("SELECT (COUNT(*) AS ?n) { VALUES ?o { 'x' } SERVICE <E> { ?s :p ?o } }"));
  }

  @Test
  void anEndpointThatGrowsPastItsLimitAfterTheCountHasCutItsAnswer() {
    AtomicInteger asked = new AtomicInteger();
    answers =
        query -> {
          hold(
              each(
                  asked.getAndIncrement() == 0 ? 6 : query.contains("COUNT") ? 15 : 10,
                  ":s# :p 1 ."));
          return evaluate(query);
        };
    assertEquals("502 SERVICE_FAILED", problem("SELECT * { SERVICE <E> { ?s :p ?o } }"));
  }

  @Test
  void aDefaultLimitDoesNotPassForGrowthSinceTheCount() {
    AtomicInteger asked = new AtomicInteger();
    answers =
        text -> {
          hold(each(asked.getAndIncrement() == 0 ? 6 : 15, ":s# :p 1 ."));
          return evaluate(text.contains("LIMIT") ? text : text + " LIMIT 10");
        };
    assertEquals(15, rows("SELECT * { SERVICE <E> { ?s :p ?o } }").size());
  }

  /** Virtuoso matches no tagged string in VALUES of several columns. */
  @Test
  void taggedKeysDoNotDependOnValuesOfSeveralColumns() {
    hold(":a :label 'x'@en . :b :label 'y'@en .");
    answers =
        text ->
            evaluate(
                text.matches("(?s).*VALUES \\( \\S+ \\?.*")
                    ? text.replaceAll("@en(?=[^,\n]*\\)\n)", "@zz")
                    : text);
    for (String keys : List.of("?o { 'x'@en 'y'@en }", "(?s ?o) { (:a 'x'@en) (:b 'y'@en) }")) {
      assertEquals(
          List.of("urn:a", "urn:b"),
          rows("SELECT ?s { VALUES " + keys + " SERVICE <E> { ?s :label ?o } }"));
    }
  }

  /** Virtuoso refuses a query that holds one of these literals, or loses rows of its answer. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'NaN'^^xsd:double",
        "'INF'^^xsd:float",
        "'n/a'^^xsd:integer",
        "' true'^^xsd:boolean",
        "'1,5'^^xsd:decimal",
        "'9999999999999999999999999'^^xsd:integer",
        "'03:04:05'^^xsd:time",
        "'7200.0'^^xsd:dayTimeDuration",
        "'<b>é</b>'^^rdf:XMLLiteral",
        "'POINT(1 2)'^^<http://www.opengis.net/ont/geosparql#wktLiteral>"
      })
  void anOddKeyFindsItsRowAndHidesNoOther(String odd) {
    hold(":a :p 7 . :b :p 'plain' . :c :p %s . :d :p 8 .".formatted(odd));
    String typed = odd.substring(0, odd.indexOf('^') + 2).replace('\'', '"');
    answers = text -> text.contains(typed) ? null : evaluate(text);
    String query = "SELECT ?s { VALUES ?o { %s } SERVICE SILENT <E> { ?s :p ?o } }";
    assertEquals(List.of("urn:a", "urn:b", "urn:c"), rows(query.formatted(odd + " 'plain' 7")));
    assertEquals(List.of("urn:c"), rows(query.formatted(odd)));
  }

  @Test
  void anOddKeyStillNarrowsTheAnswer() {
    hold(each(50, ":s# :p # ."));
    cap = 10;
    assertEquals(
        List.of("urn:s7"),
        rows("SELECT ?s { VALUES ?o { 'NaN'^^xsd:double 7 } SERVICE <E> { ?s :p ?o } }"));
  }

  @Test
  void aComputedTextWithAnAccentFindsItsRowAtAnEndpointWithACap() {
    cap = 10;
    assertAccentedTextFindsItsRow();
  }

  /** Virtuoso does so. */
  @Test
  void aCapThatAHeaderAnnouncesIsWorkedAroundLikeASilentOne() {
    cap = 10;
    announcesCap = true;
    assertAccentedTextFindsItsRow();
    assertEquals(
        30,
        rows("SELECT ?l { VALUES ?s { %s } SERVICE <E> { ?s :label ?l } }"
                .formatted(each(30, ":s# ")))
            .size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"é", "日本", "β-blocker (oral)", "x😀y", "a.c [é]+ $\\\\", "é\\n1\\n"})
  void soDoesAnyTextAmongLookalikes(String text) {
    String other = text.replaceAll("[^ -~]", "ü");
    hold(
        ":a :label '%s'@fr . :b :label '%s' . ".formatted(text, other)
            + each(50, ":s# :label 'é#x' ."));
    answers = query -> query.matches("\\p{ASCII}*") ? evaluate(query) : null;
    cap = 10;
    assertEquals(
        List.of("urn:a"),
        rows(
            "SELECT ?s { VALUES ?n { '%s' } SERVICE <E> { ?s :label ?l BIND(STR(?l) AS ?n) } }"
                .formatted(text)));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void soDoesATextWithNoAsciiAmongManySuch() {
    hold(":a :label '日本'@ja . " + each(50, ":s# :label '中国'@ja ."));
    cap = 10;
    assertEquals(
        List.of("urn:a"),
        rows("SELECT ?s { VALUES ?n { '日本' } SERVICE <E> { ?s :label ?l BIND(STR(?l) AS ?n) } }"));
  }

  /** Virtuoso matches no computed text beyond ASCII, and a function of one can crash it. */
  @Test
  void aComputedTextWithAnAccentFindsItsRow() {
    assertAccentedTextFindsItsRow();
  }

  private void assertAccentedTextFindsItsRow() {
    hold(":a :label 'Paracétamol'@fr . :b :label 'Aspirine'@fr . " + each(50, ":s# :label 'é#' ."));
    answers = text -> text.contains("é") ? null : evaluate(text);
    assertEquals(
        List.of("urn:a", "urn:b"),
        rows(
            "SELECT ?s { VALUES ?n { 'Paracétamol' 'Aspirine' } SERVICE <E> { ?s :label ?l BIND(STR(?l) AS ?n) } }"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"e0", ""})
  void aNumberThatTheEndpointPrintsRoundedJoinsAsItIsPrinted(String exponent) {
    hold(":a :mass 1.23456789%1$s . :b :mass 1.23458%1$s .".formatted(exponent));
    answers =
        text ->
            new String(evaluate(text), UTF_8)
                .replace("1.23456789", "1.23457")
                .replaceAll("3{7,}", "33333")
                .getBytes(UTF_8);
    assertEquals(
        List.of("urn:a"),
        rows("SELECT ?s { VALUES ?o { 1.23457" + exponent + " } SERVICE <E> { ?s :mass ?o } }"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s ?p ?o",
        "?s :q ?x OPTIONAL { ?s :p ?o }",
        "{ ?s :p ?o } UNION { ?s :q ?o }",
        "{ ?s :p ?o } UNION { ?x :q ?o }",
        "{ ?s :p ?o } UNION { ?s :q ?x }",
        "?s :p|:q/:p ?o",
        "?s :q ?x { SELECT ?o { ?s :p ?o } }",
        "SELECT ?s (STR(?x) AS ?o) { ?s :p ?x }",
        "SELECT ?s ?o { ?s :p ?o } GROUP BY ?s ?o",
        "?s :p ?o MINUS { ?s :q :b }"
      })
  void keysOnlyNarrowTheAnswerOfOneCall(String body) {
    hold(":a :p 'x', 7, :b ; :q :b . :b :p 'x'@en-GB, 007, true . :c :q 'x', 1.5e0 .");
    remote.add(
        remote.createResource("urn:d"),
        remote.createProperty("urn:p"),
        remote.createResource("http://e/a/../b"));
    moveTo(GraphMemFactory.createDefaultGraphSameValue());
    String service = " SERVICE <E> { " + body + " } ";
    for (String keys :
        List.of(
            "VALUES ?o { 'x' 'x'@en-GB 7 '7' true 1.5e0 :b }",
            "VALUES ?o { :b }",
            "VALUES (?s ?o) { (:a 7) (:a 'x') (:b 7) (:c UNDEF) }",
            "BIND(BNODE() AS ?o)",
            "SERVICE <E> { :d :p ?o }")) {
      assertEquals(
          rows(
              "SELECT ?s (STR(?o) AS ?t) { " + keys + " { SELECT * {" + service + "} LIMIT 99 } }"),
          rows("SELECT ?s (STR(?o) AS ?t) { " + keys + service + "}"),
          keys);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"?words", "(:label ?words 10)"})
  void theWordsOfASearchAreBoundBeforeIt(String argument) {
    hold("");
    answers = text -> text.contains("* WHERE { VALUES ( ?words )") ? evaluate(text) : null;
    String search = "?s <http://jena.apache.org/text#query> " + argument;
    assertEquals(
        List.of(), rows("SELECT ?s { VALUES ?words { 'a' } SERVICE <E> { " + search + " } }"));
  }

  /** As in Jena, a search finds nothing unless its words are bound. */
  private String searchAmongLabels(String silent, String more) {
    String search = "<http://jena.apache.org/text#query>";
    hold(each(2100, ":s# :label 'name#' ; :dose [] ."));
    answers =
        text -> evaluate(text.contains("?words )") ? text.replace(search, "<urn:label>") : text);
    return "SERVICE %s <E> { ?s %s ?words . %s }".formatted(silent, search, more);
  }

  @ParameterizedTest
  @CsvSource({"2001, '', ''", "201, SILENT, ''", "1, '', ?s :dose ?dose"})
  void aSearchIsNeverAskedWithoutItsWords(int names, String silent, String more) {
    String words = "VALUES ?words { " + each(names, "'name#'") + " } ";
    assertEquals(
        names, rows("SELECT * { " + words + searchAmongLabels(silent, more) + " }").size());
  }

  @Test
  void norDoesARowWithNoWordsCostTheOthersTheirMatches() {
    String words = "VALUES ?words { 'name1' UNDEF 'name2' } ";
    assertEquals(2, rows("SELECT ?s { " + words + searchAmongLabels("", "") + " }").size());
  }

  /** An endpoint would search once for each value, and so give other rows than one call does. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?s { ?s text:query ('a' 2) }",
        "{ SELECT DISTINCT ?s { { SELECT ?s { ?s text:query (:label 'a' 2) } } } }",
        "?s text:query ('a' '2'^^xsd:int)",
        "SERVICE path:search { :x path:sourceNode :a; path:destinationNode ?s; path:pathIndex ?i }",
        "?s :p ?o { SELECT ?s { SERVICE path:search { :x path:destinationNode ?s } } }"
      })
  void noValueIsBoundBeforeASearchThatItWouldSteer(String body) {
    List<String> asked = new CopyOnWriteArrayList<>();
    answers =
        text -> {
          asked.add(text);
          return "{\"head\":{\"vars\":[]},\"results\":{\"bindings\":[]}}".getBytes(UTF_8);
        };
    rows(
        "PREFIX text: <http://jena.apache.org/text#> PREFIX path: <http://www.ontotext.com/path#>"
            + " SELECT ?s { VALUES ?s { :a :b } SERVICE <E> { %s } }".formatted(body));
    assertFalse(asked.isEmpty());
    assertEquals(List.of(), asked.stream().filter(text -> text.contains("VALUES")).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "%s, true",
    "%s ?to :label ?n, true",
    "%s OPTIONAL { ?from :label ?n }, true",
    "{ %s } UNION { %1$s }, true",
    "?to a :Drug . %s, false",
    "VALUES ?to { :b } %s, false"
  })
  void aPathSearchGetsAnEndOnlyIfItsBodyGivesNone(String body, boolean sent) {
    List<String> asked = new CopyOnWriteArrayList<>();
    answers =
        text -> {
          asked.add(text);
          return "{\"head\":{\"vars\":[]},\"results\":{\"bindings\":[]}}".getBytes(UTF_8);
        };
    String search = "SERVICE path:search { :x path:sourceNode ?from; path:destinationNode ?to }";
    rows(
        "PREFIX path: <http://www.ontotext.com/path#>"
            + " SELECT ?to { VALUES ?from { <urn:start> } SERVICE <E> { %s } }"
                .formatted(body.formatted(search)));
    assertFalse(asked.isEmpty());
    asked.forEach(text -> assertEquals(sent, text.matches("(?s).*VALUES[^}]*urn:start.*"), text));
  }

  @Test
  void wordsThatCannotBeSentAreRefused() {
    String words = "BIND(CONCAT('C:\\\\', 'users') AS ?words) ";
    assertEquals(
        "502 SERVICE_FAILED", problem("SELECT ?s { " + words + searchAmongLabels("", "") + " }"));
  }

  @Test
  void aLimitInsideExistsCountsTheRowsOfOneOuterValue() {
    hold(":a :label 1 . :b :label 2 . :b <http://jena.apache.org/text#query> ('a' 2) .");
    String query = "SELECT ?s { VALUES ?s { :a :b :c } FILTER EXISTS { SERVICE <E> { %s } } }";
    assertEquals(2, rows(query.formatted("SELECT ?s { ?s :label ?l } LIMIT 1")).size());
    answers =
        text -> text.contains("> <http://jena.apache.org/text#query>") ? evaluate(text) : null;
    assertEquals(1, rows(query.formatted("?s <http://jena.apache.org/text#query> ('a' 2)")).size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s :p* ?o",
        "?o :p? ?s",
        "?s (:p*|:q)/:r? ?o",
        "?s ^(:p*)+ ?s",
        "{ ?s :p* ?o } UNION { ?s :q ?o }",
        "?s :p* ?o VALUES ?s { :unknown :a }",
        ":unknown :p* ?s . ?s :q* ?o",
        "?s :p* :unknown . ?o :q? :d",
        "?s :p*/:q ?o",
        "VALUES ?o { :unknown :a } ?o :p* ?s",
        "?s :p* ?x . ?x :label ?o",
        "SELECT DISTINCT ?s ?o { ?s :p* ?o }",
        "?x :r ?y OPTIONAL { ?x :p ?s } ?s :q ?o",
        "OPTIONAL { ?s :p :b } ?s :q ?o",
        "?x :r ?y OPTIONAL { ?x :p ?s } ?s :label ?o",
        "?x :r ?y MINUS { ?x :p ?s } ?s :q ?o",
        "{ ?x :r ?y FILTER NOT EXISTS { ?x :p ?s } } ?s :q ?o",
        "?x :r ?y BIND(COALESCE(?s, :none) AS ?o) ?s :q ?z",
        "?x :r ?y { SELECT ?s { ?s :q ?z } ORDER BY ?s LIMIT 1 } ?s :q ?o"
      })
  void keysThatTheEndpointWritesIntoThePatternChangeNoSolution(String body) {
    hold(":a :p :b ; :q :c ; :r :c . :b :q :a ; :label 'b' . :c :q :d ; :label 'c' .");
    String service = " SERVICE <E> { " + body + " } ";
    for (String keys :
        List.of(
            "VALUES ?s { :a :c :d :unknown }",
            "VALUES ?o { :b :unknown }",
            "VALUES ?o { 'b' 'c' }",
            "VALUES (?s ?o) { (:unknown :unknown) (:c :d) (:d :d) }")) {
      assertEquals(
          rows("SELECT ?s ?o { " + keys + " { SELECT * {" + service + "} LIMIT 99 } }"),
          rows("SELECT ?s ?o { " + keys + service + "}"),
          keys);
    }
  }

  @Test
  void aPathOfAnyLengthStillStartsFromTheKeys() {
    hold(":a :p :b .");
    answers = text -> text.contains("VALUES ( ?s )") ? evaluate(text) : null;
    assertEquals(
        List.of("urn:a", "urn:b"),
        rows("SELECT ?o { VALUES ?s { :a :unknown } SERVICE <E> { ?s :p* ?o } }"));
  }

  @Test
  void eachQueryOfOneShapeSendsItsOwnConstants() {
    hold(each(6, ":s# :p :o# ; :q :a ."));
    for (int i = 0; i < 6; i++) {
      assertEquals(
          List.of("urn:o" + i),
          rows("SELECT ?o { VALUES ?k { :a } SERVICE <E> { :s%d :p ?o ; :q ?k } }".formatted(i)));
    }
  }
}
