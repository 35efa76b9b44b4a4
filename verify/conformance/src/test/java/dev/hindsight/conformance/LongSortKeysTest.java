package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.node.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A sort moves to disk when its keys do not fit, wherever its rows come from. */
class LongSortKeysTest {
  @Test
  void aCopyAnswersASortOnLongComputedKeys() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--gateways=1",
            "--ledgers=1",
            "--planners=1",
            "--replicas=1",
            "--copy-memory=1g",
            "--java-options=gateway=-Xmx512m")) {
      Endpoint endpoint = new Endpoint(cluster.gateway());
      Random random = new Random(1);
      byte[] noise = new byte[500_000];
      String triples =
          SmallHeaps.joined(
              200,
              i -> {
                random.nextBytes(noise);
                return "<urn:s%d> <urn:p> \"%s\" .".formatted(i, HexFormat.of().formatHex(noise));
              });
      endpoint.load("format=nt", triples.getBytes(UTF_8));
      if (!Polling.await(
          Duration.ofMinutes(3),
          () ->
              "copy"
                  .equals(
                      endpoint
                          .query("SELECT ?s { ?s <urn:p> ?o } LIMIT 1", "cache=off", Endpoint.TSV)
                          .header("Hindsight-Served")))) {
        throw new IllegalStateException("no copy was built");
      }
      endpoint
          .query("SELECT ?s { ?s <urn:p> ?o } ORDER BY UCASE(?o)", "", Endpoint.TSV)
          .succeeded();
    }
  }
}
