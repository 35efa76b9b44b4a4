package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts cycles through hubs, whose lists are longer than any in the differential tests: in settled
 * tables, beside pending changes, at a past version, in one graph, and with rights to one store.
 */
class CyclesTest {
  private static final int NODES = 1500;
  private static final int HUBS = 3;

  private record Edge(int store, int from, int to) {
    Quad quad() {
      return TestFederation.quad(store, "n" + from, "to", "n" + to);
    }
  }

  /** What one edge adds to a count, with each node's lists. */
  private record Around(int a, int b, BitSet[] out, BitSet[] in) {
    BitSet closing() {
      BitSet both = (BitSet) out[b].clone();
      both.and(in[a]);
      return both;
    }
  }

  private static final Map<String, ToIntFunction<Around>> COUNTS =
      Map.of(
          "?a :to ?b . ?b :to ?c . ?c :to ?a",
          edge -> edge.closing().cardinality(),
          "SELECT DISTINCT ?a ?b { ?a :to ?b . ?b :to ?c . ?c :to ?a }",
          edge -> edge.closing().isEmpty() ? 0 : 1,
          "?a :to ?b . ?b :to ?c . ?c :to ?a, :n0",
          edge -> (int) edge.closing().stream().filter(edge.in[0]::get).count(),
          "?a :to ?b FILTER NOT EXISTS { ?b :to ?a }",
          edge -> edge.out[edge.b].get(edge.a) ? 0 : 1);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));

  @Test
  void everyReaderCountsTheCyclesThatItSees(@TempDir Path folder) {
    Set<Edge> edges = new LinkedHashSet<>();
    for (int node = 0; node < NODES; node++) {
      for (int hub = 0; hub < HUBS; hub++) {
        if (random.nextInt(1 + 4 * hub) == 0) {
          edges.add(new Edge(random.nextInt(8) / 7, hub, node));
        }
        if (random.nextInt(30) == 0) {
          edges.add(new Edge(0, node, hub));
        }
      }
      edges.add(anyEdge());
    }
    try (TestFederation federation = new TestFederation(folder, 1, 1)) {
      for (int store : new int[] {0, 1}) {
        federation.insert(
            store, edges.stream().filter(edge -> edge.store == store).map(Edge::quad).toList());
      }
      federation.settleCopy();
      check(federation, federation.catalog(), Query.ALL_STORES, "", edges);

      Catalog past = federation.catalog();
      List<Edge> before = new ArrayList<>(edges);
      for (int i = 0; i < 10; i++) {
        Edge gone = before.get(random.nextInt(before.size()));
        Edge added = new Edge(0, random.nextInt(NODES), i % HUBS);
        federation.delete(gone.store, List.of(gone.quad()));
        edges.remove(gone);
        federation.insert(0, List.of(added.quad()));
        edges.add(added);
      }
      List<Edge> first = edges.stream().filter(edge -> edge.store == 0).toList();
      check(federation, federation.catalog(), Query.ALL_STORES, "", edges);
      check(federation, past, Query.ALL_STORES, "", before);
      check(federation, federation.catalog(), 1, "", first);
      check(federation, federation.catalog(), Query.ALL_STORES, "FROM <urn:store:s0>", first);
      assertTrue(federation.timesTaken(Shortcut.INTERSECTION) > 0);
      assertTrue(federation.timesTaken(Shortcut.SEMI_JOIN) > 0);
    }
  }

  /** No two neighbouring reports need share a drug, but there are few drugs. */
  @Test
  void listsWhoseKeysRecurAreReadOnceAndNotProbed(@TempDir Path folder) {
    int reports = 3000;
    int reactions = 6;
    List<Quad> quads = new ArrayList<>();
    long listed = 0;
    for (int drug = 0; drug < 30; drug++) {
      for (int effect = drug % 3; effect < 900; effect += 3) {
        quads.add(TestFederation.quad(0, "d" + drug, "causes", "e" + effect));
      }
    }
    for (int report = 0; report < reports; report++) {
      int drug = report % 30;
      quads.add(TestFederation.quad(0, "r" + report, "drug", "d" + drug));
      for (int effect : random.ints(0, 900).distinct().limit(reactions).toArray()) {
        quads.add(TestFederation.quad(0, "r" + report, "reaction", "e" + effect));
        listed += effect % 3 == drug % 3 ? 1 : 0;
      }
      quads.add(TestFederation.quad(0, "all", "has", "r" + report));
    }
    try (TestFederation federation = new TestFederation(folder, 1)) {
      federation.insert(0, quads);
      federation.settleCopy();
      String text =
          "PREFIX : <urn:x:> SELECT ?r ?e { :all :has ?r . ?r :drug ?d ; :reaction ?e . ?d :causes ?e }";
      Query query = federation.query(Queries.parse(text, null)).on(federation.copy(Coverage.ALL));
      List<RunStats> stats = new ArrayList<>();
      QueryEngine engine = new QueryEngine(federation, Endpoints.NONE);
      assertEquals(listed, federation.select(engine, query, stats).size());
      long probes = stats.getFirst().work().probes();
      assertTrue(probes < (long) reports * reactions, probes + " probes");
    }
  }

  private Edge anyEdge() {
    return new Edge(random.nextInt(2), random.nextInt(NODES), random.nextInt(NODES));
  }

  private void check(
      TestFederation federation, Catalog at, long stores, String from, Collection<Edge> edges) {
    BitSet[] out = Stream.generate(BitSet::new).limit(NODES).toArray(BitSet[]::new);
    BitSet[] in = Stream.generate(BitSet::new).limit(NODES).toArray(BitSet[]::new);
    for (Edge edge : edges) {
      out[edge.from].set(edge.to);
      in[edge.to].set(edge.from);
    }
    for (String pattern : COUNTS.keySet().stream().sorted().toList()) {
      long expected =
          edges.stream()
              .map(edge -> new Around(edge.from, edge.to, out, in))
              .distinct()
              .mapToInt(COUNTS.get(pattern))
              .sum();
      String text = "PREFIX : <urn:x:> SELECT (COUNT(*) AS ?n) " + from + " { " + pattern + " }";
      Query query =
          federation.query(Queries.parse(text, null), stores).on(federation.copy(Coverage.ALL));
      assertEquals(
          List.of(List.of(Term.integer(expected))),
          federation.select(query.replay(at, query.deadline()), random),
          text);
    }
  }
}
