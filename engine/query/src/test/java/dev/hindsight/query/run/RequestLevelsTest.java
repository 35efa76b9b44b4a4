package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Release;
import dev.hindsight.operators.fragment.FragmentRequests.Header;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of release 0.6.0 takes a request with a flag that it does not know for damaged. */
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
}
