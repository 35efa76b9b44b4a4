package dev.hindsight.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each query comes from a gateway of its own, so only the replica can tell that it is behind. */
class OverloadedStoreTest {
  /** No machine finishes this for the subject s, and the replica does all of the work. */
  private static String count(String subject, int shape) {
    return """
      SELECT (COUNT(*) AS ?n) {
        <urn:x:%s> <urn:x:p> ?a, ?b, ?c, ?d, ?e
        FILTER(CONCAT(STR(?a), STR(?b), STR(?c), STR(?d), STR(?e)%s) = "none")
      }\
      """
        .formatted(subject, ", STR(?a)".repeat(shape));
  }

  private static final Congestion YOUNG = () -> true;

  private final TestFederation federation;

  /** On the replica's loop they would hear of a refusal only after all the work that caused it. */
  private final EventLoopGroup gateways = Loops.create("gateways", 1);

  private final Network toReplica =
      new Network() {
        @Override
        public String self() {
          return federation.self();
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          return federation
              .call(node, service, request, timeoutMillis)
              .whenCompleteAsync((_, _) -> {}, gateways);
        }
      };

  OverloadedStoreTest(@TempDir Path folder) {
    federation = new TestFederation(folder, 1);
    federation.insert(
        0,
        IntStream.range(0, 300).mapToObj(i -> TestFederation.quad(0, "s", "p", "o" + i)).toList());
  }

  @AfterEach
  void stop() {
    federation.close();
    gateways.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private CompletableFuture<Optional<ErrorCode>> failureOf(
      String subject, int shape, Deadline deadline) {
    ParsedQuery parsed = Queries.parse(count(subject, shape), null);
    QueryBlocks blocks = QueryBlocks.of(parsed.shape());
    PreparedPlan plan =
        new PreparedPlan(
            blocks, Optimizer.choose(blocks, federation.catalog(), 0, Estimates.CATALOG));
    Query query =
        new Query(
            parsed.shape(),
            parsed.parameters(),
            parsed.dataset(),
            federation.catalog(),
            Query.ALL_STORES,
            deadline,
            false,
            false,
            null,
            null,
            ServingCopy.NONE,
            YOUNG);
    QueryEngine gateway = new QueryEngine(toReplica, Endpoints.NONE);
    return Fiber.start(
        gateways.next(),
        () -> {
          try {
            gateway.run(query, plan, Double.POSITIVE_INFINITY, new TestFederation.Rows());
            return Optional.empty();
          } catch (HindsightException failure) {
            return Optional.of(failure.code());
          }
        });
  }

  @Test
  void aReplicaThatIsFarBehindRefusesMoreOfTheSameUntilItHasCaughtUp() {
    assertRefusesOnceBehind(8, _ -> 0, () -> {});

    Deadline due = Deadline.afterMillis(60_000);
    ErrorCode last;
    do {
      last = failureOf("s", 0, Deadline.afterMillis(2000)).join().orElseThrow();
    } while (last == ErrorCode.OVERLOADED && due.remainingMillis() > 0);
    assertEquals(ErrorCode.DEADLINE, last);
  }

  @Test
  void aStoreWithOneReplicaBusyAndOneDownIsOverloaded() {
    federation.kill("s0-b");
    assertRefusesOnceBehind(8, _ -> 0, () -> {});
  }

  @Test
  void aReplicaThatIsBehindWithManyShapesRefusesAnother() {
    assertRefusesOnceBehind(40, number -> number, () -> {});
  }

  @Test
  void quickRunsOfAShapeThatIsBehindAreAnswered() {
    federation.insert(0, List.of(TestFederation.quad(0, "quick", "p", "o")));
    assertRefusesOnceBehind(
        8,
        _ -> 0,
        () -> {
          for (int run = 0; run < 12; run++) {
            assertEquals(
                Optional.empty(), failureOf("quick", 0, Deadline.afterMillis(12_000)).join());
          }
        });
  }

  private void assertRefusesOnceBehind(int runs, IntUnaryOperator shape, Runnable meanwhile) {
    Deadline refusalDue = Deadline.afterMillis(10_000);
    Deadline patient = Deadline.afterMillis(60_000);
    var inHand =
        IntStream.range(0, runs)
            .mapToObj(i -> failureOf("s", shape.applyAsInt(i), patient))
            .toList();
    try {
      ErrorCode last;
      int next = runs;
      do {
        last =
            failureOf("s", shape.applyAsInt(next++), Deadline.afterMillis(2000))
                .join()
                .orElseThrow();
      } while (last == ErrorCode.DEADLINE && refusalDue.remainingMillis() > 0);

      assertEquals(ErrorCode.OVERLOADED, last);
      meanwhile.run();
    } finally {
      patient.cancel();
      inHand.forEach(CompletableFuture::join);
    }
  }
}
