package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shape is heavy for the time that it takes, on whichever node. */
@Timeout(180)
class HeavyShapesTest {
  /** Few rows, and minutes of matching. */
  private static final String SLOW =
      "/sparql?copies=off&cache=off&timeout=2&query="
          + Client.encode("SELECT ?s { ?s <urn:p> ?o FILTER(REGEX(?o, '[a-z ]*aspirin', 'i')) }");

  @Test
  void aShapeThatIsSlowOnReplicasBecomesHeavy(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      String triples =
          IntStream.range(0, 1000)
              .mapToObj(i -> "<urn:s%d> <urn:p> \"%s%d\" .\n".formatted(i, "dose ".repeat(800), i))
              .collect(Collectors.joining());
      gateway.send("POST", "/load", "application/n-triples", triples).ok();
      boolean heavy = false;
      for (int run = 0; run < 4; run++) {
        CompletableFuture<Client.Reply> reply =
            CompletableFuture.supplyAsync(() -> gateway.get(SLOW));
        while (!reply.isDone()) {
          heavy |= gateway.get("/metrics").body().contains("running{lane=\"heavy\"} 1.0");
          Thread.sleep(50);
        }
      }
      assertTrue(heavy, "it always ran as a light query");
    }
  }
}
