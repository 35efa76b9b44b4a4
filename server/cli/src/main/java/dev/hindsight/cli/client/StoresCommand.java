package dev.hindsight.cli.client;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hindsight stores}. */
@Command(name = "stores", description = "Show the stores, their replicas and how far these lag.")
public final class StoresCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();
  @Mixin JsonPrinter outline = new JsonPrinter();

  @Override
  public Integer call() throws IOException {
    outline.print(gateway.ask(client -> client.request("/stores")));
    return 0;
  }
}
