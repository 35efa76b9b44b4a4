package dev.hindsight.cli.client;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hindsight queries}. */
@Command(name = "queries", description = "List and cancel the queries running on one gateway.")
public final class QueriesCommand {
  @Command(name = "list", description = "List the running queries.")
  void list(@Mixin GatewayOptions gateway, @Mixin JsonPrinter outline) throws IOException {
    outline.print(gateway.ask(client -> client.request("/queries")));
  }

  @Command(name = "cancel", description = "Stop a query everywhere. Its client gets an error.")
  void cancel(@Mixin GatewayOptions gateway, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    gateway.ask(client -> client.request("/queries/" + GatewayClient.escape(id)).DELETE());
  }
}
