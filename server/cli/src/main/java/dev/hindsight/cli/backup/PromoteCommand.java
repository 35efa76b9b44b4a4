package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hindsight promote}. */
@Command(
    name = "promote",
    description =
        "Make a standby a primary, for good: it takes writes, and follows its backup no more.")
public final class PromoteCommand implements Callable<Integer> {
  private static final int TRIES_FOR_KEYS = 50;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "DIR",
      description = "The backup that it follows. What is left of that is applied first.")
  @Nullable Path path;

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client = gateway.connect().givingUpAfter(StandbyClient.FIRST_SILENCE)) {
      Standby state =
          Transfers.withRetries("Trying again", () -> promote(new StandbyClient(client)));
      if (state.keysThrough() != state.version()) {
        System.err.println(
            "The follower stopped before the idempotency keys of its last step, so a repeat of those writes would apply again.");
      }
      System.out.println(
          "The cluster takes writes. It was promoted when it held "
              + StandbyClient.holding(state)
              + ".");
    }
    return 0;
  }

  private Standby promote(StandbyClient standby) throws IOException {
    Follower follower =
        path == null ? null : new Follower(standby.client(), new BackupFolder(path));
    for (int tries = 0; ; tries++) {
      Standby state = standby.state();
      if (state == null) {
        throw Usage.error("this cluster is no standby");
      }
      if (!state.following()) {
        return state;
      }
      try {
        if (follower != null) {
          follower.catchUp();
          follower = null;
        } else if (state.keysThrough() != state.version() && tries < TRIES_FOR_KEYS) {
          // A follower that is alive sends them next.
          Fiber.sleepNanos(PAUSE_NANOS);
        } else {
          standby.move(
              state,
              new Standby(
                  false, state.era(), state.version(), state.keysThrough(), state.millis()));
        }
      } catch (Damaged damage) {
        // A lost site leaves a copy with a cut end. Other damage may hide much more.
        if (follower == null || !follower.isInLastFile(damage)) {
          throw Usage.error(
              damage.getMessage() + "; leave out the folder to promote the standby as it is");
        }
        System.err.println("The rest of the backup is left out: " + damage.getMessage());
        follower = null;
      } catch (HindsightException failure) {
        if (state.equals(standby.state())) {
          throw failure;
        }
      }
    }
  }
}
