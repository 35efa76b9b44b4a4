package dev.hindsight.conformance.w3c;

import static dev.hindsight.conformance.w3c.Suite.all;
import static dev.hindsight.conformance.w3c.Suite.one;
import static dev.hindsight.conformance.w3c.Suite.string;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Endpoint;
import dev.hindsight.conformance.Endpoint.Reply;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.ResultSetFactory;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.apache.jena.sparql.resultset.SPARQLResult;

/** Runs the tests that load data, send a query or an update, and compare the outcome. */
record Evaluations(Suite suite, Endpoint endpoint, StandIns standIns) {
  static final List<String> STORES = List.of("a", "b", "c");

  private static final String DEFAULT_GRAPH = "urn:store:a";

  /** A test's default graph is spread over all stores, with overlap, and named as their union. */
  void query(Resource test) {
    Resource action = one(test, "mf:action");
    boolean federated = one(action, "qt:query").getURI().contains("/service/");
    UnaryOperator<String> redirect = federated ? standIns::redirect : text -> text;
    String text = redirect.apply(suite.request(one(action, "qt:query")));
    Query query = QueryFactory.create(text);
    endpoint.update("CLEAR ALL", "").succeeded();
    for (Resource service : all(action, "qt:serviceData")) {
      standIns.serve(
          one(service, "qt:endpoint").getURI(), suite.model(one(service, "qt:data").getURI()));
    }
    StringJoiner dataset = new StringJoiner("&");
    Set<String> graphs = new TreeSet<>(query.getGraphURIs());
    graphs.addAll(query.getNamedGraphURIs());
    if (graphs.isEmpty()) {
      for (Resource file : all(action, "qt:data")) {
        load("", redirect.apply(spread(suite.model(file.getURI()))));
      }
      STORES.forEach(store -> dataset.add("default-graph-uri=urn:store:" + store));
      all(action, "qt:graphData").forEach(file -> graphs.add(file.getURI()));
      graphs.forEach(graph -> dataset.add("named-graph-uri=" + Endpoint.encode(graph)));
    }
    graphs.forEach(graph -> loadGraph(graph, suite.model(graph)));
    String expected = one(test, "mf:result").getURI();
    if (query.isConstructType() || query.isDescribeType()) {
      Reply reply = endpoint.query(text, dataset.toString(), "text/turtle").succeeded();
      assertIsomorphic(
          suite.model(expected), RDFParser.source(reply.stream()).lang(Lang.TURTLE).toModel());
      return;
    }
    Lang syntax =
        switch (expected.substring(expected.lastIndexOf('.'))) {
          case ".srj" -> ResultSetLang.RS_JSON;
          case ".tsv" -> ResultSetLang.RS_TSV;
          case ".csv" -> ResultSetLang.RS_CSV;
          default -> ResultSetLang.RS_XML;
        };
    Reply reply = endpoint.query(text, dataset.toString(), syntax.getHeaderString()).succeeded();
    compare(query, expected, syntax, standIns.restore(reply.text()));
  }

  private void compare(Query query, String file, Lang syntax, String answer) {
    if (syntax.equals(ResultSetLang.RS_CSV)) {
      assertEquals(csvLines(suite.text(file)), csvLines(answer));
      return;
    }
    SPARQLResult actual = read(answer, syntax);
    boolean inRdf = file.endsWith(".ttl") || file.endsWith(".rdf");
    if (query.isAskType()) {
      boolean truth =
          inRdf
              ? suite.model(file).containsLiteral(null, null, true)
              : read(suite.text(file), syntax).getBooleanResult();
      assertEquals(truth, actual.getBooleanResult());
      return;
    }
    boolean computes =
        !query.getProject().getExprs().isEmpty()
            || query.toString().contains("BIND")
            || file.endsWith(".tsv");
    Solutions want =
        Solutions.of(
            inRdf
                ? ResultSetFactory.makeResults(suite.model(file))
                : read(suite.text(file), syntax).getResultSet(),
            computes);
    Solutions got = Solutions.of(actual.getResultSet(), computes);
    assertTrue(
        query.isReduced()
            ? want.distinct().matches(got.distinct(), false)
            : want.matches(got, query.hasOrderBy()),
        () -> query + "expected " + want + "\nbut got  " + got);
  }

  private static List<String> csvLines(String table) {
    return table.replaceAll("_:[\\w-]+", "_:b").lines().toList();
  }

  private static SPARQLResult read(String text, Lang syntax) {
    return ResultsReader.create()
        .lang(syntax)
        .build()
        .readAny(new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  /** A test's default graph is the default store's own graph. */
  void update(Resource test) {
    Resource action = one(test, "mf:action");
    prepare(action);
    endpoint.update(suite.request(one(action, "ut:request")), "").succeeded();
    Map<String, Model> expected = graphs(one(test, "mf:result"));
    Map<String, Model> actual = new TreeMap<>();
    Reply reply =
        endpoint
            .query("SELECT * { GRAPH ?g { ?s ?p ?o } }", "", "application/sparql-results+json")
            .succeeded();
    for (var rows = read(reply.text(), ResultSetLang.RS_JSON).getResultSet(); rows.hasNext(); ) {
      var row = rows.nextBinding();
      actual
          .computeIfAbsent(row.get("g").getURI(), _ -> ModelFactory.createDefaultModel())
          .getGraph()
          .add(row.get("s"), row.get("p"), row.get("o"));
    }
    expected.values().removeIf(Model::isEmpty);
    assertEquals(expected.keySet(), actual.keySet());
    expected.forEach((graph, model) -> assertIsomorphic(model, actual.get(graph)));
  }

  /** Makes the cluster hold exactly the graphs that a manifest's node lists. */
  void prepare(Resource state) {
    endpoint.update("CLEAR ALL", "").succeeded();
    graphs(state).forEach(this::loadGraph);
  }

  private Map<String, Model> graphs(Resource state) {
    Map<String, Model> graphs = new TreeMap<>();
    all(state, "ut:data").forEach(file -> graphs.put(DEFAULT_GRAPH, suite.model(file.getURI())));
    for (Resource graph : all(state, "ut:graphData")) {
      graphs.put(string(graph, "rdfs:label"), suite.model(one(graph, "ut:graph").getURI()));
    }
    return graphs;
  }

  private void loadGraph(String graph, Model model) {
    String store =
        graph.equals(DEFAULT_GRAPH)
            ? "a"
            : STORES.get(Math.floorMod(graph.hashCode(), STORES.size()));
    StringBuilder quads = new StringBuilder();
    model.getGraph().find().forEach(triple -> quads.append(quad(triple, graph)));
    load("&store=" + store, quads.toString());
  }

  private void load(String parameters, String quads) {
    if (!quads.isEmpty()) {
      endpoint.load("format=nq" + parameters, quads.getBytes(UTF_8));
    }
  }

  private static String spread(Model model) {
    Random random = new Random(model.size());
    StringBuilder quads = new StringBuilder();
    for (Triple triple : model.getGraph().find().toList()) {
      do {
        quads.append(quad(triple, "urn:store:" + STORES.get(random.nextInt(STORES.size()))));
      } while (random.nextInt(3) == 0);
    }
    return quads.toString();
  }

  private static String quad(Triple triple, String graph) {
    return NodeFmtLib.strNodesNT(triple.getSubject(), triple.getPredicate(), triple.getObject())
        + " <"
        + graph
        + "> .\n";
  }

  static void assertIsomorphic(Model expected, Model actual) {
    assertTrue(
        expected.isIsomorphicWith(actual),
        () ->
            "expected "
                + expected.listStatements().toList()
                + "\nbut got  "
                + actual.listStatements().toList());
  }
}
