package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.text.RandomTexts;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A copy's text index must give the answers that the stores' scans give at the same version, to a
 * token for all stores and to one for a single store, after every kind of write and some faults.
 * Small writes to the searched predicate go on throughout.
 */
@Timeout(400)
class SearchDifferentialTest {
  private static final String ROOT = "root-token";
  private static final List<String> GATEWAYS = List.of("first");
  private static final String SERVED = "hindsight_text_index_searches_total";
  private static final String COUNT = "SELECT (COUNT(*) AS ?n) { ?s text:query (:label 'war') }";

  /** $w is a search, $k a limit, $t a substring, $r a regular expression, and $a a whole label. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT * { (?s ?n ?l) text:query (:label $w $k) }",
          "SELECT * { (?s ?n ?l) text:query (:label $w) }",
          "SELECT ?s ?k { ?s text:query (:label $w $k) OPTIONAL { ?s :kind ?k } }",
          "SELECT * { ?s :kind 1 . (?s ?n) text:query (:label $w) }",
          "SELECT * { GRAPH ?g { (?s ?n ?l) text:query (:label $w $k) } }",
          "SELECT * FROM <urn:g:a:1> { (?s ?n ?l) text:query (:label $w $k) }",
          "SELECT DISTINCT ?k { ?s :kind ?k FILTER EXISTS { ?s text:query (:label $w $k) } }",
          "SELECT * { ?s :label ?l FILTER CONTAINS(?l, $t) }",
          "SELECT * { GRAPH ?g { ?s :label ?l } FILTER CONTAINS(LCASE(STR(?l)), LCASE($t)) }",
          "SELECT * { ?s :kind ?k ; :label ?l FILTER STRSTARTS(STR(?l), $t) }",
          "SELECT * { ?s :label ?l FILTER (STRENDS(?l, $t) || LCASE(STR(?l)) = LCASE($a)) }",
          "SELECT ?l (COUNT(*) AS ?n) { ?s :label ?l FILTER REGEX(?l, $r) } GROUP BY ?l",
          "SELECT * { ?s :label ?l ; :kind ?k FILTER REGEX(STR(?l), $r, 'i') }",
          "SELECT (EXISTS { ?s :label ?l FILTER (CONTAINS(?l, $t) && !REGEX(?l, $r)) } AS ?e) {}");

  private final Random random = new Random(Long.getLong("seed", 1));
  private final RandomTexts texts = new RandomTexts(random);
  private final List<Term> labels = new ArrayList<>();
  private Client root;
  private String limitedToken;

  @Test
  void anIndexAnswersAsAScanDoes(@TempDir Path folder) throws Exception {
    try (var _ = ScaledTime.hurry(4);
        SmallCluster cluster = new SmallCluster(folder)) {
      startGateway(cluster);
      String grant = "{\"name\": \"reader\", \"read\": [\"a\"]}";
      limitedToken = root.issue(grant);
      for (String store : SmallCluster.NODES) {
        root.send("POST", "/claim?store=" + store + "&prefix=urn:g:" + store + ":").ok();
        load(store, "", draw(store, 2_000));
      }
      AtomicBoolean done = new AtomicBoolean();
      RandomTexts others = new RandomTexts(new Random(random.nextLong()));
      CompletableFuture<?> writes =
          CompletableFuture.runAsync(() -> keepWriting(others, done), Thread::startVirtualThread);
      try {
        changeAndCompare(cluster);
      } finally {
        done.set(true);
        writes.join();
      }
      cluster.stopGateways();
      startGateway(cluster);
      awaitIndex();
      compare("a restart");
    }
  }

  private void changeAndCompare(SmallCluster cluster) {
    awaitIndex();
    compare("the build");
    String loaded = draw("a", 1_500);
    long beforeLoad = load("a", "", loaded) - 1;
    compare("a load");
    load("a", "&delete=true", loaded.lines().limit(900).collect(Collectors.joining("\n")));
    root.update("CLEAR SILENT GRAPH <urn:g:a:2>").ok();
    compare("a bulk delete and a clear");
    load("b", "&replace=true", draw("b", 2_000));
    compare("a replacement");
    cluster.ledger().amend(new LayoutChange.SplitShard(2)).join();
    load("b", "", draw("b", 20));
    compare("a split and a small load");
    root.send("POST", "/rollback?store=a&to=" + beforeLoad).ok();
    compare("a rollback");

    // The copy misses a load, and fetches it once the gateway is back.
    Client other = cluster.gateway(ROOT, List.of(), List.of()).token(ROOT);
    cluster.networks.isolate("first");
    other.send("POST", "/load?store=a", "application/n-quads", draw("a", 1_000)).ok();
    cluster.networks.heal();
    SmallCluster.await(() -> "copy".equals(ask(ROOT, COUNT, "").header("Hindsight-Served")));
    compare("a partition");

    // So many new terms wear the copy out.
    double builds = metric("hindsight_copy_builds_total");

    load(
        "b",
        "",
        Stream.generate(
                () -> "<urn:s0> <urn:blob> \"%x\" .\n".formatted(new BigInteger(8_000, random)))
            .limit(8_000)
            .collect(Collectors.joining()));
    SmallCluster.await(
        () -> {
          ask(ROOT, "ASK { ?s :kind 1 }", "").ok();
          return metric("hindsight_copy_builds_total") > builds;
        });
    assertEquals(
        2, metric("hindsight_text_indexes"), "a new copy begins with the last one's indexes");
    compare("a new copy");
  }

  private void startGateway(SmallCluster cluster) {
    root = cluster.gateways(GATEWAYS, ROOT, 256 << 20).getFirst().token(ROOT);
  }

  /** After a restart under load, most searches time out before they have read much. */
  @Test
  void twoSearchesThatEndEarlyBuildAnIndex(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      startGateway(cluster);
      load(
          "a",
          "",
          IntStream.range(0, 60_000)
              .mapToObj("<urn:s%1$d> <urn:label> \"w%1$d\" .\n"::formatted)
              .collect(Collectors.joining()));
      String query = "ASK { ?s text:query (:label '*') }";
      for (int search = 0; search < 2; search++) {
        SmallCluster.await(
            () -> "copy".equals(ask(ROOT, query, "").ok().header("Hindsight-Served")));
      }
      SmallCluster.await(() -> metric("hindsight_text_indexes") == 1);
    }
  }

  /** The second pattern has the filter's variable, and so the index could serve it too. */
  @Test
  void aFilterNarrowsNoScanOfAnotherPattern(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      startGateway(cluster);
      load(
          "a",
          "",
          IntStream.range(0, 8_000)
              .mapToObj("<urn:s%1$d> <urn:label> \"w%1$d\" .\n"::formatted)
              .collect(Collectors.joining()));
      SmallCluster.await(
          () -> {
            ask(ROOT, "ASK { ?s text:query (:label 'w1') }", "").ok();
            return metric(SERVED) > 0;
          });
      String twins = "?a :label ?l . ?b :label ?l FILTER STRSTARTS(?l, 'w123')";
      for (String query :
          List.of(
              "SELECT ?s { { %s } UNION { ?s :label ?m } }",
              "SELECT ?s { ?s :label ?m FILTER EXISTS { %s } }",
              "SELECT (COUNT(*) AS ?n) FROM <urn:store:a> { %s ?a :label ?m }")) {
        assertEquals(
            ask(ROOT, query.formatted(twins), "&copies=off").ok().body().lines().sorted().toList(),
            ask(ROOT, query.formatted(twins), "").ok().body().lines().sorted().toList(),
            query);
      }
    }
  }

  private void awaitIndex() {
    SmallCluster.await(
        () -> {
          ask(ROOT, fill(QUERIES.getFirst()), "").ok();
          ask(limitedToken, fill(QUERIES.getFirst()), "").ok();
          return metric(SERVED) > 0 && metric("hindsight_text_indexes") == 2;
        });
    String explained = "/explain?query=" + Client.encode(TextQueryTest.PREFIXES + COUNT);
    assertEquals(List.of("ready"), root.get(explained).ok().json().findValuesAsText("textIndex"));
    // An index would show that other stores have the predicate, and that others search it.
    Client limited = new Client(root.url(), List.of()).token(limitedToken);
    assertEquals(
        List.of("hidden"), limited.get(explained).ok().json().findValuesAsText("textIndex"));
  }

  private double metric(String name) {
    return root.get("/metrics")
        .ok()
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private void keepWriting(RandomTexts own, AtomicBoolean done) {
    for (int i = 0; !done.get(); i++) {
      String quad =
          "{ GRAPH <urn:g:%s:1> { <urn:s%d> <urn:label> %s, %s } }"
              .formatted(SmallCluster.NODES.get(i % 2), i % 900, own.object(), own.object());
      // A write that meets a split, a rollback or a partition may be refused.
      root.update("INSERT DATA " + quad);
      if (i % 3 == 0) {
        root.update("DELETE DATA " + quad);
      }
    }
  }

  private long load(String store, String options, String quads) {
    return root.send("POST", "/load?store=" + store + options, "application/n-quads", quads)
        .ok()
        .json()
        .get("version")
        .asLong();
  }

  /** Some labels are shared among subjects, graphs and stores. */
  private String draw(String store, int count) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      labels.add(i % 5 == 4 ? anyLabel() : texts.object());
      int subject = random.nextInt(3_000);
      String line = "<urn:s" + subject + "> %s <urn:g:" + store + ":" + random.nextInt(3) + "> .\n";
      lines.append(line.formatted("<urn:label> " + labels.getLast()));
      lines.append(line.formatted("<urn:kind> " + Term.integer(subject % 3)));
    }
    return lines.toString();
  }

  private Term anyLabel() {
    return labels.get(random.nextInt(labels.size()));
  }

  private String fill(String shape) {
    return shape
        .replace("$k", Integer.toString(1 + random.nextInt(20)))
        .replace("$w", texts.search().toString())
        .replace("$t", Term.string(texts.substring(anyLabel().text())).toString())
        .replace("$r", Term.string(texts.regex(anyLabel().text())).toString())
        .replace("$a", Term.string(anyLabel().text()).toString());
  }

  private void compare(String after) {
    double servedBefore = metric(SERVED);
    int withRows = 0;
    for (int round = 0; round < 2 * QUERIES.size(); round++) {
      String query = fill(QUERIES.get(round / 2));
      for (String token : List.of(ROOT, limitedToken)) {
        // In turn, the index is read at the newest version and at one that writes have passed.
        List<String> ways = List.of("", "&copies=off");
        Client.Reply first = ask(token, query, ways.get(round % 2)).ok();
        String pinned = ways.get(1 - round % 2) + "&version=" + first.header("Hindsight-Version");
        List<String> rows = first.body().lines().sorted().toList();
        assertEquals(
            rows,
            ask(token, query, pinned).ok().body().lines().sorted().toList(),
            "after %s, %s: %s".formatted(after, token.equals(ROOT) ? "root" : "limited", query));
        withRows += rows.size() > 1 ? 1 : 0;
      }
    }
    assertTrue(withRows > QUERIES.size(), "too few answers have rows after " + after);
    assertTrue(metric(SERVED) - servedBefore > QUERIES.size(), "the index idled after " + after);
  }

  private Client.Reply ask(String token, String query, String options) {
    return new Client(root.url(), List.of())
        .token(token)
        .send(
            "POST",
            "/sparql?cache=off&format=tsv" + options,
            "application/sparql-query",
            TextQueryTest.PREFIXES + query);
  }
}
