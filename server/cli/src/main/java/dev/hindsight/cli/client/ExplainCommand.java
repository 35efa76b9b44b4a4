package dev.hindsight.cli.client;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hindsight explain}. */
@Command(
    name = "explain",
    description = "Show a query's or an update's plan, its stores, and why they were chosen.")
public final class ExplainCommand implements Callable<Integer> {
  @Mixin QueryOptions query = new QueryOptions();
  @Mixin JsonPrinter outline = new JsonPrinter();

  @Option(names = "--analyze", description = "Run the query too, and show actual rows and time.")
  boolean analyze;

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client = query.gateway.connect()) {
      outline.print(client.json(query.request(client, "/explain", analyze)));
    }
    return 0;
  }
}
