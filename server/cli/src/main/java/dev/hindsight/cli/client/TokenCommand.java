package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.gateway.access.TokenOrder;
import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight token}. */
@Command(name = "token", description = "Make, list and revoke access tokens.")
public final class TokenCommand {
  static final class Rights {
    @Option(names = "--read", split = ",", paramLabel = "STORE", description = "Stores, or '*'.")
    List<String> read = List.of();

    @Option(names = "--write", split = ",", paramLabel = "STORE", description = "Stores, or '*'.")
    List<String> write = List.of();

    @Option(names = "--admin", split = ",", paramLabel = "STORE", description = "Stores, or '*'.")
    List<String> admin = List.of();
  }

  @Command(name = "create", description = "Make a token and print it. It is shown only this once.")
  void create(
      @Mixin GatewayOptions gateway,
      @Mixin Rights rights,
      @Option(
              names = "--expires",
              paramLabel = "WHEN",
              description = "Such as 12h, 30d or 2030-01-31T00:00:00Z. Default: with its maker.")
          @Nullable String expires,
      @Option(
              names = "--max-timeout",
              paramLabel = "SPAN",
              description = "Cuts longer timeouts to this, such as 30s.")
          @Nullable String maxTimeout,
      @Option(
              names = "--max-cores",
              paramLabel = "N",
              description = "The cores that it may use on a gateway, such as 2 or 0.5.")
          @Nullable Double maxCores,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    String body =
        ConfigJson.pretty(
            new TokenOrder(
                name, rights.read, rights.write, rights.admin, expires, maxTimeout, maxCores));
    JsonNode made =
        gateway.ask(
            client ->
                client
                    .request("/tokens")
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(body)));
    System.out.println(made.path("token").asText());
  }

  @Command(name = "list", description = "List the tokens' names and rights.")
  void list(@Mixin GatewayOptions gateway, @Mixin JsonPrinter outline) throws IOException {
    outline.print(gateway.ask(client -> client.request("/tokens")));
  }

  @Command(name = "revoke", description = "Revoke a token, and those that it created.")
  void revoke(
      @Mixin GatewayOptions gateway,
      @Option(names = "--keep-made", description = "Spare the tokens that it made.") boolean keep,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    gateway.ask(
        client ->
            client.request("/tokens/" + GatewayClient.escape(name), "keep-made", keep).DELETE());
  }
}
