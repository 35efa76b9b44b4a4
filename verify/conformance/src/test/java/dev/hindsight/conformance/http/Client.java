package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.gateway.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Stream;

/** Calls one gateway, always with the same alternating header names and values. */
record Client(String url, List<String> headers) {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Reply(int status, String body, HttpResponse<String> response) {
    String header(String name) {
      return response.headers().firstValue(name).orElse(null);
    }

    JsonNode json() {
      try {
        return Json.read(body.getBytes(UTF_8), JsonNode.class);
      } catch (IOException malformed) {
        throw new UncheckedIOException(malformed);
      }
    }

    /** Such as "403 FORBIDDEN". */
    String problem() {
      return status + " " + json().path("code").asText();
    }

    Reply ok() {
      assertEquals(2, status / 100, body);
      return this;
    }
  }

  static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  Client with(String name, String value) {
    return new Client(url, Stream.concat(headers.stream(), Stream.of(name, value)).toList());
  }

  Client token(String token) {
    return with("Authorization", "Bearer " + token);
  }

  /** Has a token made, and gives its secret. */
  String issue(String order) {
    return send("POST", "/tokens", "application/json", order).ok().json().get("token").asText();
  }

  HttpRequest request(String method, String target, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + target))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    return (headers.isEmpty() ? request : request.headers(headers.toArray(String[]::new))).build();
  }

  Reply send(String method, String target, byte[] body) {
    HttpResponse<String> response =
        HTTP.sendAsync(request(method, target, body), HttpResponse.BodyHandlers.ofString()).join();
    return new Reply(response.statusCode(), response.body(), response);
  }

  Reply send(String method, String target) {
    return send(method, target, new byte[0]);
  }

  Reply send(String method, String target, String type, String body) {
    return with("Content-Type", type).send(method, target, body.getBytes(UTF_8));
  }

  Reply get(String target) {
    return send("GET", target);
  }

  Reply query(String text) {
    return send("POST", "/sparql", "application/sparql-query", text);
  }

  Reply update(String text) {
    return send("POST", "/update", "application/sparql-update", text);
  }

  /** The solutions as sorted lines of CSV. */
  List<String> rows(String query) {
    return with("Accept", "text/csv").query(query).ok().body().lines().skip(1).sorted().toList();
  }

  /** Every quad that the client can see. */
  List<String> quads() {
    return rows("SELECT ?s ?p ?o ?g { GRAPH ?g { ?s ?p ?o } }").stream()
        .map(row -> row.replace("urn:", ""))
        .toList();
  }

  /** Repeats a query until a serving copy answers it. */
  void awaitCopy(String query) {
    SmallCluster.await(
        () ->
            "copy"
                .equals(
                    get("/sparql?cache=off&query=" + encode(query)).header("Hindsight-Served")));
  }
}
