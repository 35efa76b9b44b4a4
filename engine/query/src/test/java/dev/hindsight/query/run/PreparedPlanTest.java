package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Operator;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Colocation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.PlanBuilder;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedPlanTest {
  private static final String PREFIX = "PREFIX : <urn:x:> ";
  private static final List<String> QUERIES =
      List.of(
          "SELECT * { ?a :p0 ?b . ?b :p1 ?c }",
          "SELECT * { ?a :p1 ?b OPTIONAL { ?b :p2 ?c } }",
          "SELECT * { ?a :p2 ?b FILTER NOT EXISTS { ?b :p3 ?c } }",
          "SELECT * { ?a :p2 ?b BIND(IF(EXISTS { ?b :p4 ?c }, 1, 2) AS ?n) }",
          "SELECT * { ?a :p0 ?b MINUS { ?a :p3 ?c } }",
          "SELECT * { ?a :p0 ?b . ?b (:p3|^:p4)+ ?c }",
          "SELECT * { ?a :p0* ?b }",
          "SELECT * { ?a !:p0 ?b }",
          "SELECT * { GRAPH ?g { { SELECT ?a { ?a :p4 ?b } } } }",
          "SELECT (COUNT(*) AS ?n) { ?a :p1 ?b }",
          "SELECT ?p (COUNT(*) AS ?n) { ?a ?p ?b } GROUP BY ?p");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aKeptPlanFollowsEveryNewPredicateAndNamespace(int seed, @TempDir Path folder) {
    Random random = new Random(seed);
    try (TestFederation stores = new TestFederation(folder, 1, 2, 1)) {
      QueryEngine engine = stores.engineWithFilters();
      List<PreparedPlan> plans = QUERIES.stream().map(text -> plan(stores, text)).toList();
      for (int step = 0; step < 60; step++) {
        insert(stores, random.nextInt(3), node(random), "p" + random.nextInt(6), node(random));
        for (int i = 0; i < plans.size(); i++) {
          String text = PREFIX + QUERIES.get(i);
          ParsedQuery parsed = Queries.parse(text, null);
          Query query =
              new Query(
                  parsed.shape(),
                  parsed.parameters(),
                  parsed.dataset(),
                  stores.catalog(),
                  Query.ALL_STORES,
                  Deadline.afterMillis(60_000),
                  false,
                  false,
                  null);
          TestFederation.Rows rows = new TestFederation.Rows();
          stores.run(engine, query, plans.get(i), Double.POSITIVE_INFINITY, rows);
          assertEquals(sorted(stores.select(text)), sorted(rows.all), text);
        }
      }
    }
  }

  @Test
  void onlyItsOwnPredicatesMakeItCompileAgain(@TempDir Path folder) {
    Term node = Term.iri("urn:x:n");
    try (TestFederation stores = new TestFederation(folder, 1, 1)) {
      insert(stores, 0, node, "p0", node);
      PreparedPlan plan = plan(stores, "SELECT * { ?a :p0 ?b }");
      Operator first = operator(stores, plan);
      insert(stores, 1, node, "p1", node);
      assertSame(first, operator(stores, plan));
      insert(stores, 1, node, "p0", node);
      assertNotSame(first, operator(stores, plan));
    }
  }

  private static Operator operator(TestFederation stores, PreparedPlan plan) {
    return plan.compiled(
            stores.catalog(),
            Query.ALL_STORES,
            PlanBuilder.Mode.FRAGMENTS,
            Coverage.NONE,
            Colocation.NONE)
        .operator();
  }

  private static PreparedPlan plan(TestFederation stores, String text) {
    QueryBlocks blocks = QueryBlocks.of(Queries.parse(PREFIX + text, null).shape());
    return new PreparedPlan(
        blocks, Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG));
  }

  private static void insert(
      TestFederation stores, int store, Term subject, String predicate, Term object) {
    Term graph = stores.catalog().layout().store(store).graph();
    stores.insert(store, List.of(new Quad(subject, Term.iri("urn:x:" + predicate), object, graph)));
  }

  private static Term node(Random random) {
    return Term.iri("http://host" + random.nextInt(3) + ".example/n" + random.nextInt(2));
  }

  private static List<String> sorted(List<List<Term>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
