package dev.hindsight.conformance.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.conformance.Endpoint;
import dev.hindsight.conformance.TestCluster;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.apache.jena.sparql.resultset.SPARQLResult;
import org.junit.jupiter.api.Test;

/**
 * Random queries through HTTP, for what a cluster in one process lacks: loaded segments with
 * deletions over them, caches, history, and a WHERE clause that reads its own request's changes.
 */
class ClusterDifferentialTest {
  private static final int QUERIES_PER_WORLD = 25;
  private static final int UPDATES_PER_WORLD = 5;

  private Endpoint endpoint;

  @Test
  void queriesAndUpdatesSeeExactlyTheData() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--stores", "s0,s1,s2", "--shards", "2", "--gateways", "1", "--nodes", "3")) {
      endpoint = new Endpoint(cluster.gateway());
      for (int graph = 0; graph < World.GRAPHS; graph++) {
        endpoint.update("CREATE GRAPH " + World.graph(graph), "store=s" + graph % 3).succeeded();
      }
      int first = Integer.getInteger("firstWorld", 0);
      IntStream.range(first, first + Integer.getInteger("worlds", 8)).forEach(this::world);
    }
  }

  private void world(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    World before = withoutBlankNodes(World.draw(random, seed % 2 == 0));
    World after = changed(before, random);
    endpoint.update("CLEAR ALL", "").succeeded();
    if (!before.quads().isEmpty()) {
      endpoint.load("format=nq", before.toString().getBytes(UTF_8));
    }
    List<RandomQuery.Drawn> queries =
        Stream.generate(() -> new RandomQuery(random, before).draw())
            .limit(QUERIES_PER_WORLD)
            .toList();
    // The same queries before and after a write would show a cache that missed it.
    queries.forEach(query -> checkQuery(seed, before, query));
    endpoint.update(difference(before, after), "").succeeded();
    queries.forEach(query -> checkQuery(seed, after, query));
    queries.stream()
        .filter(query -> !query.head().equals("ASK"))
        .forEach(query -> checkConstruct(seed, after, query, random));
    World current = after;
    for (RandomQuery.Drawn query : queries.subList(0, UPDATES_PER_WORLD)) {
      if (query.from().isEmpty() && !query.head().equals("ASK")) {
        World next = changed(current, random);
        checkUpdate(seed, current, next, query);
        current = next;
      }
    }
  }

  private void checkQuery(int seed, World world, RandomQuery.Drawn query) {
    ParsedQuery parsed = Queries.parse(query.text(), null);
    Specification.answer(world, parsed)
        .ifPresent(
            expected -> {
              for (int repeat = 0; repeat < 2; repeat++) {
                assertEquals(
                    Specification.text(expected, query.ordered()),
                    Specification.text(select(query.text(), parsed.variables()), query.ordered()),
                    () -> "world " + seed + ": " + query.text() + "\n" + world);
              }
            });
  }

  /** The template's places are any of the query's variables, so many of its triples are illegal. */
  private void checkConstruct(int seed, World world, RandomQuery.Drawn query, Random random) {
    ParsedQuery parsed = Queries.parse(query.text(), null);
    List<List<Term>> rows = Specification.answer(world, parsed).orElse(null);
    if (rows == null) {
      return;
    }
    List<String> names = parsed.variables();
    // A place past the variables is a constant.
    int[] places = random.ints(3L * (1 + random.nextInt(3)), 0, names.size() + 1).toArray();
    Term constant = World.predicate(0);
    StringBuilder template = new StringBuilder();
    Set<List<Term>> expected = new HashSet<>();
    for (int first = 0; first < places.length; first += 3) {
      int[] triple = Arrays.copyOfRange(places, first, first + 3);
      Arrays.stream(triple)
          .forEach(
              place ->
                  template
                      .append(place < names.size() ? "?" + names.get(place) : constant)
                      .append(' '));
      template.append(". ");
      rows.stream()
          .map(
              row ->
                  Arrays.stream(triple)
                      .mapToObj(place -> place < names.size() ? row.get(place) : constant)
                      .toList())
          .filter(
              terms ->
                  !terms.contains(null)
                      && terms.get(0).kind() == TermKind.IRI
                      && terms.get(1).kind() == TermKind.IRI)
          .forEach(expected::add);
    }
    String text =
        "PREFIX : <urn:x:> CONSTRUCT { %s } %s WHERE { %s }"
            .formatted(template, query.from(), query.head() + query.body());
    Endpoint.Reply reply = endpoint.query(text, "", "application/n-triples").succeeded();
    Set<List<Term>> actual =
        RDFParser.source(reply.stream())
            .lang(Lang.NTRIPLES)
            .checking(false)
            .toGraph()
            .find()
            .mapWith(
                it ->
                    Stream.of(it.getSubject(), it.getPredicate(), it.getObject())
                        .map(Nodes::term)
                        .toList())
            .toSet();
    assertEquals(expected, actual, () -> "world " + seed + ": " + text + "\n" + world);
  }

  /** One request changes the data, and then stores the query's solutions in a graph. */
  private void checkUpdate(int seed, World before, World after, RandomQuery.Drawn query) {
    ParsedQuery parsed = Queries.parse(query.text(), null);
    Optional<List<List<Term>>> expected = Specification.answer(after, parsed);
    if (expected.isEmpty()) {
      endpoint.update(difference(before, after), "").succeeded();
      return;
    }
    StringBuilder template = new StringBuilder("_:row a :Row");
    StringBuilder pattern = new StringBuilder("?row a :Row");
    for (String name : parsed.variables()) {
      template.append(" ; :%s ?%s".formatted(name, name));
      pattern.append(" OPTIONAL { ?row :%s ?%s }".formatted(name, name));
    }
    String request =
        "PREFIX : <urn:x:> %s ; INSERT { GRAPH :out { %s } } WHERE { %s }"
            .formatted(difference(before, after), template, query.head() + query.body());
    endpoint.update(request, "").succeeded();
    String stored = "PREFIX : <urn:x:> SELECT * { GRAPH :out { " + pattern + " } }";
    assertEquals(
        Specification.text(expected.get(), false),
        Specification.text(select(stored, parsed.variables()), false),
        () -> "world " + seed + ": " + request + "\n" + before);
    endpoint.update("CLEAR SILENT GRAPH <urn:x:out>", "").succeeded();
  }

  private List<List<Term>> select(String text, List<String> variables) {
    Endpoint.Reply reply = endpoint.query(text, "", "application/sparql-results+json");
    assertEquals(200, reply.status(), () -> text + "\n" + reply.text());
    SPARQLResult result =
        ResultsReader.create().lang(ResultSetLang.RS_JSON).build().readAny(reply.stream());
    if (result.isBoolean()) {
      return result.getBooleanResult() ? List.of(List.of()) : List.of();
    }
    List<List<Term>> rows = new ArrayList<>();
    for (var solutions = result.getResultSet(); solutions.hasNext(); ) {
      rows.add(Judges.row(solutions.nextBinding(), variables));
    }
    return rows;
  }

  private static World changed(World world, Random random) {
    Stream<Quad> kept = world.quads().stream().filter(_ -> random.nextInt(4) > 0);
    Stream<Quad> added =
        withoutBlankNodes(World.draw(random, world.isPlain())).quads().stream()
            .limit(random.nextInt(8));
    return new World(Stream.concat(kept, added).distinct().toList(), world.literals());
  }

  /** The cluster gives blank nodes labels of its own. */
  private static World withoutBlankNodes(World world) {
    return new World(
        world.quads().stream()
            .filter(
                it -> it.subject().kind() != TermKind.BLANK && it.object().kind() != TermKind.BLANK)
            .toList(),
        world.literals());
  }

  private static String difference(World before, World after) {
    return "DELETE DATA " + missing(before, after) + " ; INSERT DATA " + missing(after, before);
  }

  private static String missing(World from, World in) {
    return from.quads().stream()
        .filter(quad -> !in.quads().contains(quad))
        .map(
            it ->
                "GRAPH %s { %s %s %s }"
                    .formatted(it.graph(), it.subject(), it.predicate(), it.object()))
        .collect(Collectors.joining(" ", "{ ", " }"));
  }
}
