package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ScaledTime;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A running copy must give the answers that the stores give, to a token for all stores and to one
 * for a single store, right after every kind of write. Small writes to another predicate go on
 * throughout. The stores' own answers are judged by the other differential tests.
 */
@Timeout(300)
class CopyDifferentialTest {
  private static final String QUADS = "application/n-quads";
  private static final String ROOT = "root-token";
  private static final List<String> GATEWAYS = List.of("first", "second");
  private static final int NODES = 1_000;
  private static final int LITERALS = 700;

  /** {@code $n} is some node, {@code $l} some literal and {@code $g} some graph. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT ?g ?s ?p ?o { GRAPH ?g { ?s ?p ?o } FILTER (?p != :noise && STRLEN(STR(?o)) < 999) }",
          "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o FILTER (?p != :noise) } GROUP BY ?p",
          "SELECT (COUNT(*) AS ?n) { ?s :link ?o }",
          "SELECT ?p ?o { $n ?p ?o FILTER (?p != :noise) }",
          "SELECT ?s ?p { ?s ?p $l FILTER (?p != :noise) }",
          "SELECT ?s ?v { ?s :link $n OPTIONAL { ?s :value ?v } }",
          "SELECT ?v { $n :link/:link/:label ?v }",
          "SELECT ?a ?b { ?a :label ?v . ?b :value ?v . ?a :link ?b }",
          "SELECT ?b { $n :label ?v . ?b :value ?v }",
          "SELECT (COUNT(DISTINCT ?v) AS ?n) { { ?s :label ?v } UNION { ?s :value ?v } }",
          "SELECT ?s { ?s :label ?a ; :value ?b FILTER (sameTerm(?a, ?b) || ?a = ?b) }",
          "SELECT (MD5(STR(?v)) AS ?h) (COUNT(*) AS ?n) { ?s :value ?v } GROUP BY ?v",
          "SELECT ?s ?v { ?s :value ?v FILTER (?v > 20 && ?v < 60) }",
          "SELECT ?s { ?s :link ?o FILTER (isIRI(?s)) } ORDER BY DESC(?s) LIMIT 30",
          "SELECT ?s ?o FROM $g { ?s :link ?o }",
          "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?s :link ?o } } GROUP BY ?g");

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<String> written = new ArrayList<>();
  private DataKind kind;
  private Client root;
  private String limitedToken;

  @ParameterizedTest
  @EnumSource(DataKind.class)
  void aCopyAnswersAsTheStoresDo(DataKind kind, @TempDir Path folder) throws Exception {
    this.kind = kind;
    try (var _ = ScaledTime.hurry(10);
        SmallCluster cluster = new SmallCluster(folder)) {
      List<Client> gateways = cluster.gateways(GATEWAYS, ROOT, 256 << 20);
      root = gateways.getFirst().token(ROOT);
      String grant = "{\"name\": \"reader\", \"read\": [\"a\"]}";
      limitedToken = root.issue(grant);
      for (String store : SmallCluster.NODES) {
        root.send("POST", "/claim?store=" + store + "&prefix=urn:g:" + store + ":").ok();
        load(store, "", draw(store, kind.quads()));
      }
      // The replicas' segments then have deletions and clears above them.
      smallWrites();
      root.update("CLEAR SILENT GRAPH " + graph("b")).ok();

      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<?> noise =
          CompletableFuture.runAsync(() -> makeNoise(done), Thread::startVirtualThread);
      try {
        changeAndCompare(cluster, gateways);
      } finally {
        done.set(true);
        noise.join();
      }

      cluster.stopGateways();
      Client restarted = cluster.gateways(GATEWAYS, ROOT, 256 << 20).getFirst();
      awaitCopy(restarted);
      compare(restarted, "a restart");
    }
  }

  private void changeAndCompare(SmallCluster cluster, List<Client> gateways) {
    Client first = gateways.getFirst();
    awaitCopy(first);
    compare(first, "the build");
    smallWrites();
    compare(first, "small writes");
    long beforeLoad = load("a", "&restore=true", draw("a", kind.quads())) - 1;
    compare(first, "a load");
    awaitCopy(gateways.getLast());
    compare(gateways.getLast(), "borrowing");
    load("a", "&delete=true", String.join("", earlier("a", kind.quads())));
    root.update("CLEAR SILENT GRAPH " + graph("a")).ok();
    compare(first, "a bulk delete and a clear");
    load(
        "b",
        "&replace=true",
        String.join("", earlier("b", kind.quads() / 2)) + draw("b", kind.quads() / 2));
    smallWrites();
    compare(first, "a replacement");
    cluster.ledger().amend(new LayoutChange.SplitShard(2)).join();
    smallWrites();
    compare(first, "a split");
    root.send("POST", "/rollback?store=a&to=" + beforeLoad).ok();
    compare(first, "a rollback");
    awaitCopy(gateways.getLast());
    compare(gateways.getLast(), "all that, in the borrower");
  }

  private void awaitCopy(Client gateway) {
    gateway.token(ROOT).awaitCopy("SELECT ?p { <urn:none> ?p ?o . ?a ?b <urn:none> }");
  }

  private void makeNoise(AtomicBoolean done) {
    for (int i = 0; !done.get(); i++) {
      String quad = "{ <urn:n:%d> <urn:x:noise> %s }".formatted(i / 2, kind.literal(i / 2));
      // A write that meets a split or a rollback may be refused.
      root.update((i % 3 == 2 ? "DELETE DATA " : "INSERT DATA ") + quad);
    }
  }

  private void smallWrites() {
    for (int i = 0; i < 12; i++) {
      String store = SmallCluster.NODES.get(i % 2);
      String deletes = block(earlier(store, 4).stream());
      root.update(
              "DELETE DATA %s ; INSERT DATA %s".formatted(deletes, block(draw(store, 6).lines())))
          .ok();
    }
  }

  /** A write of up to 64 KiB travels with its commit. */
  private static String block(Stream<String> lines) {
    return lines
        .filter(line -> line.length() < 2_000)
        .map(line -> line.strip().replaceAll("(.*) (<[^<]*>) \\.", "GRAPH $2 { $1 }"))
        .collect(Collectors.joining(" ", "{ ", " }"));
  }

  private long load(String store, String options, String quads) {
    return root.send("POST", "/load?store=" + store + options, QUADS, quads)
        .ok()
        .json()
        .get("version")
        .asLong();
  }

  private String graph(String store) {
    return "<urn:g:%s:%d>".formatted(store, random.nextInt(kind.graphs()));
  }

  private String draw(String store, int count) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      int predicate = random.nextInt(3);
      // A few subjects have long lists, and the same triples in several graphs and stores.
      boolean hub = random.nextInt(8) == 0;
      int object = random.nextInt(hub ? 40 : predicate == 0 ? NODES : LITERALS);
      String line =
          "%s <urn:x:%s> %s %s .\n"
              .formatted(
                  kind.node(random.nextInt(hub ? 10 : NODES)),
                  List.of("link", "label", "value").get(predicate),
                  predicate == 0 ? kind.node(object) : kind.literal(object),
                  graph(store));
      lines.append(line);
      if (!line.contains("_:")) {
        written.add(line);
      }
    }
    return lines.toString();
  }

  private List<String> earlier(String store, int count) {
    List<String> own = written.stream().filter(line -> line.contains("<urn:g:" + store)).toList();
    return random.ints(count, 0, own.size()).mapToObj(own::get).toList();
  }

  private void compare(Client gateway, String after) {
    for (String shape : QUERIES) {
      String query =
          "PREFIX : <urn:x:> "
              + shape
                  .replace(
                      "$n", kind.node(1 + 2 * random.nextInt(random.nextBoolean() ? 5 : NODES / 2)))
                  .replace("$l", kind.literal(1 + random.nextInt(random.nextBoolean() ? 39 : 96)))
                  .replace("$g", graph(SmallCluster.NODES.get(random.nextInt(2))));
      for (String token : List.of(ROOT, limitedToken)) {
        String where =
            "after %s, %s: %s".formatted(after, token.equals(ROOT) ? "root" : "limited", query);
        Client client = gateway.token(token);
        int leastRows = shape.equals(QUERIES.getFirst()) ? kind.quads() / 4 : 0;
        // Some of this noise is too long to travel with its commit, so the copy fetches it later.
        boolean mayLag = kind == DataKind.LONG_AND_REPEATED_TEXT && shape.contains(":noise");
        for (int tries = 1; !isExactAndFromCopy(client, query, leastRows, where); tries++) {
          assertTrue(mayLag && tries < 100, "not from the copy " + where);
          awaitCopy(gateway);
        }
      }
    }
  }

  /** Fails unless the answer is exact, wherever it came from. */
  private boolean isExactAndFromCopy(Client client, String query, int leastRows, String where) {
    Client.Reply copied = ask(client, query, "");
    Client.Reply stored = ask(client, query, "&copies=off");
    assertEquals(stored.status(), copied.status(), where);
    if (stored.status() == 403) {
      return true;
    }
    List<String> expected = lines(stored.ok());
    List<String> actual = lines(copied);
    assertEquals(List.of(), sample(expected, actual), "missing " + where);
    assertEquals(List.of(), sample(actual, expected), "extra " + where);
    assertEquals(expected.size(), actual.size(), where);
    assertTrue(expected.size() >= leastRows, where);
    return "copy".equals(copied.header("Hindsight-Served"));
  }

  private static List<String> sample(List<String> some, List<String> notIn) {
    return some.stream()
        .filter(line -> Collections.binarySearch(notIn, line) < 0)
        .limit(5)
        .toList();
  }

  private static Client.Reply ask(Client client, String query, String options) {
    return client.send(
        "POST", "/sparql?cache=off&format=tsv" + options, "application/sparql-query", query);
  }

  private static List<String> lines(Client.Reply reply) {
    return reply.body().lines().sorted().toList();
  }
}
