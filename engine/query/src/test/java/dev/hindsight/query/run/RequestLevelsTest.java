package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.operators.fragment.FragmentRequests.Header;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import dev.hindsight.text.Search;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of release 0.6.0 fails a request with a flag or a function that it does not know. */
class RequestLevelsTest {
  @ParameterizedTest
  @ValueSource(ints = {Release.THIRD_LEVEL, Release.FOURTH_LEVEL})
  void aQuerySaysThatItHasComputedMuchOnlyFromLevelFour(int level, @TempDir Path folder) {
    Set<Boolean> flags = new HashSet<>();
    try (TestFederation stores = TestFederation.atSecondLevel(folder, 1)) {
      stores.insert(0, List.of(quad(0, "a", "p", "b")));
      Network watched =
          new ForwardingNetwork(stores) {
            @Override
            public CompletableFuture<byte[]> call(
                String node, Service service, byte[] request, long timeoutMillis) {
              Decoder in = new Decoder(request);
              if (service == Service.FRAGMENT && in.natural() == 0) {
                flags.add(Header.read(in).computedMuch());
              }
              return super.call(node, service, request, timeoutMillis);
            }
          };
      Catalog catalog = stores.catalog().atLevel(level);
      Query asked = stores.query(Queries.parse("SELECT * { ?s <urn:x:p> ?o }", null));
      Query query = asked.replay(catalog, asked.deadline());
      QueryBlocks blocks = QueryBlocks.of(query.shape());
      var plan = new PreparedPlan(blocks, Optimizer.choose(blocks, catalog, 0, Estimates.CATALOG));

      Fiber.start(
              stores.loops().next(),
              () -> {
                Fiber.serveComputation();
                return new QueryEngine(watched, Endpoints.NONE)
                    .run(query, plan, Double.POSITIVE_INFINITY, ResultSink.DISCARD);
              })
          .join();
    }
    assertEquals(Set.of(level == Release.FOURTH_LEVEL), flags);
  }

  @ParameterizedTest
  @ValueSource(ints = {Release.THIRD_LEVEL, Release.FOURTH_LEVEL})
  void aScoreIsLeftToStoresOnlyFromLevelFour(int level, @TempDir Path folder) {
    Queue<String> sent = new ConcurrentLinkedQueue<>();
    try (TestFederation stores = TestFederation.atSecondLevel(folder, 1)) {
      stores.insert(
          0,
          List.of(
              new Quad(
                  Term.iri("urn:a"),
                  Term.iri("urn:name"),
                  Term.string("a b"),
                  Term.iri("urn:store:s0"))));
      Network watched =
          new ForwardingNetwork(stores) {
            @Override
            public CompletableFuture<byte[]> call(
                String node, Service service, byte[] request, long timeoutMillis) {
              sent.add(new String(request, ISO_8859_1));
              return super.call(node, service, request, timeoutMillis);
            }
          };
      for (String limit : List.of("", "1")) {
        String text =
            "SELECT * { (?s ?n) <http://jena.apache.org/text#query> (<urn:name> 'a' %s) }"
                .formatted(limit);
        Query asked = stores.query(Queries.parse(text, null));
        Query query = asked.replay(stores.catalog().atLevel(level), asked.deadline());
        assertEquals(
            1,
            stores
                .select(new QueryEngine(watched, Endpoints.NONE), query, new ArrayList<>())
                .size());
      }
    }
    assertTrue(sent.toString().contains(Search.MATCHES));
    assertEquals(level == Release.FOURTH_LEVEL, sent.toString().contains(Search.SCORE));
  }
}
