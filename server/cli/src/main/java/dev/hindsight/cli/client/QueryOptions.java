package dev.hindsight.cli.client;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code query} and {@code explain} both take. */
final class QueryOptions {
  @Mixin GatewayOptions gateway = new GatewayOptions();
  @Mixin TextOptions text = new TextOptions();

  @Option(names = "--planner", paramLabel = "baseline", description = "Use no learned plan.")
  @Nullable String planner;

  @Option(names = "--cache", paramLabel = "off", description = "Use no cached results or data.")
  @Nullable String cache;

  @Option(
      names = "--copies",
      paramLabel = "off",
      description = "Use no serving copy: ask the stores.")
  @Nullable String copies;

  @Option(names = "--reasoning", description = "Answer over the triples that the schema entails.")
  boolean reasoning;

  @Option(
      names = "--same-as",
      paramLabel = "GRAPH",
      description = "Take the ids that this graph's owl:sameAs triples link for one. Repeatable.")
  List<String> sameAs = List.of();

  HttpRequest.Builder request(GatewayClient client, String path, boolean analyze)
      throws IOException {
    return client
        .request(
            path,
            "planner",
            planner,
            "cache",
            cache,
            "copies",
            copies,
            "reasoning",
            reasoning ? true : null,
            "sameAs",
            sameAs,
            "timeout",
            text.timeout,
            "analyze",
            analyze ? true : null)
        .header("Content-Type", "application/sparql-query")
        .POST(text.body());
  }
}
