package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** A gateway, as a plain HTTP client sees it. */
public record Endpoint(URI base) {
  public static final String TSV = "text/tab-separated-values";

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A response with its whole body. */
  public record Reply(HttpResponse<byte[]> response) {
    public int status() {
      return response.statusCode();
    }

    public String text() {
      return new String(response.body(), UTF_8);
    }

    public ByteArrayInputStream stream() {
      return new ByteArrayInputStream(response.body());
    }

    public String header(String name) {
      return response.headers().firstValue(name).orElse("");
    }

    public String mediaType() {
      return header("Content-Type").split(";")[0];
    }

    public Reply succeeded() {
      assertEquals(2, status() / 100, this::text);
      return this;
    }
  }

  public static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  /** Sends a request. Headers are names and values in turn. */
  public Reply send(String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(base.resolve(path))
            .timeout(Duration.ofMinutes(5))
            .method(
                method,
                body.length == 0 ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      return new Reply(CLIENT.send(request.build(), BodyHandlers.ofByteArray()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
  }

  public Reply query(String text, String parameters, String accept) {
    return send(
        "POST",
        "/sparql?" + parameters,
        text.getBytes(UTF_8),
        "Content-Type",
        "application/sparql-query",
        "Accept",
        accept);
  }

  public Reply update(String text, String parameters) {
    return send(
        "POST",
        "/update?" + parameters,
        text.getBytes(UTF_8),
        "Content-Type",
        "application/sparql-update");
  }

  public void load(String parameters, byte[] file) {
    send("POST", "/load?" + parameters, file, "Content-Type", "application/octet-stream")
        .succeeded();
  }
}
