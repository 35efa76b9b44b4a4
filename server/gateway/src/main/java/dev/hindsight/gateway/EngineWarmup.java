package dev.hindsight.gateway;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.DataUpdates;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Network;
import java.util.List;
import org.apache.jena.sys.JenaSystem;

/**
 * Parses, plans and runs a few queries on no data, once in a process, before it listens. Otherwise
 * the first clients' queries load those classes on an event loop, which refuses nobody meanwhile.
 */
final class EngineWarmup {
  private static final int ROUNDS = 10;
  private static final List<String> QUERIES =
      List.of(
          "SELECT * { :s%d :p ?a . ?a :q ?b . ?b :r ?c OPTIONAL { ?c :t ?d } FILTER(?c > 1) }",
          "SELECT DISTINCT ?b { ?a :p :s%d ; :q+ ?b FILTER NOT EXISTS { ?b :r ?a } } LIMIT 5",
          "ASK { { GRAPH ?g { :s%d ?p ?a } } UNION { ?a :q/:r ?b } MINUS { ?a :t 'x'@en } }",
          "CONSTRUCT { ?a :p ?c } { VALUES ?a { :s%d :t } BIND(STRLEN(STR(?a)) + 1.5 AS ?c) }",
          """
          SELECT ?a (COUNT(DISTINCT ?b) AS ?n) (SUM(?b) AS ?sum) (MAX(?b) AS ?most) {
            VALUES (?a ?b) { ('x' %d) ('y' 2) } OPTIONAL { ?a :p ?c } FILTER(REGEX(?a, 'x|y'))
          } GROUP BY ?a ORDER BY DESC(?n) ?a LIMIT 3
          """);
  private static final String PREFIX = "PREFIX : <http://hindsight.invalid/> ";

  private static boolean done;

  private EngineWarmup() {}

  /** Two threads that start to use Jena at once deadlock in its classes' initialisers. */
  static synchronized void run(Network network) {
    if (done) {
      return;
    }
    JenaSystem.init();
    Lookups.allTriples();
    QueryEngine engine = new QueryEngine(network, Endpoints.NONE);
    for (int round = 0; round < ROUNDS; round++) {
      for (String query : QUERIES) {
        answer(engine, Queries.parse(PREFIX + query.formatted(round), null), ResultSink.DISCARD);
      }
      Queries.parseUpdate(PREFIX + "DELETE { ?a :p ?b } INSERT { ?a :p 1 } WHERE { ?a :p ?b }");
      DataUpdates.parse(PREFIX + "INSERT DATA { GRAPH :g { :s :p 1 } }", Term.iri("urn:none"));
    }
    done = true;
  }

  private static void answer(QueryEngine engine, ParsedQuery parsed, ResultSink sink) {
    Catalog nothing = Catalog.of(Layout.EMPTY);
    QueryBlocks blocks = QueryBlocks.of(parsed.shape());
    engine.run(
        new Query(
            parsed.shape(),
            parsed.parameters(),
            parsed.dataset(),
            nothing,
            Query.ALL_STORES,
            Deadline.afterMillis(Integer.MAX_VALUE),
            true,
            false,
            null),
        new PreparedPlan(blocks, Optimizer.choose(blocks, nothing, 0, Estimates.CATALOG)),
        Double.POSITIVE_INFINITY,
        sink);
  }
}
