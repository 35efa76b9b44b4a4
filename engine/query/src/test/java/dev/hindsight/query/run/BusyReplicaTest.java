package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Congestion;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store's replicas are slow to reply. Those that are only busy still answer pings. */
class BusyReplicaTest implements Network {
  private final TestFederation stores;
  private final QueryEngine engine = new QueryEngine(this, Endpoints.NONE);
  private final Query query;
  private final AtomicInteger calls = new AtomicInteger();
  private volatile boolean silent;

  /** Says when a node gets to a request. */
  private volatile Function<String, CompletableFuture<?>> turnAt = _ -> new CompletableFuture<>();

  BusyReplicaTest(@TempDir Path folder) {
    stores = new TestFederation(folder, 1);
    stores.insert(0, List.of(TestFederation.quad(0, "s", "p", "o")));
    query = stores.query(Queries.parse("SELECT * { ?s ?p ?o }", null));
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void aSilentStoreIsNamedInPlaceOfATimeout() {
    silent = true;
    assertEquals(ErrorCode.STORE_UNREACHABLE, failureOf(query, 3000));
  }

  @Test
  void aBusyOneIsNotTakenForLost() {
    assertEquals(ErrorCode.DEADLINE, failureOf(query, 500));
  }

  @ParameterizedTest
  @CsvSource({"true, STORE_UNREACHABLE", "false, OVERLOADED"})
  void theQueueForASilentStoreIsNoOverload(boolean isSilent, ErrorCode expected) {
    silent = isSilent;
    Congestion full =
        new Congestion() {
          @Override
          public boolean mayRefuse() {
            return true;
          }

          @Override
          public boolean asks(
              String store, Runnable beforeWaiting, UnaryOperator<HindsightException> explain) {
            throw explain.apply(new Refusal("too many are waiting"));
          }
        };
    assertEquals(expected, failureOf(query.heldBy(full), 60_000));
  }

  @Test
  void aQueueAtEachReplicaDoesNotDoubleTheirWork() {
    turnAt = CompletableFuture::completedFuture;
    Fiber.await(start(query, 120_000));
    Map<String, Queue<CompletableFuture<?>>> queues =
        Map.of("s0-a", new ArrayDeque<>(), "s0-b", new ArrayDeque<>());
    turnAt =
        node -> {
          CompletableFuture<?> turn = new CompletableFuture<>();
          requireNonNull(queues.get(node)).add(turn);
          return turn;
        };
    AtomicLong servedNanos = new AtomicLong();
    AtomicLong longestGap = new AtomicLong();
    Runnable serve =
        () -> {
          long now = System.nanoTime();
          longestGap.accumulateAndGet(now - servedNanos.getAndSet(now), Math::max);
          queues.values().stream()
              .flatMap(queue -> Stream.ofNullable(queue.poll()))
              .forEach(turn -> turn.complete(null));
        };
    servedNanos.set(System.nanoTime());
    var _ = stores.loops().scheduleWithFixedDelay(serve, 0, 4, TimeUnit.MILLISECONDS);

    List<CompletableFuture<?>> queries = new ArrayList<>();
    while (queries.size() < 1000) {
      queries.add(start(query, 120_000));
      Fiber.sleepNanos(500_000);
    }
    queries.forEach(Fiber::await);

    assumeTrue(longestGap.get() < 200_000_000, "a stalled machine makes replicas silent");
    assertTrue(calls.get() < 1600, calls + " requests");
  }

  @Test
  void aStarvedReplicaDoesNotSendAPageForEachSlice() {
    stores.insert(
        0,
        IntStream.range(0, 500).mapToObj(i -> TestFederation.quad(0, "s", "p", "o" + i)).toList());
    stores.kill("s0-b");
    turnAt = CompletableFuture::completedFuture;
    String text =
        "SELECT (COUNT(*) AS ?n) { ?s <urn:x:p> ?a, ?b, ?c, ?d"
            + " FILTER(CONCAT(STR(?a), STR(?b)) < CONCAT(STR(?c), STR(?d))) }";
    CompletableFuture<?> endless = start(stores.query(Queries.parse(text, null)), 120_000);
    AtomicInteger turns = new AtomicInteger();
    CompletableFuture<Integer> pages = new CompletableFuture<>();
    Runnable otherWork =
        () -> {
          LockSupport.parkNanos(6_000_000);
          if (turns.incrementAndGet() == 400) {
            pages.complete(calls.get());
          }
        };
    var _ = stores.loops().scheduleWithFixedDelay(otherWork, 0, 1, TimeUnit.NANOSECONDS);

    assertTrue(pages.join() < 100, pages.join() + " pages");
    assertFalse(endless.isDone());
  }

  private ErrorCode failureOf(Query asked, long timeoutMillis) {
    return assertThrows(HindsightException.class, () -> Fiber.await(start(asked, timeoutMillis)))
        .code();
  }

  private CompletableFuture<?> start(Query asked, long timeoutMillis) {
    QueryBlocks blocks = QueryBlocks.of(asked.shape());
    PreparedPlan plan =
        new PreparedPlan(blocks, Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG));
    Query limited =
        asked.asBaseline(Deadline.afterMillis(timeoutMillis)).heldBy(asked.congestion());
    return Fiber.start(
        stores.loops().next(),
        () -> engine.run(limited, plan, Double.POSITIVE_INFINITY, ResultSink.DISCARD));
  }

  @Override
  public String self() {
    return "gateway";
  }

  @Override
  public boolean isSilent(String node) {
    return silent;
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] request, long timeoutMillis) {
    if (service != Service.FRAGMENT) {
      return stores.call(node, service, request, timeoutMillis);
    }
    calls.incrementAndGet();
    return turnAt.apply(node).thenCompose(_ -> stores.call(node, service, request, timeoutMillis));
  }
}
