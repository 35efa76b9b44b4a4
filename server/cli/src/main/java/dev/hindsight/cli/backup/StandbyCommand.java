package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.GatewayOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hindsight standby}. */
@Command(
    name = "standby",
    description = "Say whether a cluster is a standby, and how much of its primary it holds.")
public final class StandbyCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client = gateway.connect()) {
      Standby state = new StandbyClient(client).state();
      System.out.println(
          state == null
              ? "This cluster is no standby."
              : (state.following()
                      ? "This standby holds "
                      : "This cluster was promoted when it held ")
                  + StandbyClient.holding(state)
                  + ".");
    }
    return 0;
  }
}
