package dev.hindsight.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hindsight export}. */
@Command(name = "export", description = "Print every graph as N-Quads, all from one snapshot.")
public final class ExportCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client = gateway.connect();
        InputStream body = new Export(client, null, null)) {
      QueryCommand.copy(body);
    }
    return 0;
  }
}
