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

/**
 * What surrounds reasoning and identity. {@link ReasoningDifferentialTest} checks their answers.
 */
class ReasoningTest extends OnSmallCluster {
  private static final String PREFIXES =
      """
      PREFIX : <urn:> PREFIX owl: <http://www.w3.org/2002/07/owl#>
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
