package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.LeakCheck;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The {@link LeakCheck} of a cluster of processes. Only its gateways tell what they hold. */
final class IdleGateways {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** For the connections that the test's clients keep open. */
  private static final long IDLE_BYTES = 2 << 20;

  private IdleGateways() {}

  /** Waits until their lanes are empty, so that no request keeps a version either. */
  static void await(Path folder) {
    if (!LocalCluster.existsIn(folder)) {
      return;
    }
    try {
      ClusterConfig config = LocalCluster.open(folder).config();
      Secrets secrets = config.tls() ? new Secrets(folder) : null;
      List<NodeConfig> nodes = config.nodesWith(Role.GATEWAY);
      for (int at = 0; at < nodes.size(); at++) {
        URI gateway = config.gateways().get(at);
        LeakCheck.awaitAtMost(
            0,
            "places in lanes",
            () -> sum(gateway, secrets, "requests_running{", "requests_waiting{"));
        // Beside a replica, its memory includes the last minute's versions.
        if (!nodes.get(at).has(Role.REPLICA)) {
          LeakCheck.awaitAtMost(IDLE_BYTES, () -> sum(gateway, secrets, "memory_held_bytes "));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** None if the test has stopped the gateway, paused it, or ended its token. */
  private static long sum(URI gateway, Secrets secrets, String... metrics) {
    try (GatewayClient client =
            secrets == null
                ? new GatewayClient(gateway.toString(), null, null)
                : new GatewayClient(gateway.toString(), secrets.rootToken(), secrets.authority());
        InputStream text = client.send(client.request("/metrics").timeout(PATIENCE)).body()) {
      return new String(text.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> Stream.of(metrics).anyMatch(name -> line.startsWith("hindsight_" + name)))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    } catch (IOException | HindsightException _) {
      return 0;
    }
  }
}
