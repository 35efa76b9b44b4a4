package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.conformance.http.Materializer.Triple;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.LedgerClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A query with reasoning or identity must give what the plain query gives on a second cluster that
 * holds the entailed triples. The same queries come again after writes to data, schema and links,
 * from callers with different rights, so that whatever a gateway keeps is put to the test.
 */
@Timeout(600)
class ReasoningDifferentialTest {
  private static final String ROOT = "root-token";
  private static final Pattern IRI = Pattern.compile("<[^>]*>");

  /** Each graph with its store. */
  private static final Map<String, String> HOMES =
      Map.of(
          "urn:g:a", "a",
          "urn:g:b", "b",
          "urn:schema:a", "a",
          "urn:schema:b", "b",
          "urn:links:a", "a",
          "urn:links:b", "b");

  /**
   * One way to ask.
   *
   * @param limited whether the token can read only store a
   * @param store the only store that it asks about, or the empty string
   * @param from the only default graph, or the empty string
   */
  private record Way(
      boolean limited, boolean reasoning, List<String> sameAs, String store, String from) {
    String parameters() {
      return "reasoning="
          + reasoning
          + sameAs.stream().map(graph -> "&sameAs=" + graph).collect(Collectors.joining())
          + (store.isEmpty() ? "" : "&store=" + store)
          + (from.isEmpty() ? "" : "&default-graph-uri=" + from + "&named-graph-uri=urn:g:b");
    }
  }

  private static final List<Way> WAYS =
      List.of(
          new Way(false, true, List.of(), "", ""),
          new Way(true, true, List.of("urn:links:a", "urn:links:b"), "", ""),
          new Way(false, false, List.of("urn:links:b"), "", ""),
          new Way(false, true, List.of("urn:links:a", "urn:links:b"), "", "urn:g:a"),
          new Way(false, true, List.of(), "b", ""));

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);
  private final RandomOntology draw = new RandomOntology(random);
  private final Map<String, Set<Triple>> graphs = new TreeMap<>();
  private final Set<String> servers = new HashSet<>();
  private List<String> schemaGraphs = List.of();
  private Client root;
  private Client limited;
  private Client plain;
  private int filledAnswers;

  @Test
  void answersAreThoseOfTheMaterializedTriples(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder.resolve("asked"));
        SmallCluster second = new SmallCluster(folder.resolve("materialized"))) {
      Client gateway = cluster.gateway(ROOT, List.of(), List.of());
      root = gateway.token(ROOT);
      limited = gateway.token(root.issue("{\"name\": \"reader\", \"read\": [\"a\"]}"));
      plain = second.gateway();
      LedgerClient ledger = cluster.ledger();
      for (int world = 0; world < Integer.getInteger("worlds", 3); world++) {
        schemaGraphs = world % 3 == 1 ? List.of("urn:schema:b") : List.of();
        ledger.amend(SchemaGraphs.asSetting(schemaGraphs.stream().map(Term::iri).toList())).join();
        fill();
        root.awaitCopy("ASK { ?s ?p ?o }");
        List<String> queries = Stream.generate(draw::query).limit(30).toList();
        for (int round = 0; round < 3; round++) {
          WAYS.forEach(way -> compare(way, queries));
        }
      }
      assertTrue(servers.containsAll(List.of("copy", "stores", "cache")), servers.toString());
      assertTrue(filledAnswers > 300, "only " + filledAnswers + " answers had rows");
    }
  }

  private void fill() {
    root.update("DROP ALL").ok();
    HOMES.forEach(
        (graph, store) -> root.send("POST", "/claim?store=" + store + "&prefix=" + graph).ok());
    HOMES.keySet().forEach(graph -> graphs.put(graph, new LinkedHashSet<>()));
    for (String graph : graphs.keySet()) {
      int count =
          graph.startsWith("urn:g") ? 22 : 1 + random.nextInt(graph.contains("links") ? 4 : 8);
      write("INSERT", graph, Stream.generate(() -> tripleFor(graph)).limit(count).toList());
    }
    write("INSERT", "urn:schema:b", draw.wideHierarchies());
  }

  private Triple tripleFor(String graph) {
    return graph.startsWith("urn:g")
        ? draw.fact()
        : graph.startsWith("urn:schema") ? draw.axiom() : draw.link();
  }

  private void write(String verb, String graph, List<Triple> triples) {
    root.update(verb + " DATA { " + quads(graph, triples) + " }").ok();
    if (verb.equals("INSERT")) {
      graphs.get(graph).addAll(triples);
    } else {
      triples.forEach(graphs.get(graph)::remove);
    }
  }

  private static String quads(String graph, Collection<Triple> triples) {
    return triples.stream()
        .map(Triple::toString)
        .collect(Collectors.joining(" . ", "GRAPH <" + graph + "> { ", " } "));
  }

  private void writeOne() {
    String graph = List.copyOf(graphs.keySet()).get(random.nextInt(graphs.size()));
    List<Triple> held = List.copyOf(graphs.get(graph));
    if (held.size() > 1 && random.nextBoolean()) {
      write("DELETE", graph, List.of(held.get(random.nextInt(held.size()))));
    } else {
      write("INSERT", graph, List.of(tripleFor(graph)));
    }
  }

  /** Asks now, then writes, and asks about the version before that write. */
  private void compare(Way way, List<String> queries) {
    Materializer rules = rulesOf(way);
    String dataset = materialize(way, rules);
    Client caller = way.limited ? limited : root;
    String version = "";
    List<Runnable> later = new ArrayList<>();
    for (String query : queries) {
      String merged = IRI.matcher(query).replaceAll(iri -> rules.least(iri.group()));
      List<String> expected = lines(ask(plain, merged, dataset + "&planner=baseline"));
      filledAnswers += expected.size() > 1 ? 1 : 0;
      for (String options : List.of("", "&cache=off&copies=off")) {
        version = check(caller, query, way.parameters() + options, expected);
      }
      String past = "&version=" + version + (random.nextBoolean() ? "" : "&copies=off");
      if (later.size() < 2 || random.nextInt(8) == 0) {
        check(caller, query, way.parameters(), expected);
        later.add(() -> check(caller, query, way.parameters() + past, expected));
      }
    }
    writeOne();
    // The gateway then keeps a schema that is too new for those.
    ask(caller, "ASK {}", way.parameters()).ok();
    later.forEach(Runnable::run);
  }

  /** Gives the version that it has read. */
  private String check(Client caller, String query, String parameters, List<String> expected) {
    Client.Reply reply = ask(caller, query, parameters);
    String context =
        "seed %d: %s with %s, schema in %s".formatted(seed, query, parameters, schemaGraphs);
    assertEquals(200, reply.status(), () -> context + ": " + reply.body());
    assertEquals(expected, lines(reply), () -> context + ", on " + graphs);
    servers.add(reply.header("Hindsight-Served"));
    return reply.header("Hindsight-Version");
  }

  private static Client.Reply ask(Client client, String query, String parameters) {
    return client
        .with("Accept", "text/tab-separated-values, application/n-triples")
        .send("POST", "/sparql?" + parameters, "application/sparql-query", query);
  }

  private static List<String> lines(Client.Reply reply) {
    return reply.ok().body().lines().sorted().toList();
  }

  private Stream<String> readable(Way way, Collection<String> among) {
    return among.stream().filter(graph -> !way.limited || HOMES.get(graph).equals("a"));
  }

  private List<Triple> triplesOf(Stream<String> names) {
    return names.flatMap(graph -> graphs.get(graph).stream()).toList();
  }

  private Materializer rulesOf(Way way) {
    Collection<String> schema = schemaGraphs.isEmpty() ? graphs.keySet() : schemaGraphs;
    return new Materializer(
        way.reasoning ? triplesOf(readable(way, schema)) : null,
        triplesOf(readable(way, way.sameAs)));
  }

  /** Fills the second cluster, and gives the parameters that name its dataset. */
  private String materialize(Way way, Materializer rules) {
    List<String> asked =
        readable(way, graphs.keySet())
            .filter(graph -> way.store.isEmpty() || HOMES.get(graph).equals(way.store))
            .toList();
    List<String> named = way.from.isEmpty() ? asked : List.of("urn:g:b");
    Stream<String> defaults = way.from.isEmpty() ? asked.stream() : Stream.of(way.from);
    StringBuilder update = new StringBuilder("CLEAR ALL ; INSERT DATA { ");
    update.append(quads("urn:default", rules.entailed(triplesOf(defaults))));
    named.forEach(graph -> update.append(quads(graph, rules.entailed(graphs.get(graph)))));
    plain.update(update + "}").ok();
    return named.stream()
        .map(graph -> "&named-graph-uri=" + graph)
        .collect(Collectors.joining("", "default-graph-uri=urn:default", ""));
  }
}
