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
      StandbyClient.Status status = new StandbyClient(client).status();
      status.requireAvailable();
      Standby state = status.state();
      System.out.println(
          state == null
              ? "This cluster is no standby."
              : state.isRetired()
                  ? "This cluster was retired when its standby was promoted."
                  : (state.following()
                          ? "This standby holds "
                          : "This cluster was promoted when it held ")
                      + StandbyClient.holding(state)
                      + ".");
    }
    return 0;
  }
}
