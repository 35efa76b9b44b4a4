package dev.hindsight.cli.admin;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.ledger.RootHashes;
import dev.hindsight.node.NodeControl;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The operator's copy of the root token may be one that the gateways no longer have. */
final class RootTokens {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** For how long a gateway that is silent may be just starting. */
  private static final Duration STARTING = Duration.ofSeconds(30);

  private RootTokens() {}

  /** Gives a new gateway a root token of its own, unless a running one takes the operator's. */
  static void withholdIfEnded(Reconfiguration reconfiguration, List<URI> gateways, String node)
      throws IOException {
    Secrets operator = new Secrets(reconfiguration.cluster().folder());
    if (!isTaken(operator, gateways)) {
      Path issued = operator.issuedTo(node).adminToken();
      String token = GatewaySettings.newToken();
      TextFiles.writePrivate(issued, token + "\n");
      for (String secret : List.of(operator.rootToken(), token)) {
        Fiber.await(
            reconfiguration
                .operator()
                .ledger()
                .amend(RootHashes.issuing(GatewaySettings.hashToken(secret))));
      }
      System.out.printf(
          "No running gateway has taken %s, so %s holds a new root token. If you have the current one, put it in both.%n",
          operator.adminToken(), issued);
    }
  }

  /**
   * Of the root tokens in the cluster's folder and on its running gateways. The ledger lacks those
   * that no gateway has had while it worked.
   *
   * @param lost the nodes that are not waited for
   */
  static Set<String> hashes(Reconfiguration reconfiguration, List<String> lost) throws IOException {
    Secrets operator = new Secrets(reconfiguration.cluster().folder());
    Set<String> hashes = new TreeSet<>();
    hashes.add(GatewaySettings.hashToken(operator.rootToken()));
    List<String> gateways = reconfiguration.cluster().config().namesWith(Role.GATEWAY);
    List<String> awaited = gateways.stream().filter(name -> !lost.contains(name)).toList();
    Polling.await(
        STARTING,
        () ->
            reconfiguration.operator().reports(awaited).values().stream()
                .allMatch(report -> report.state().answers()));
    Map<String, CompletableFuture<byte[]>> asked = new TreeMap<>();
    for (String gateway : gateways) {
      Path issued = operator.issuedTo(gateway).adminToken();
      if (Files.exists(issued)) {
        hashes.add(GatewaySettings.hashToken(TextFiles.read(issued).strip()));
      }
      asked.put(
          gateway,
          reconfiguration
              .operator()
              .network()
              .call(
                  gateway,
                  Service.NODE,
                  NodeControl.Request.ROOT_HASH.encode(),
                  PATIENCE.toMillis()));
    }
    asked.forEach(
        (gateway, reply) -> {
          try {
            hashes.add(new Decoder(Fiber.await(reply)).string());
          } catch (HindsightException _) {
            System.err.println(
                gateway
                    + " does not answer. If it has a new root token that only it knows, that is not ended.");
          }
        });
    return hashes;
  }

  /** Asks until one gateway has judged it. */
  private static boolean isTaken(Secrets operator, List<URI> gateways) throws IOException {
    String token = operator.rootToken();
    for (URI gateway : gateways) {
      try (GatewayClient client =
          new GatewayClient(gateway.toString(), token, operator.authority())) {
        client.json(client.request("/queries").timeout(PATIENCE));
        return true;
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.UNAUTHENTICATED) {
          return false;
        }
      } catch (IOException _) {
        // It is down, and the next may answer.
      }
    }
    return false;
  }
}
