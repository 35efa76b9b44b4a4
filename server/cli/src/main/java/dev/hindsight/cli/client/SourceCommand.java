package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.gateway.sources.SourceOrder;
import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight source}. */
@Command(name = "source", description = "Have stores follow other servers' endpoints or dumps.")
public final class SourceCommand {
  static final class Order {
    @Option(names = "--endpoint", paramLabel = "URL", description = "A SPARQL endpoint.")
    @Nullable String endpoint;

    @Option(
        names = "--graph",
        paramLabel = "IRI",
        description = "The endpoint's graph. Default: its default graph.")
    @Nullable String graph;

    @Option(names = "--dump", paramLabel = "URL", description = "An RDF file, plain or compressed.")
    @Nullable String dump;

    @Option(
        names = "--credential-file",
        paramLabel = "F",
        description = "A file on every gateway, with USER:PASSWORD or Bearer TOKEN.")
    @Nullable Path credentialFile;

    @Option(
        names = "--every",
        paramLabel = "SPAN",
        description = "Such as 15m or 1d. Default: refresh only on request.")
    @Nullable String every;

    @Option(
        names = "--max-age",
        paramLabel = "SPAN",
        description = "Queries that need the store fail while its data is older.")
    @Nullable String maxAge;
  }

  @Command(
      name = "set",
      description =
          "Have a store follow a source. Each refresh replaces all that the store holds, and it takes no other writes.")
  void set(
      @Mixin GatewayOptions gateway,
      @Mixin Order given,
      @Parameters(paramLabel = "STORE") String store)
      throws IOException {
    SourceOrder order =
        new SourceOrder(
            given.endpoint,
            given.graph,
            given.dump,
            given.credentialFile == null ? null : given.credentialFile.toAbsolutePath().toString(),
            given.every,
            given.maxAge);
    gateway.ask(client -> setting(client, store, ConfigJson.pretty(order)));
    System.out.printf(
        "%s follows %s. %s%n",
        store,
        order.address(),
        order.every() == null
            ? "It is refreshed by 'hindsight source refresh " + store + "'."
            : "It is refreshed every " + order.every() + ".");
  }

  /** The request that gives a store the source of this JSON. */
  public static HttpRequest.Builder setting(GatewayClient client, String store, String order) {
    return client
        .request(pathOf(store))
        .header("Content-Type", "application/json")
        .PUT(HttpRequest.BodyPublishers.ofString(order));
  }

  public static String pathOf(String store) {
    return "/sources/" + GatewayClient.escape(store);
  }

  @Command(name = "refresh", description = "Refresh a store now, and wait for the outcome.")
  void refresh(@Mixin GatewayOptions gateway, @Parameters(paramLabel = "STORE") String store)
      throws IOException {
    JsonNode done;
    try (Progress progress = new Progress()) {
      progress.repeat(() -> "Refreshing " + store);
      done =
          gateway.ask(
              client ->
                  client
                      .request(pathOf(store) + "/refresh")
                      .POST(HttpRequest.BodyPublishers.noBody()));
    }
    long deleted = done.path("deleted").asLong();
    long added = done.path("added").asLong();
    System.out.printf(
        "%s: %,d triples, %s at version %d.%n",
        store,
        done.path("triples").asLong(),
        deleted + added == 0 ? "unchanged" : "%,d deleted and %,d added,".formatted(deleted, added),
        done.path("version").asLong());
    if (done.has("note")) {
      System.err.println(TextTable.printable("Note: " + done.path("note").asText()));
    }
  }

  @Command(name = "list", description = "List the sources, with their data's age and any failure.")
  void list(@Mixin GatewayOptions gateway, @Mixin JsonPrinter outline) throws IOException {
    outline.print(gateway.ask(client -> client.request("/sources")));
  }

  @Command(
      name = "remove",
      description = "Stop following. The store keeps its data, and takes writes again.")
  void remove(@Mixin GatewayOptions gateway, @Parameters(paramLabel = "STORE") String store)
      throws IOException {
    gateway.ask(client -> client.request(pathOf(store)).DELETE());
  }
}
