package dev.hindsight.cli.client;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hindsight copies}. */
@Command(
    name = "copies",
    description = "Show what the gateways' serving copies hold, why, and what they serve.")
public final class CopiesCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();
  @Mixin JsonPrinter outline = new JsonPrinter();

  @Parameters(
      paramLabel = "GROUP",
      arity = "0..1",
      description = "Lists one group's holders and predicates.")
  @Nullable Integer group;

  @Override
  public Integer call() throws IOException {
    outline.print(
        gateway.ask(client -> client.request("/copies" + (group == null ? "" : "/" + group))));
    return 0;
  }
}
