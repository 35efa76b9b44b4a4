package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A named query, as a gateway lists it and takes it. */
public record StoredQuery(String name, String text, String owner) {
  /** In the order of their names. */
  public static List<StoredQuery> allOf(GatewayClient client) throws IOException {
    return operations(client.json(client.request("/api")))
        .map(
            each ->
                new StoredQuery(
                    each.path("operationId").asText(),
                    each.path("x-query").asText(),
                    each.path("x-owner").asText()))
        .toList();
  }

  static Stream<JsonNode> operations(JsonNode openApi) {
    return openApi.path("paths").valueStream().map(path -> path.path("get"));
  }

  static String path(String name) {
    return "/api/" + GatewayClient.escape(name);
  }

  static HttpRequest.Builder putting(
      GatewayClient client, String name, String text, @Nullable String owner) {
    return client
        .request(path(name), "owner", owner)
        .header("Content-Type", "application/sparql-query")
        .PUT(HttpRequest.BodyPublishers.ofString(text));
  }

  /** It keeps its owner, which takes {@code admin} on {@code *}. */
  public void putInto(GatewayClient client) throws IOException {
    client.json(putting(client, name, text, owner));
  }

  public void removeFrom(GatewayClient client) throws IOException {
    client.json(client.request(path(name)).DELETE());
  }
}
