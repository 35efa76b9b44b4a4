package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.Client.encode;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A parameter that asks for another answer is heeded or refused. */
class ReadParametersTest extends OnSmallCluster {
  private static final String PREFIX = "PREFIX : <urn:> ";
  private static final String DRUGS = "SELECT ?d { ?d a :Drug }";

  @BeforeEach
  void fill() {
    client
        .update(
            PREFIX
                + """
                INSERT DATA { :a a :Drug; :name "A"@en; :dose 1, 2; :like :b; :part [ :name "inner" ] .
                  GRAPH <urn:store:b> { :b a :Drug; :dose 3; :like :c; :withdrawn true } }""")
        .ok();
  }

  private static Client.Reply ask(Client gateway, String query, String parameters) {
    String encoded =
        Stream.of(parameters.split("&"))
            .map(pair -> encode(pair).replaceFirst("%3D", "="))
            .collect(Collectors.joining("&"));
    return gateway
        .with("Accept", "text/csv, application/n-triples")
        .get("/sparql?query=" + encode(PREFIX + query) + "&" + encoded);
  }

  private static String rows(Client.Reply reply) {
    return reply
        .ok()
        .body()
        .lines()
        .skip(reply.header("Content-Type").contains("csv") ? 1 : 0)
        .sorted()
        .collect(Collectors.joining(" "))
        .replace("urn:", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * { ?d :dose ?n } | a,1 a,2 | b,3
          SELECT ?d {} | a | b
          SELECT (COUNT(*) AS ?c) { $d :dose ?n } | 2 | 1
          SELECT ?d (COUNT(DISTINCT *) AS ?c) { ?d :dose ?n } GROUP BY ?d ORDER BY ?d | a,2 | b,1
          SELECT ?d (COUNT(?d) AS ?c) { ?d :withdrawn ?w } GROUP BY ?d | '' | b,1
          SELECT (SUM(?n) AS ?c) { ?d :dose ?n } HAVING (?d = :a) | 3 | ''
          SELECT (STR(?d) AS ?s) (BOUND(?d) AS ?b) {} | a,true | b,true
          SELECT ?x { ?x a :Drug { FILTER(?d = :a) } } | a b | ''
          SELECT ?x { ?x a :Drug FILTER(?x = ?d) } | a | b
          SELECT ?d ?w { ?d a :Drug OPTIONAL { ?d :withdrawn ?w } } | a, | b,true
          SELECT ?d { ?d a :Drug MINUS { ?d :withdrawn true } } | a | b
          SELECT ?d (COUNT(*) AS ?c) { ?d :dose ?n } | a,2 | b,1
          SELECT ?x { ?x a :Drug MINUS { ?d :withdrawn true } } | a b | a b
          SELECT ?d { ?d a :Drug FILTER NOT EXISTS { ?d :withdrawn true } } | a | ''
          SELECT * { { SELECT DISTINCT ?d { ?d :dose ?n } LIMIT 1 } } | a | b
          SELECT * { { SELECT ?d (MAX(?n) AS ?m) { ?d :dose ?n } GROUP BY ?d } } | a,2 | b,3
          SELECT ?n { { SELECT ?n { ?d :dose ?n } } } | 1 2 | 3
          SELECT ?d ?k { VALUES (?d ?k) { (:a 1) (:c 2) (UNDEF 3) } } | a,1 a,3 | b,3
          SELECT ?d { ?d a :Drug } VALUES ?d { :b } | '' | b
          SELECT ?x { ?d :like+ ?x } | b c | c
          SELECT ?g { GRAPH ?g { ?d a :Drug } } | store:a | store:b
          CONSTRUCT WHERE { ?d :like ?x } | <a> <like> <b> . | <b> <like> <c> .
          """)
  void aTermTakesItsVariablesPlace(String query, String ofA, String ofB) {
    // Later rounds skip the parser, and then come from the cache.
    for (String more : List.of("&copies=off", "&cache=off", "", "", "")) {
      assertEquals(ofA, rows(ask(client, query, "$d=<urn:a>" + more)));
      assertEquals(ofB, rows(ask(client, query, "$d=<urn:b>" + more)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT ?s { ?s ?p ?o } | $o="A"@en | a
          SELECT ?s { ?s ?p ?o } | $o="3"^^<http://www.w3.org/2001/XMLSchema#integer> | b
          SELECT ?s { ?s :dose ?n FILTER(?n = ?o) } | $o="3" | ''
          SELECT ?s { ?s :dose ?n FILTER(?n = ?o) } | $o="3.0"^^<http://www.w3.org/2001/XMLSchema#decimal> | b
          SELECT ?s { ?s ?p ?o } | $p=<urn:like> | a b
          SELECT ?s { ?s ?p ?o } | $p=<urn:withdrawn> | b
          SELECT ?s { ?s ?p ?o } | $p="like" | ''
          SELECT ?o { ?s ?p ?o } | $s="a" | ''
          SELECT ?s { ?s :like ?o } | $s=<urn:a>&$o=<urn:a> | ''
          SELECT ?s { ?s :like ?o } | $s=<urn:a>&$o=<urn:b> | a
          SELECT ?s { ?s ?p ?o } | $o="\\" } UNION { ?s ?p ?x" | ''
          SELECT ?s { GRAPH ?g { ?s a :Drug } } | $g=<urn:store:b> | b
          SELECT ?s { GRAPH ?g { ?s a :Drug } } | $g="urn:store:b" | ''
          SELECT ?d { ?d a :Drug } | store=b | b
          SELECT ?d { ?d a :Drug } | default-graph-uri=urn:x-rdflib:default | a b
          SELECT (<x> AS ?v) {} | baseURI=http://e/ | http://e/x
          DESCRIBE ?d | $d=<urn:b>&store=a | ''
          SELECT ?d { ?d a :Drug } | _=17&debug=on&infer=true&queryLn=sparql&reasoning=false&offset=0&graph= | a b
          """)
  void heeded(String query, String parameters, String expected) {
    for (int round = 0; round < 4; round++) {
      assertEquals(expected, rows(ask(client, query, parameters)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?n { ?d :dose ?n }",
        "DESCRIBE ?d",
        "DESCRIBE ?d ?x { ?x :none ?d }",
        "DESCRIBE ?d { ?x :like ?d } LIMIT 0",
        "SELECT ?x { ?x a :Drug OPTIONAL { ?x :like ?d } MINUS { ?d :withdrawn true } }",
        "SELECT ?x { { ?x :like ?d } UNION { ?x :dose 3 } MINUS { ?d :withdrawn true } }",
        "SELECT ?x { ?x :like ?d MINUS { ?d :withdrawn true } }",
        "SELECT (CONCAT(STR(SUM(?n)), STR(?d)) AS ?t) { ?x :dose ?n }",
        "SELECT * { { SELECT ?x (MAX(?y) = ?d AS ?t) { ?x :like ?y } GROUP BY ?x } }",
        "SELECT * { { SELECT ?t { { SELECT (MIN(?y) = ?d AS ?t) { ?x :like ?y } } } } }",
        "SELECT ?x { ?x a :Drug FILTER EXISTS { { SELECT (MIN(?y) = ?d AS ?t) { [] :like ?y } } FILTER(?t) } }",
        "CONSTRUCT { ?x :of ?d } { ?x :dose ?n } GROUP BY ?x"
      })
  void aBoundQueryIsTheQueryWithItsTermWrittenIn(String query) {
    for (int round = 0; round < 4; round++) {
      for (String term : List.of("<urn:a>", "<urn:b>")) {
        assertEquals(
            rows(ask(client, query.replace("?d", term), "")),
            rows(ask(client, query, "$d=" + term)));
      }
    }
  }

  @Test
  void aSearchGivesEachTripleOnceHoweverOftenItsPredicateIsNamed() {
    String query = "SELECT ?s { ?s %s (%s 'a' 2) }";
    String search = "<http://jena.apache.org/text#query>";
    assertEquals("a", rows(ask(client, query.formatted(search, ":name <urn:name>"), "")));
    assertEquals(
        "a", rows(ask(client, query.formatted("?q", ":name ?p"), "$p=<urn:name>&$q=" + search)));
  }

  @Test
  void aBoundQueryHasTheShapeOfTheWrittenOne() {
    String query = "SELECT ?n { ?d <urn:dose> ?n }";
    Client.Reply explained = client.get("/explain?$d=%3Curn:b%3E&query=" + encode(query)).ok();
    assertEquals("<urn:b>", explained.json().at("/names/$1").asText());
    assertEquals(
        client.query(query.replace("?d", "<urn:a>")).header("Hindsight-Shape"),
        explained.header("Hindsight-Shape"));
  }

  @Test
  void aBlankNodeOfOneAnswerCanBeAskedAbout() {
    String node = rows(ask(client, "SELECT ?x { :a :part ?x }", ""));
    assertEquals("inner", rows(ask(client, "SELECT ?n { ?x :name ?n }", "$x=" + node)));
  }

  @Test
  void neitherAnAggregateNorABlankNodeOfTheQueryCanBeBound() {
    for (String name : List.of("$.0", "$?0")) {
      Client.Reply reply = ask(client, "SELECT (COUNT(*) AS ?n) { [] a :Drug }", name + "=<urn:a>");
      assertEquals("400 BAD_REQUEST", reply.problem());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://www.ontotext.com/explicit",
        "tag:stardog:api:context:all",
        "urn:x-arq:UnionGraph",
        "urn:x-arq:DefaultGraph"
      })
  void anotherEnginesNameForAllItsDataIsRefusedUnlessAGraphHasIt(String graph) {
    String query = "SELECT ?d FROM <" + graph + "> { ?d a :Drug }";
    assertEquals("400 UNSUPPORTED", ask(client, query, "").problem());
    assertEquals("400 UNSUPPORTED", ask(client, DRUGS, "default-graph-uri=" + graph).problem());
    for (String other :
        List.of(
            "SELECT * FROM <urn:store:b> FROM <%s> { ?s ?p ?o }",
            "SELECT * FROM NAMED <%s> { GRAPH ?g { ?s ?p ?o } }",
            "ASK { GRAPH <%s> { ?s ?p ?o } }",
            "ASK { VALUES ?g { <%s> } GRAPH ?g { ?s ?p ?o } }",
            "ASK { BIND(<%s> AS ?g) GRAPH ?g { ?s ?p ?o } }",
            "ASK { GRAPH ?g { ?s ?p ?o } FILTER(?g = <%s>) }",
            "ASK { FILTER NOT EXISTS { GRAPH <%s> { ?s ?p ?o } } }")) {
      assertEquals("400 UNSUPPORTED", client.query(other.formatted(graph)).problem(), other);
    }
    assertEquals(400, ask(client, "ASK { GRAPH ?g {} }", "$g=<" + graph + ">").status());
    assertEquals(
        "a b",
        rows(
            ask(
                client,
                "SELECT ?d { GRAPH ?g { ?d a :Drug } FILTER(?g != <" + graph + ">) }",
                "")));
    for (String update :
        List.of(
            "DELETE { ?s ?p ?o } WHERE { ?s ?p ?o FILTER NOT EXISTS { GRAPH <%s> { ?s a [] } } }",
            "DELETE { ?s ?p ?o } USING <%s> WHERE { ?s ?p ?o }",
            "WITH <%s> DELETE { ?s ?p ?o } WHERE { ?s ?p ?o }",
            "DELETE WHERE { GRAPH <%s> { ?s ?p ?o } }",
            "DELETE DATA { GRAPH <%s> { <urn:a> <urn:dose> 1 } }",
            "DELETE { GRAPH <%s> { ?s ?p ?o } } WHERE { ?s ?p ?o }",
            "CLEAR GRAPH <%s>",
            "COPY SILENT <%s> TO <urn:g>")) {
      assertEquals("400 UNSUPPORTED", client.update(update.formatted(graph)).problem(), update);
    }

    client.update(PREFIX + "INSERT DATA { GRAPH <" + graph + "> { :c a :Drug } }").ok();
    assertEquals("c", rows(ask(client, query, "")));
    client.update("DELETE WHERE { GRAPH <" + graph + "> { ?s ?p ?o } }").ok();
    assertEquals("400 UNSUPPORTED", ask(client, query, "").problem());
  }

  @Test
  void aServiceIsSentTheTerm() {
    Client caller = cluster.gateway(null, List.of(), List.of(client.url() + "/sparql"));
    String query = "SELECT ?d ?n { SERVICE <" + client.url() + "/sparql> { %s } }";
    String optional = query.formatted("?d a :Drug OPTIONAL { ?d :name ?n }");
    for (int round = 0; round < 3; round++) {
      assertEquals("a,A", rows(ask(caller, optional, "$d=<urn:a>")));
      assertEquals("b,", rows(ask(caller, optional, "$d=<urn:b>")));
    }
    assertEquals("", rows(ask(caller, query.formatted("?d :name ?n"), "$n=\"\\\" } #\\\\u0022\"")));
    assertEquals(
        "b,", rows(ask(caller, query.formatted("?d a :Drug MINUS { ?d :dose 3 }"), "$d=<urn:b>")));
    assertEquals(
        "400 BAD_REQUEST",
        ask(caller, query.formatted("SELECT ?d { ?d a :Drug }"), "$d=<urn:b>").problem());
    assertEquals("400 BAD_REQUEST", ask(caller, optional, "$d=_:b").problem());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "inference=true",
        "reasoning=yes",
        "sameas=urn:g",
        "sameAs=",
        "limit=1",
        "offset=1",
        "graph=urn:g",
        "default",
        "using-graph-uri=urn:g",
        "default_graph_uri=urn:g",
        "Version=1",
        "version=last",
        "version=",
        "version=999999",
        "store=none",
        "$d=",
        "$d=urn:a",
        "$d=<a>",
        "$d=<urn:a> . #",
        "$d=<urn:a>\n<urn:b>",
        "$d=<urn:a>&$d=<urn:b>",
        "$drug=<urn:a>",
        "?d=<urn:a>"
      })
  void refused(String parameters) {
    assertEquals(400, ask(client, DRUGS, parameters).status());
  }

  @Test
  void otherReadsRefuseWhatTheyWouldNotHeed() {
    for (String target :
        List.of(
            "/data?$s=%3Curn:a%3E",
            "/data?default-graph-uri=urn:g",
            "/data?default&subj=urn:a",
            "/predicates?version=1",
            "/data?default&reasoning=true",
            "/explain?query=ASK%7B%7D&inference=true")) {
      assertEquals(400, client.get(target).status(), target);
    }
    assertEquals(404, client.get("/data?graph=urn:store:a&store=b").status());
    assertEquals(
        400, client.send("GET", "/sparql?query=ASK%7B%7D", "text/plain", "version=1").status());
    assertTrue(ask(client, "SELECT ?d { BIND(1 AS ?d) }", "$d=<urn:a>").body().contains("assigns"));
  }

  @Test
  void whatXmlCannotCarryComesInTheNextFormatThatIsAccepted() {
    client.update("INSERT DATA { <urn:a> <urn:text> 'one\\ftwo' }").ok();
    String xml = "application/sparql-results+xml, application/rdf+xml";
    Client lenient =
        client.with("Accept", xml + ", application/sparql-results+json;q=0.8, text/turtle;q=0.8");
    String query = "SELECT * { ?s <urn:text> ?o }";
    assertEquals(
        "one\ftwo", lenient.query(query).ok().json().at("/results/bindings/0/o/value").asText());
    assertTrue(lenient.get("/data?default").ok().header("Content-Type").contains("turtle"));
    assertEquals(406, client.with("Accept", xml).query(query).status());
  }
}
