package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for a standby's primary. It counts as lost only if none of its addresses takes a
 * connection, or another cluster answers there. Whatever else is there may take writes again at any
 * moment: a gateway that is paused or fails, or one behind a balancer that finds none ready.
 *
 * @param era one of the primary's
 */
record PrimarySearch(long era) {
  /** Enough for a gateway's restart, or a cold start of the ledger. */
  private static final Duration PATIENCE = Duration.ofSeconds(12);

  private static final Duration PAUSE = Duration.ofMillis(500);

  /** What is at an address. */
  sealed interface Finding {}

  /** The primary answers. */
  record Found(GatewayClient client) implements Finding {}

  /** Something is there that may be the primary. */
  record Doubt(String url, Exception failure) implements Finding {}

  /** The primary is not there. */
  record Absent(String reason) implements Finding {}

  /**
   * Gives the finding that counts most.
   *
   * @param usual the address to wait for
   * @param others those to try once, if the primary has not answered at the usual one
   */
  Finding among(GatewayClient usual, List<GatewayClient> others) {
    Finding best = at(usual, PATIENCE);
    if (best instanceof Found) {
      return best;
    }
    List<CompletableFuture<Finding>> asked = new ArrayList<>();
    for (GatewayClient other : others) {
      asked.add(
          CompletableFuture.supplyAsync(
              () -> at(other, Duration.ZERO), Thread::startVirtualThread));
    }
    for (CompletableFuture<Finding> each : asked) {
      Finding finding = Fiber.await(each);
      if (finding instanceof Found) {
        return finding;
      }
      best = best instanceof Absent && finding instanceof Doubt ? finding : best;
    }
    return best;
  }

  private Finding at(GatewayClient client, Duration patience) {
    try {
      return Backup.eras(listing(client, patience)).containsKey(era)
          ? new Found(client)
          : new Absent("another cluster has its address");
    } catch (IOException | HindsightException failure) {
      return failure instanceof IOException
              && Transfers.mayPass(failure)
              && !client.takesConnections()
          ? new Absent(Usage.describe(failure))
          : new Doubt(client.url(), failure);
    }
  }

  private static JsonNode listing(GatewayClient client, Duration patience) throws IOException {
    long endNanos = Time.nanos() + ScaledTime.realNanos(patience);
    while (true) {
      try {
        return client.json(client.request("/stores"));
      } catch (IOException | HindsightException failure) {
        if (!Transfers.mayPass(failure) || Time.nanos() - endNanos >= 0) {
          throw failure;
        }
        Fiber.sleepNanos(ScaledTime.realNanos(PAUSE));
      }
    }
  }
}
