package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.ScaledTime;
import dev.hindsight.wire.Fiber;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An answer keeps its snapshot for as long as it runs. */
final class LongSnapshotTest {
  private static final int ROWS = 200_000;

  /** Replicas end a version that nobody asks for after a minute, and look every five seconds. */
  private static final Duration PAST_THE_MINUTE = Duration.ofSeconds(70);

  private static void load(Client client, String options, int rows, IntFunction<String> line) {
    String triples = IntStream.range(0, rows).mapToObj(line).collect(Collectors.joining("\n"));
    client.send("POST", "/load?" + options, "application/n-triples", triples).ok();
  }

  @Test
  void aJoinThatWaitsForItsReaderOutlastsAReplacementAndItsMinute(@TempDir Path folder)
      throws Exception {
    try (var _ = ScaledTime.hurry(10);
        SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      String padding = "x".repeat(100);
      load(client, "store=a", ROWS, i -> "<urn:s%d> <urn:p> <urn:o%d> .".formatted(i, i));
      load(client, "store=b", ROWS, i -> "<urn:o%d> <urn:q> \"%d%s\" .".formatted(i, i, padding));
      String join = Client.encode("SELECT * { ?s <urn:p> ?o OPTIONAL { ?o <urn:q> ?v } }");
      URI target = URI.create(client.url() + "/sparql?format=tsv&copies=off&query=" + join);

      try (BufferedReader answer =
          new BufferedReader(
              new InputStreamReader(target.toURL().openStream(), StandardCharsets.UTF_8))) {
        answer.readLine();
        load(client, "store=b&replace=true", 10, "<urn:o%d> <urn:q> <urn:new> ."::formatted);
        Fiber.sleepNanos(ScaledTime.realNanos(PAST_THE_MINUTE));

        assertEquals(ROWS, answer.lines().filter(row -> row.contains(padding)).count());
      }
    }
  }
}
