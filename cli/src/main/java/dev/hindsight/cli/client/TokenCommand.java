package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.config.Json;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Map;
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
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    String body =
        Json.pretty(
            Map.of(
                "name", name, "read", rights.read, "write", rights.write, "admin", rights.admin));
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
  void list(@Mixin GatewayOptions gateway, @Mixin Outline outline) throws IOException {
    outline.print(gateway.ask(client -> client.request("/tokens")));
  }

  @Command(name = "revoke", description = "Revoke a token on every gateway.")
  void revoke(@Mixin GatewayOptions gateway, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    gateway.ask(client -> client.request("/tokens/" + GatewayClient.escape(name)).DELETE());
  }
}
