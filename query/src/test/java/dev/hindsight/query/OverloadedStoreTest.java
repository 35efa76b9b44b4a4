package dev.hindsight.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Outline;
import dev.hindsight.query.plan.Planner;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each query comes from a gateway of its own, so only the replica can tell that it is behind. */
class OverloadedStoreTest {
  /** No machine finishes this, and the replica does all of the work. */
  private static final ParsedQuery ENDLESS =
      Queries.parse(
          """
          SELECT (COUNT(*) AS ?n) {
            ?s <urn:x:p> ?a, ?b, ?c, ?d, ?e
            FILTER(CONCAT(STR(?a), STR(?b), STR(?c), STR(?d), STR(?e)) = "none")
          }\
          """,
          null);

  private static final Congestion YOUNG =
      new Congestion() {
        @Override
        public boolean awaitTurn(String store) {
          return false;
        }

        @Override
        public boolean mayRefuse() {
          return true;
        }
      };

  private final TestFederation federation;

  OverloadedStoreTest(@TempDir Path folder) {
    federation = new TestFederation(folder, 1);
    federation.insert(
        0,
        IntStream.range(0, 300).mapToObj(i -> TestFederation.quad(0, "s", "p", "o" + i)).toList());
  }

  @AfterEach
  void stop() {
    federation.close();
  }

  private CompletableFuture<ErrorCode> failureOfOne(long timeoutMillis) {
    Outline outline = Outline.of(ENDLESS.shape());
    PreparedPlan plan =
        new PreparedPlan(
            outline, Planner.choose(outline, federation.catalog(), 0, Estimates.CATALOG));
    Query query =
        new Query(
            ENDLESS.shape(),
            ENDLESS.parameters(),
            ENDLESS.dataset(),
            federation.catalog(),
            Query.ALL_STORES,
            Deadline.afterMillis(timeoutMillis),
            false,
            false,
            null,
            null,
            ServingCopy.NONE,
            YOUNG);
    QueryEngine gateway = new QueryEngine(federation, Endpoints.NONE);
    return Fiber.start(
        federation.loops().next(),
        () ->
            assertThrows(
                    HindsightException.class,
                    () ->
                        gateway.run(
                            query, plan, Double.POSITIVE_INFINITY, new TestFederation.Rows()))
                .code());
  }

  @Test
  void aReplicaThatIsFarBehindRefusesMoreOfTheSame() {
    assertRefusesOnceBehind();
  }

  @Test
  void aStoreWithOneCopyBusyAndOneDownIsOverloaded() {
    federation.kill("s0-b");
    assertRefusesOnceBehind();
  }

  private void assertRefusesOnceBehind() {
    List<CompletableFuture<ErrorCode>> inHand =
        Stream.generate(() -> failureOfOne(10_000)).limit(8).toList();
    ErrorCode last;
    do {
      last = failureOfOne(2000).join();
    } while (last == ErrorCode.DEADLINE && !inHand.getFirst().isDone());
    inHand.forEach(CompletableFuture::join);

    assertEquals(ErrorCode.OVERLOADED, last);
  }
}
