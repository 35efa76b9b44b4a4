package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight api}. */
@Command(name = "api", description = "Store queries under names, and see which have slowed.")
public final class ApiCommand {
  @Command(name = "put", description = "Store a query under a name, or replace it.")
  void put(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(
              paramLabel = "FILE",
              description = "The query, with its parameters in leading #+ lines.")
          Path file)
      throws IOException {
    String text = TextFiles.read(file);
    gateway.ask(client -> StoredQuery.putting(client, name, text, null));
  }

  @Command(name = "list", description = "List the named queries and their parameters.")
  void list(@Mixin GatewayOptions gateway, @Mixin JsonPrinter outline) throws IOException {
    ArrayNode queries = ConfigJson.MAPPER.createArrayNode();
    StoredQuery.operations(gateway.ask(client -> client.request("/api")))
        .forEach(
            operation ->
                queries
                    .addObject()
                    .put("name", operation.path("operationId").asText())
                    .put("parameters", parameters(operation))
                    .put("owner", operation.path("x-owner").asText())
                    .put("summary", operation.path("summary").asText().strip()));
    outline.print(queries);
  }

  /** As in a usage line: a list has dots, and one with a default has brackets. */
  private static String parameters(JsonNode operation) {
    return operation
        .path("parameters")
        .valueStream()
        .filter(each -> each.has("name"))
        .map(
            each ->
                (each.path("required").asBoolean() ? "%s%s" : "[%s%s]")
                    .formatted(
                        each.path("name").asText(), each.path("schema").has("items") ? "..." : ""))
        .collect(Collectors.joining(" "));
  }

  @Command(name = "remove", description = "Remove a named query.")
  void remove(@Mixin GatewayOptions gateway, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    gateway.ask(client -> client.request(StoredQuery.path(name)).DELETE());
  }

  @Command(
      name = "stats",
      description = "Show what each name's calls cost, which have slowed, and since what.")
  void stats(
      @Mixin GatewayOptions gateway,
      @Mixin JsonPrinter outline,
      @Option(names = "--slowed", description = "Only the queries that have slowed.")
          boolean onlySlowed,
      @Parameters(
              paramLabel = "NAME",
              arity = "0..1",
              description = "Show this one's history, period by period.")
          @Nullable String name)
      throws IOException {
    JsonNode report =
        gateway.ask(
            client ->
                client.request(
                    name == null ? "/history" : "/history/" + GatewayClient.escape(name)));
    ArrayNode queries = report.withArrayProperty("queries");
    queries.removeIf(query -> onlySlowed && !query.has("slowed"));
    if (outline.format == JsonPrinter.Format.JSON) {
      outline.print(report);
      return;
    }
    if (!queries.isEmpty()) {
      System.out.println(name == null ? lastDay(queries) : periods(queries.get(0)));
    }
    List<String> slowed =
        queries
            .valueStream()
            .filter(query -> query.has("slowed"))
            .map(ApiCommand::slowdown)
            .toList();
    slowed.forEach(line -> System.out.println(TextTable.printable(line)));
    if (slowed.isEmpty()) {
      System.out.println(
          queries.isEmpty() && !onlySlowed ? "There have been no calls." : "None has slowed.");
    }
    report
        .path("silent")
        .forEach(
            each ->
                System.err.println(
                    "The calls at " + each.asText() + " are left out, since it does not answer."));
  }

  private static TextTable lastDay(JsonNode queries) {
    TextTable table = tableOf("NAME (LAST 24 HOURS)", "");
    queries.forEach(
        query ->
            add(
                table,
                query.path("name").asText(),
                query.path("day"),
                query.has("slowed") ? "slowed" : ""));
    return table;
  }

  private static TextTable periods(JsonNode query) {
    TextTable table = tableOf("FROM", "BEGAN WITH");
    query
        .path("periods")
        .forEach(period -> add(table, period.path("start").asText(), period, causes(period)));
    return table;
  }

  private static TextTable tableOf(String first, String last) {
    return new TextTable(
        first, "CALLS", "FAILED", "CACHED", "MEDIAN MS", "P99 MS", "CPU MS", "ROWS", last);
  }

  private static void add(TextTable table, String first, JsonNode figures, String last) {
    Stream<String> cells =
        Stream.of(
                "calls",
                "failures",
                "cached",
                "medianMillis",
                "p99Millis",
                "meanCpuMillis",
                "meanRows")
            .map(key -> figures.path(key).asText(""));
    table.add(Stream.of(Stream.of(first), cells, Stream.of(last)).flatMap(each -> each).toArray());
  }

  private static String causes(JsonNode period) {
    return String.join(" and ", period.path("causes").findValuesAsText("description"));
  }

  private static String slowdown(JsonNode query) {
    JsonNode slowed = query.path("slowed");
    UnaryOperator<String> change =
        key ->
            slowed.path("before").path(key).asText()
                + " to "
                + slowed.path("after").path(key).asText();
    return "%s has slowed since %s, %s: median %s ms%s, rows %s."
        .formatted(
            query.path("name").asText(),
            slowed.path("since").asText(),
            slowed.path("causes").isEmpty() ? "with no load or new plan" : "with " + causes(slowed),
            change.apply("medianMillis"),
            slowed.path("after").hasNonNull("meanCpuMillis")
                ? ", CPU " + change.apply("meanCpuMillis") + " ms"
                : "",
            change.apply("meanRows"));
  }
}
