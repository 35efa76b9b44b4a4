package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hindsight rollback}. */
@Command(
    name = "rollback",
    description = {
      "Give a store the content that it had at a kept version, as one new write.",
      "The versions just before its last five bulk writes are kept for a week."
    })
public final class RollbackCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Option(names = "--store", required = true, paramLabel = "S", description = "The store.")
  String store = "";

  @Option(
      names = "--to",
      required = true,
      paramLabel = "VERSION",
      description = "Usually one less than the version of a bad load.")
  long version;

  @Override
  public Integer call() throws IOException {
    JsonNode answer;
    try (Progress progress = new Progress()) {
      progress.repeat(() -> "Loading version %d of %s".formatted(version, store));
      answer =
          gateway.ask(
              client ->
                  client
                      .request("/rollback", "store", store, "to", version)
                      .POST(HttpRequest.BodyPublishers.noBody()));
    }
    System.out.printf(
        "%s: rolled back to version %d, at version %d.%n",
        store, version, answer.required("version").asLong());
    return 0;
  }
}
