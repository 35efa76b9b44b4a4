package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What surrounds reasoning and identity. {@link ReasoningDifferentialTest} checks their answers.
 */
class ReasoningTest extends OnSmallCluster {
  private static final String PREFIXES =
      """
      PREFIX : <urn:> PREFIX owl: <http://www.w3.org/2002/07/owl#>
      PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      """;
  private static final String DRUGS = "SELECT ?d { ?d a :Drug }";
  private static final String REASONING = "reasoning=true";
  private static final String BOTH = REASONING + "&sameAs=urn:store:b";
  private static final String UNUSED = "Hindsight-Unused-Axioms";
  private static final String READS = "hindsight_reasoning_schema_reads_total";

  @BeforeEach
  void fill() {
    useSchema();
    insert("a", ":aspirin a :Drug . :warfarin a :Thinner . :heparin a :Injected");
    insert("b", ":Thinner rdfs:subClassOf :Drug");
  }

  private void useSchema(String... graphs) {
    cluster
        .ledger()
        .amend(SchemaGraphs.asSetting(Stream.of(graphs).map(Term::iri).toList()))
        .join();
  }

  private void insert(String store, String triples) {
    client
        .update(PREFIXES + "INSERT DATA { GRAPH <urn:store:%s> { %s } }".formatted(store, triples))
        .ok();
  }

  private static String target(String query, String parameters) {
    return "/sparql?format=csv&query=" + Client.encode(PREFIXES + query) + "&" + parameters;
  }

  private static List<String> rows(Client.Reply reply) {
    return reply.ok().body().replace("urn:", "").lines().skip(1).sorted().toList();
  }

  private static JsonNode explain(Client caller, String query, String parameters) {
    return caller.get(target(query, parameters).replace("/sparql", "/explain")).ok().json();
  }

  private static double metric(Client gateway, String name) {
    return gateway
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  @Test
  void aSchemaIsReadAgainOnlyAfterItHasChanged() {
    assertEquals(List.of("aspirin"), rows(client.get(target(DRUGS, ""))));
    assertEquals(List.of("aspirin", "warfarin"), rows(client.get(target(DRUGS, REASONING))));
    double reads = metric(client, READS);
    insert("a", ":apixaban a :Thinner");
    assertEquals(3, rows(client.get(target(DRUGS, REASONING))).size());
    assertEquals(reads, metric(client, READS));
    insert("a", ":Injected rdfs:subClassOf :Thinner");
    assertEquals(4, rows(client.get(target(DRUGS, REASONING))).size());
    assertEquals(reads + 1, metric(client, READS));
    useSchema("urn:store:b");
    assertEquals(3, rows(client.get(target(DRUGS, REASONING))).size());
  }

  @Test
  void anEarlierVersionHasItsOwnSchemaAndLinks() {
    String version = client.get(target(DRUGS, BOTH)).ok().header("Hindsight-Version");
    insert("b", ":Injected rdfs:subClassOf :Drug . :coumadin owl:sameAs :warfarin");
    assertEquals(List.of("aspirin", "coumadin", "heparin"), rows(client.get(target(DRUGS, BOTH))));
    assertEquals(
        List.of("aspirin", "warfarin"),
        rows(client.get(target(DRUGS, BOTH + "&version=" + version))));
  }

  @Test
  void theSchemaOfAStoreThatIsNotCopiedIsNotKept() {
    Client gateway = cluster.gatewayNotCopying("b");
    for (int time = 0; time < 4; time++) {
      Client.Reply reply = gateway.get(target(DRUGS, REASONING + "&store=a"));
      assertEquals(List.of("aspirin", "warfarin"), rows(reply));
      assertNotEquals("cache", reply.header("Hindsight-Served"));
    }
    assertEquals(0, metric(gateway, "hindsight_reasoning_bytes"));
  }

  @Test
  void unusedAxiomsAreReported() {
    assertNull(client.get(target(DRUGS, REASONING)).ok().header(UNUSED));
    insert("b", ":Drug owl:disjointWith :Gene . :dose a owl:FunctionalProperty");
    assertEquals("2", client.get(target(DRUGS, REASONING)).ok().header(UNUSED));
    JsonNode report = explain(client, DRUGS, REASONING);
    assertEquals(3, report.at("/reasoning/axioms").asInt());
    assertEquals(
        "<urn:Drug> <http://www.w3.org/2002/07/owl#disjointWith> <urn:Gene>",
        report.at("/reasoning/unused/0").asText());
    List<String> names = report.get("names").valueStream().map(JsonNode::asText).toList();
    assertTrue(names.containsAll(List.of("?d", "<urn:Drug>", "<urn:Thinner>")), names.toString());
  }

  @Test
  void aHiddenSchemaAndHiddenLinksLeaveNoTrace() {
    Client reader = client.token(client.issue("{\"name\": \"reader\", \"read\": [\"a\"]}"));
    client.update("CLEAR GRAPH <urn:store:b>").ok();
    List<Object> before = allThatShows(reader);
    double reads = metric(client, READS);
    insert("b", ":Thinner rdfs:subClassOf :Drug ; owl:disjointWith :Gene . :a owl:sameAs :aspirin");
    assertEquals(before, allThatShows(reader));
    assertEquals(reads, metric(client, READS));
    assertEquals(List.of("a", "warfarin"), rows(client.get(target(DRUGS, BOTH))));
    assertEquals(before, allThatShows(reader));
  }

  private static List<Object> allThatShows(Client reader) {
    Client.Reply reply = reader.get(target(DRUGS, BOTH)).ok();
    JsonNode report = explain(reader, DRUGS, BOTH);
    return List.of(
        reply.body(),
        Stream.of("ETag", "Hindsight-Shape", UNUSED).map(reply::header).toList(),
        Stream.of("reasoning", "names", "shape").map(report::get).toList());
  }

  @Test
  void aNamedQueryTakesBoth() {
    String text =
        "#+ parameters:\n#+   drug: {type: iri}\n" + PREFIXES + "SELECT ?c { $drug a ?c }";
    client.send("PUT", "/api/classes", "application/sparql-query", text).ok();
    insert("b", ":coumadin owl:sameAs :warfarin");
    String call = "/api/classes?format=csv&drug=urn:coumadin&";
    assertEquals(List.of(), rows(client.get(call + REASONING)));
    assertEquals(List.of("Drug", "Thinner"), rows(client.get(call + BOTH)));
    assertEquals(
        1,
        client
            .get("/api/classes/explain?drug=urn:x&" + BOTH)
            .ok()
            .json()
            .at("/reasoning/aliases")
            .asInt());
  }

  @Test
  void aWaitingReadEndsWhenItsSchemaOrItsLinksChange() {
    String inOneStore = BOTH + "&store=a";
    assertEquals(3, after(inOneStore, () -> insert("b", ":Injected rdfs:subClassOf :Drug")).size());
    assertEquals(2, after(inOneStore, () -> insert("b", ":heparin owl:sameAs :warfarin")).size());
    assertEquals(List.of("aspirin"), after(inOneStore, () -> useSchema("urn:none")));
  }

  private List<String> after(String parameters, Runnable change) {
    String target = target(DRUGS, parameters);
    Client waiter =
        client.with("If-None-Match", client.get(target).header("ETag")).with("Prefer", "wait=240");
    CompletableFuture<Client.Reply> reply =
        CompletableFuture.supplyAsync(() -> waiter.get(target), Thread::startVirtualThread);
    await(() -> metric(client, "hindsight_waiting_reads") == 1);
    change.run();
    await(reply::isDone);
    return rows(reply.join());
  }

  @Test
  void aViewFollowsTheSchemaAndTheLinks() {
    load(
        "a",
        IntStream.range(0, 20_000)
            .mapToObj(
                at ->
                    "<urn:s%d> <urn:%s> <urn:k%d> .\n"
                        .formatted(at, at % 2 == 0 ? "p" : "q", at % 4))
            .collect(Collectors.joining()));
    insert("b", ":p rdfs:subPropertyOf :r");
    String panel =
        target(
            "SELECT ?k (COUNT(*) AS ?n) { ?s :r ?k FILTER(REGEX(STR(?s), '^(.*)*s[0-9]+$')) } GROUP BY ?k",
            BOTH);
    awaitView(panel, List.of("k0,5000", "k2,5000"));
    insert("b", ":q rdfs:subPropertyOf :r");
    awaitView(panel, List.of("k0,5000", "k1,5000", "k2,5000", "k3,5000"));
    insert("b", ":k3 owl:sameAs :k0");
    assertEquals(List.of("k0,10000", "k1,5000", "k2,5000"), rows(client.get(panel)));
  }

  /** Each write gets the panel past the result cache, and the filter hides it. */
  private void awaitView(String panel, List<String> expected) {
    await(
        () -> {
          insert("a", "[] :p :k0");
          Client.Reply reply = client.get(panel);
          assertEquals(expected, rows(reply));
          return reply.header("Hindsight-Served").equals("view");
        });
  }

  @Test
  void longListsOfIdsAreMergedToo() {
    insert("b", ":id7 owl:sameAs :warfarin . :id8 owl:sameAs :warfarin");
    String ids =
        IntStream.range(0, 3000).mapToObj(at -> ":id" + at).collect(Collectors.joining(" "));
    Client csv = client.with("Accept", "text/csv");
    for (String list : List.of("VALUES ?d { %s }", "FILTER(?d IN (%s))")) {
      boolean isValues = list.startsWith("VALUES");
      String query =
          "SELECT ?d { ?d a :Drug " + list.formatted(isValues ? ids : ids.replace(' ', ',')) + " }";
      assertEquals(
          isValues ? List.of("id7", "id7") : List.of("id7"),
          rows(csv.send("POST", "/sparql?" + BOTH, "application/sparql-query", PREFIXES + query)));
    }
  }

  @Test
  void blankNodesServeAsClassesPropertiesAndIds() {
    insert(
        "b",
        """
        :Injected rdfs:subClassOf [ rdfs:subClassOf :Drug ] .
        :treatedBy rdfs:subPropertyOf [ owl:inverseOf :treats ] .
        :clot :treatedBy [ owl:sameAs :warfarin, :coumadin ]""");
    assertEquals(List.of("aspirin", "coumadin", "heparin"), rows(client.get(target(DRUGS, BOTH))));
    assertEquals(
        List.of("coumadin,treats"), rows(client.get(target("SELECT * { ?d ?p :clot }", BOTH))));
  }

  @Test
  void aListOfNamesIsSearchedThroughSubproperties() {
    insert("b", ":brand rdfs:subPropertyOf rdfs:label . :coumadin owl:sameAs :warfarin");
    insert("a", ":warfarin :brand 'Jantoven' . :coumadin rdfs:label 'Jantoven'");
    String query =
        "SELECT ?d { VALUES ?name { 'jantoven' 'none' } ?d <http://jena.apache.org/text#query> ?name }";
    assertEquals(List.of("coumadin", "warfarin"), rows(client.get(target(query, REASONING))));
    assertEquals(List.of("coumadin"), rows(client.get(target(query, BOTH))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ":is rdfs:subPropertyOf rdf:type . :in :is owl:KIND",
        ":has owl:inverseOf rdf:type . owl:KIND :has :in",
        ":Mine rdfs:subClassOf [ rdfs:subClassOf owl:KIND ] . :in a :Mine",
        "owl:KIND owl:equivalentClass :Mine . :is owl:sameAs rdf:type . :in :is :Mine",
        "<a:Mine> owl:sameAs owl:KIND . :in a <a:Mine>"
      })
  void aKindOfPropertyCountsHoweverItIsEntailed(String axioms) {
    insert("a", ":hand :in :arm . :arm :in :body");
    String query = target("SELECT ?o { :hand :in ?o }", BOTH);
    insert("b", axioms.replace("KIND", "TransitiveProperty"));
    assertEquals(List.of("arm", "body"), rows(client.get(query)));
    client.update("CLEAR GRAPH <urn:store:b>").ok();
    insert("b", axioms.replace("KIND", "SymmetricProperty"));
    assertEquals(
        List.of("hand"),
        rows(
            client.get(
                target("SELECT ?o { ?o :in :arm . :arm :in ?o FILTER(?o != :body) }", BOTH))));
    client.update("CLEAR GRAPH <urn:store:b>").ok();
    insert("b", axioms.replace("KIND", "FunctionalProperty"));
    assertEquals("1", client.get(query).ok().header(UNUSED));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "VALUES ?g { store:b } DOSE |",
        "VALUES ?g { MANY store:b } DOSE |",
        "DOSE FILTER(?g = store:b) |",
        "DOSE FILTER(?g != store:a) |",
        "DOSE FILTER(?g NOT IN (store:a, :c)) |",
        "DOSE FILTER(STR(?g) = 'urn:store:b') |",
        "BIND(IRI('urn:store:b') AS ?g) DOSE |",
        "VALUES ?x { store:b } DOSE FILTER(?g = ?x) |",
        "GRAPH store:b { :drug :dose ?dose } BIND(store:b AS ?g) |",
        "{ SELECT (MAX(?x) AS ?g) { GRAPH ?x { :drug :dose [] } } } DOSE FILTER(?g = store:b) |",
        "VALUES ?g { store:b } DOSE ?g :from :trial |",
        "DOSE ?g :from :trial FILTER(?g IN (store:b, :none)) |",
        "DOSE | &$g=%3Curn:store:b%3E",
        "DOSE ?g :from :trial | &$g=%3Curn:store:b%3E"
      })
  void aLinkedGraphIsTakenAsItIsNamed(String where, String parameters) {
    insert("a", ":drug :dose 5");
    insert("b", ":drug :dose 50 . <urn:store:b> owl:sameAs <urn:store:a> ; :from :trial");
    String many =
        IntStream.range(0, 3000).mapToObj(at -> ":g" + at).collect(Collectors.joining(" "));
    String query =
        PREFIXES
            + "PREFIX store: <urn:store:> SELECT ?g ?dose { %s }"
                .formatted(
                    where.replace("DOSE", "GRAPH ?g { :drug :dose ?dose }").replace("MANY", many));
    String target = "/sparql?format=csv&" + BOTH + (parameters == null ? "" : parameters);
    assertEquals(
        List.of("store:b,50"),
        rows(client.send("POST", target, "application/sparql-query", query)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FILTER(DATATYPE(?o) = :mg)",
        "FILTER(DATATYPE(?o) IN (:kg, :mg))",
        "FILTER(sameTerm(?o, STRDT('300', :mg)))",
        "BIND(DATATYPE(?o) AS ?t) FILTER(?t = :mg)",
        "VALUES ?t { :mg } FILTER(?o = STRDT('300', ?t))",
        "BIND(DATATYPE(?o) AS ?t) ?t rdfs:label 'milligram'",
        ". ?t rdfs:label 'milligram' FILTER(DATATYPE(?o) = ?t)",
        "OPTIONAL { ?t rdfs:label ?l FILTER(DATATYPE(?o) = ?t) } FILTER(BOUND(?l))"
      })
  void aLinkHidesNoLiteralOfItsDatatype(String test) {
    insert("a", ":aspirin :dose '300'^^:mg . :heparin :dose 3 . :mg rdfs:label 'milligram'");
    insert("b", ":mg owl:sameAs :aMilligram");
    for (String parameters : List.of("", BOTH)) {
      assertEquals(
          List.of("aspirin"),
          rows(client.get(target("SELECT ?d { ?d :dose ?o " + test + " }", parameters))));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BIND(IRI(CONCAT('urn:', 'd2')) AS ?k) ?k :name ?n",
        "VALUES ?j { :d2 } BIND(?j AS ?k) ?k :name ?n",
        "VALUES ?k { :d2 } BIND(?k AS ?s) ?s :name ?n",
        "VALUES ?k { :d2 } ?s :name ?n FILTER(?s = ?k)",
        "VALUES ?k { :d2 } OPTIONAL { ?s :name ?n FILTER(?s = ?k) }",
        "VALUES ?k { :none } ?s :name ?n FILTER(?s IN (:d2, ?k))",
        "VALUES ?k { :d2 } ?k :name* ?n FILTER(?n != :d1)",
        "?k :name ?n",
        "?k :name ?n FILTER(?k IN (:d1, :none))",
        "{ VALUES ?k { :d2 } FILTER(false) } UNION { ?k :name ?n }",
        "VALUES ?k { :d2 } SERVICE path:search { [] path:findPath path:distance ; path:sourceNode ?k ; path:destinationNode ?n }"
      })
  void anIdIsMergedThoughItsVariableAlsoNamesAGraph(String where) {
    insert("a", ":d2 :name 'two'");
    insert("b", ":d2 owl:sameAs :d1");
    String query =
        "PREFIX path: <http://www.ontotext.com/path#> SELECT ?n { %s OPTIONAL { GRAPH ?k { [] :note [] } } }"
            .formatted(where);
    assertEquals(List.of("two"), rows(client.get(target(query, BOTH))));
  }

  /** Each mentions two linked ids, X and Y, where the parser takes repeated terms only once. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?s { ?s <http://jena.apache.org/text#query> (X Y 'aspirin') }",
        "SELECT ?s { ?s <http://jena.apache.org/text#query> (X :other Y 'aspirin' 2) }",
        "SELECT ?s { VALUES ?w { 'aspirin' } ?s <http://jena.apache.org/text#query> (X Y ?w) }",
        "SELECT ?s { ?s ?p ?o FILTER(?p IN (X, Y)) }",
        "SELECT ?s { ?s ?p ?o FILTER(?p = X || ?s = Y || ?p = Y) }",
        "SELECT ?s { ?s X|Y ?o }",
        "DESCRIBE X Y",
        "DESCRIBE ?p X { :s1 ?p [] . :s2 Y [] }",
        "CONSTRUCT { ?s X ?o ; Y ?o } { ?s X ?o }"
      })
  void linkedIdsAndParametersEqualTheQueryWrittenOut(String query) {
    insert("a", ":s1 :name 'aspirin' . :s2 :name 'aspirin plus' . :name a :Label");
    insert("b", ":title owl:sameAs :name");
    List<String> expected = lines(query.replace("X", ":name").replace("Y", ":name"), "");
    assertFalse(expected.isEmpty());
    assertEquals(expected, lines(query.replace("X", ":title").replace("Y", ":name"), ""));
    if (!query.contains("|Y")) {
      assertEquals(
          expected,
          lines(
              query.replace("X", "$x").replace("Y", "$y"),
              "&$x=%3Curn:title%3E&$y=%3Curn:name%3E"));
    }
  }

  private List<String> lines(String query, String parameters) {
    return client
        .with("Accept", "text/csv, application/n-triples")
        .send(
            "POST",
            "/sparql?sameAs=urn:store:b" + parameters,
            "application/sparql-query",
            PREFIXES + query)
        .ok()
        .body()
        .lines()
        .sorted()
        .toList();
  }

  /** Like OBO's Relation Ontology: a tree of properties with inverses, and many transitive. */
  @Test
  void oneLinkChangesNoAnswerOverAnOntologyOfRelations() {
    StringBuilder triples = new StringBuilder(":t900 owl:sameAs :t901 . ");
    for (int at = 0; at < 255; at++) {
      triples.append(
          ":r%1$d rdfs:subPropertyOf :r%2$d ; owl:inverseOf :i%1$d ; a %3$s . :t%4$d :r%1$d :t%5$d . "
              .formatted(
                  at,
                  (at - 1) / 2,
                  at % 3 == 0 ? "owl:TransitiveProperty" : ":Plain",
                  2 * at,
                  2 * at + 1));
    }
    insert("b", triples.toString());
    for (String where :
        List.of(
            "{ :t6 ?p ?o } UNION { ?o ?p :t6 }",
            ":t6 ?p ?o . ?o ?q ?z",
            ":t6 :r0 ?o . ?o :i1 ?z",
            "VALUES (?a ?b) { (:t6 UNDEF) (UNDEF :t7) } FILTER EXISTS { ?a ?p ?x FILTER(?x = ?b) }",
            "SERVICE <http://www.ontotext.com/path#search> { [] <http://www.ontotext.com/path#findPath> <http://www.ontotext.com/path#distance> ; <http://www.ontotext.com/path#sourceNode> :t6 ; <http://www.ontotext.com/path#destinationNode> ?o }")) {
      String query = "SELECT * { " + where + " }";
      List<String> expected = rows(client.get(target(query, REASONING)));
      assertFalse(expected.isEmpty());
      assertEquals(expected, rows(client.get(target(query, BOTH))), where);
    }
  }

  @Test
  void whatCannotBeMergedIsRefused() {
    insert("b", ":coumadin owl:sameAs :warfarin");
    for (String query :
        List.of(
            "SELECT * { SERVICE <urn:endpoint> { ?s ?p ?o } }",
            "SELECT * { ?d a ?c OPTIONAL { ?e a ?c FILTER(?e = IRI(STR(?d))) } }")) {
      Client.Reply reply = client.get(target(query, BOTH));
      assertEquals("400 UNSUPPORTED", reply.problem());
      assertTrue(reply.body().contains("sameAs"), reply.body());
    }
    assertEquals(
        "400 UNSUPPORTED", client.get(target(DRUGS, "sameAs=urn:x-arq:UnionGraph")).problem());
    String update = "INSERT { ?d a <urn:Seen> } WHERE { ?d a <urn:Drug> }";
    assertEquals(
        400,
        client.send("POST", "/update?" + REASONING, "application/sparql-update", update).status());
    assertFalse(client.quads().toString().contains("Seen"));
  }
}
