package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class PausedStoreTest {
  private static final String INSERT = "INSERT DATA { <urn:%s:s> <urn:p> %d }";

  /** The store stays paused throughout, so a query that waited for it could only fail. */
  @Test
  void aStoreThatPausesAmidWritesStallsNoQueryThatDoesNotAskIt() throws IOException {
    try (TestCluster cluster =
            TestCluster.up(
                "--stores=a,b", "--replicas=1", "--ledgers=1", "--gateways=1", "--planners=1");
        ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      Endpoint gateway = new Endpoint(cluster.gateway());
      gateway.update(INSERT.formatted("a", 0), "store=a").succeeded();
      gateway.update(INSERT.formatted("b", 0), "store=b").succeeded();
      Supplier<Endpoint.Reply> ofBoth =
          () ->
              gateway
                  .query("SELECT ?s { ?s <urn:p> 0 } ORDER BY ?s", "cache=off", Endpoint.TSV)
                  .succeeded();
      assertTrue(
          Polling.await(
              Duration.ofMinutes(1), () -> ofBoth.get().header("Hindsight-Served").equals("copy")));

      AtomicInteger written = new AtomicInteger();
      for (int writer = 0; writer < 8; writer++) {
        writers.execute(
            () -> {
              while (!writers.isShutdown()) {
                gateway.update(INSERT.formatted("b", written.incrementAndGet()), "store=b");
              }
            });
      }
      assertTrue(Polling.await(Duration.ofMinutes(1), () -> written.get() > 100));
      cluster.signal("b-", "-STOP");
      try {
        for (int number = 1; number <= 50; number++) {
          Endpoint.Reply reply = ofBoth.get();
          assertEquals("?s\n<urn:a:s>\n<urn:b:s>\n", reply.text());
          assertEquals("copy", reply.header("Hindsight-Served"));
          gateway.update(INSERT.formatted("a", number), "store=a").succeeded();
          String ofA = "SELECT ?s FROM <urn:store:a> { ?s <urn:p> %d }".formatted(number);
          assertEquals(
              "?s\n<urn:a:s>\n", gateway.query(ofA, "copies=off", Endpoint.TSV).succeeded().text());
        }
        // Nothing settles now, and queries still go on.
        cluster.signal("a-", "-STOP");
        assertEquals(503, gateway.update(INSERT.formatted("a", -1), "store=a").status());
        assertEquals("copy", ofBoth.get().header("Hindsight-Served"));
      } finally {
        cluster.signal("", "-CONT");
      }
    }
  }
}
