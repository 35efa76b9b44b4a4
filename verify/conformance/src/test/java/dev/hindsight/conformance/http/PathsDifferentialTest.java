package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.PathQuery;
import dev.hindsight.conformance.differential.PlainPaths;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.graph.GraphFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Path searches must give what {@link PlainPaths} does, and LATERAL what Jena does: from copies,
 * stores and the result cache, after each write, at the version before it, and to a token for one
 * store.
 */
@Timeout(180)
class PathsDifferentialTest {
  private static final String ROOT = "root-token";
  private static final int NODES = 14;
  private static final int WRITES = 12;
  private static final int SEARCHES = 8;

  private static final List<String> LATERALS =
      List.of(
          "SELECT ?s ?o { ?s :p0 [] LATERAL { SELECT ?s ?o { ?s :p1|:p2 ?o } ORDER BY ?o LIMIT 2 } }",
          """
          SELECT ?s ?o ?n { ?s :p1 [] LATERAL { SELECT ?s ?o (COUNT(*) AS ?n) { ?s :p0/:p2 ?o }
            GROUP BY ?s ?o ORDER BY DESC(?n) ?o LIMIT 1 } }""",
          """
          SELECT ?s (COUNT(?o) AS ?n) { ?s :p2 [] LATERAL { OPTIONAL {
            SELECT DISTINCT ?s ?o { ?s ?p ?o } ORDER BY DESC(?o) LIMIT 2 OFFSET 1 } } } GROUP BY ?s""");

  private record Triple(String store, Term subject, Term predicate, Term object) {}

  private record Question(String text, Function<Set<Triple>, List<String>> answer) {}

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Set<Triple> triples = new HashSet<>();
  private final Set<String> served = new TreeSet<>();
  private Client root;
  private Client limited;
  private int withRows;

  @Test
  void everyRouteGivesThePlainAnswer(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateways(List.of("first"), ROOT, 64 << 20).getFirst();
      root = gateway.token(ROOT);
      limited = gateway.token(root.issue("{\"name\": \"reader\", \"read\": [\"a\"]}"));
      List<Question> questions = new ArrayList<>();
      LATERALS.forEach(text -> questions.add(new Question(text, data -> jena(text, data))));
      IntStream.range(0, SEARCHES).forEach(_ -> questions.add(search()));
      insert("a", 24);
      String version = insert("b", 18);
      root.awaitCopy("ASK { ?s ?p ?o }");
      for (int write = 0; write < WRITES; write++) {
        Set<Triple> before = Set.copyOf(triples);
        String earlier = "&version=" + version;
        String store = SmallCluster.NODES.get(write % 2);
        version = write % 3 == 2 ? delete(store) : insert(store, 2);
        for (Question question : questions) {
          for (String way : List.of("", "", "&cache=off", "&cache=off&copies=off")) {
            compare(question, way, triples);
          }
          compare(question, earlier + (random.nextBoolean() ? "" : "&copies=off"), before);
        }
        // Most questions stay, so that their cached answers meet the next write.
        questions.set(LATERALS.size() + random.nextInt(SEARCHES), search());
      }
      assertTrue(served.containsAll(List.of("cache", "copy", "stores")), served.toString());
      assertTrue(withRows > 5 * WRITES * questions.size(), withRows + " answers had rows");
    }
  }

  private void compare(Question question, String way, Set<Triple> data) {
    for (Client client : List.of(root, limited)) {
      List<String> expected =
          question.answer.apply(
              data.stream()
                  .filter(triple -> client.equals(root) || triple.store.equals("a"))
                  .collect(Collectors.toSet()));
      Client.Reply reply = ask(client, question.text, way);
      assertEquals(expected.stream().sorted().toList(), rows(reply), way + " " + question.text);
      served.add(reply.header("Hindsight-Served"));
      withRows += expected.isEmpty() ? 0 : 1;
    }
  }

  private static Client.Reply ask(Client client, String query, String way) {
    return client
        .get("/sparql?format=csv&query=" + Client.encode(PathSearchTest.PREFIXES + query) + way)
        .ok();
  }

  private static List<String> rows(Client.Reply reply) {
    return reply.body().lines().skip(1).sorted().toList();
  }

  private Term node() {
    return Term.iri("urn:n" + random.nextInt(NODES));
  }

  private String insert(String store, int count) {
    List<Triple> added =
        IntStream.range(0, count)
            .mapToObj(_ -> new Triple(store, node(), Term.iri("urn:p" + random.nextInt(3)), node()))
            .toList();
    triples.addAll(added);
    return write("INSERT", store, added);
  }

  private String delete(String store) {
    Term subject = node();
    List<Triple> removed =
        triples.stream()
            .filter(it -> it.store.equals(store) && it.subject.equals(subject))
            .toList();
    removed.forEach(triples::remove);
    return write("DELETE", store, removed);
  }

  private String write(String verb, String store, List<Triple> some) {
    String data =
        some.stream()
            .map(it -> it.subject + " " + it.predicate + " " + it.object + " .")
            .collect(Collectors.joining());
    root.update("%s DATA { GRAPH <urn:store:%s> { %s } }".formatted(verb, store, data)).ok();
    return ask(root, "ASK {}", "").header("Hindsight-Version");
  }

  private Question search() {
    PathQuery.Kind kind = PathQuery.Kind.values()[random.nextInt(3)];
    int open = random.nextInt(5);
    Term source = open == 0 ? null : node();
    Term destination = open == 1 ? null : node();
    int least = random.nextInt(4) == 0 ? 3 : 1;
    int most = least + 1 + random.nextInt(4 - least / 2);
    boolean bothWays = random.nextBoolean();
    int wording = random.nextInt(4);
    String text =
        """
        SELECT ?from ?to ?n ?i ?k ?s ?p ?e { %s %s SERVICE path:search {
          <urn:path> path:findPath path:%s ; path:sourceNode ?from ; path:destinationNode ?to ;
            path:minPathLength %d ; path:maxPathLength %d ; path:bidirectional %s ;
            path:startNode ?s ; path:propertyBinding ?p ; path:endNode ?e ;
            path:pathIndex ?i ; path:resultBindingIndex ?k ; path:distanceBinding ?n . %s } }"""
            .formatted(
                source == null ? "" : "VALUES ?from { " + source + " }",
                destination == null ? "" : "BIND(" + destination + " AS ?to)",
                List.of("shortestPath", "allPaths", "distance").get(kind.ordinal()),
                least,
                most,
                bothWays,
                List.of(
                        "",
                        "SERVICE <urn:path> { ?s :p0|:p1 ?e }",
                        "SERVICE <urn:path> { ?s ?p ?e FILTER(?p IN (:p0, :p1)) }",
                        "VALUES ?p { :p0 :p1 } ?s ?p ?e")
                    .get(wording));
    return new Question(
        text,
        data -> {
          List<PlainPaths.Edge> edges =
              data.stream()
                  .filter(it -> wording == 0 || !it.predicate.text().equals("urn:p2"))
                  .map(it -> new PlainPaths.Edge(it.subject, it.object, List.of(it.predicate)))
                  .toList();
          return rowsOf(
              PlainPaths.find(edges, source, destination, kind, least, most, bothWays), kind);
        });
  }

  private static List<String> rowsOf(List<PlainPaths.Path> paths, PathQuery.Kind kind) {
    List<String> rows = new ArrayList<>();
    for (int index = 0; index < paths.size(); index++) {
      PlainPaths.Path path = paths.get(index);
      String ends =
          path.source().text() + "," + path.destination().text() + "," + path.steps().size();
      if (kind == PathQuery.Kind.DISTANCE) {
        rows.add(ends + ",,,,,");
        continue;
      }
      for (int at = 0; at < path.steps().size(); at++) {
        PlainPaths.Edge edge = path.steps().get(at).edge();
        rows.add(
            "%s,%d,%d,%s,%s,%s"
                .formatted(
                    ends,
                    index,
                    at,
                    edge.start().text(),
                    edge.labels().getFirst().text(),
                    edge.end().text()));
      }
    }
    return rows;
  }

  private static List<String> jena(String text, Set<Triple> data) {
    Graph graph = GraphFactory.createDefaultGraph();
    data.forEach(
        it -> graph.add(Nodes.node(it.subject), Nodes.node(it.predicate), Nodes.node(it.object)));
    try (QueryExec run = QueryExec.graph(graph).query(PathSearchTest.PREFIXES + text).build()) {
      RowSet rows = run.select();
      return rows.stream()
          .map(
              row ->
                  rows.getResultVars().stream()
                      .map(name -> row.contains(name) ? Nodes.term(row.get(name)).text() : "")
                      .collect(Collectors.joining(",")))
          .toList();
    }
  }
}
