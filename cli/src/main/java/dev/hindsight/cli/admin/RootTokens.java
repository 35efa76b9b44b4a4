package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Change;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The operator's copy of the root token may be one that the gateways no longer have. */
final class RootTokens {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private RootTokens() {}

  /** Gives a new gateway a root token of its own, unless a running one takes the operator's. */
  static void withholdIfEnded(Changer changer, List<URI> gateways, String node) throws IOException {
    Secrets operator = new Secrets(changer.cluster().folder());
    if (!isTaken(operator, gateways)) {
      Path issued = operator.issuedTo(node).adminToken();
      String token = GatewaySettings.newToken();
      TextFiles.writePrivate(issued, token + "\n");
      for (String secret : List.of(operator.rootToken(), token)) {
        note(changer, Tokens.issuingRoot(secret));
      }
      System.out.printf(
          "No running gateway has taken %s, so %s holds a new root token. If you have the current one, put it in both.%n",
          operator.adminToken(), issued);
    }
  }

  /** With every store down a setting is in force, though not acknowledged. */
  private static void note(Changer changer, Change.Setting setting) {
    try {
      Fiber.await(changer.operator().ledger().amend(setting));
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.WRITE_OUTCOME_UNKNOWN) {
        throw failure;
      }
    }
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
