package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import dev.hindsight.catalog.Standby;
import dev.hindsight.gateway.write.Rewinds;
import dev.hindsight.gateway.write.StandbyGate;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.function.UnaryOperator;

/** What tests put between a command and a gateway. */
final class Proxies {
  private static final List<String> PASSED =
      List.of(
          "Accept",
          "Content-Type",
          "Content-Encoding",
          Rewinds.RESTORES.toString(),
          StandbyGate.FROM.toString());
  private static final String NEW_REQUESTS =
      "/claim/.*|/keys/expired.*|/keys\\?store=[^&]*&store=.*";
  private static final String SETTINGS_REQUESTS =
      "/settings|/claim/(query|source|refresh|copy|version)";
  private static final String NEW_FIELDS =
      "\"level\":\\d+,|\"(graphBases|schema)\":\\[[^]]*],|\"noCopy\":\\w+,";

  private Proxies() {}

  /**
   * Stands in for release 0.4.0, which lacks some requests and some fields of {@code /stores}, and
   * takes a retired cluster for a plain standby.
   */
  static MockServer ofEarlierRelease(Client gateway) throws IOException {
    String plain = Standby.text(new Standby(true, 1, 1, 1, 0));
    return MockServer.start(
        exchange -> {
          if (exchange.getRequestURI().toString().matches(NEW_REQUESTS)) {
            exchange.sendResponseHeaders(404, -1);
            exchange.close();
          } else {
            pass(exchange, gateway, _ -> plain, body -> body.replaceAll(NEW_FIELDS, ""));
          }
        });
  }

  /** Stands in for release 0.6.0, which has settings only in the documents that users read. */
  static MockServer withoutSettingsRequests(Client gateway, String... failingPaths)
      throws IOException {
    byte[] problem = "{\"code\": \"NOT_FOUND\"}".getBytes(ISO_8859_1);
    return MockServer.start(
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          if (path.matches(SETTINGS_REQUESTS) || List.of(failingPaths).contains(path)) {
            try (exchange) {
              exchange.getRequestBody().readAllBytes();
              exchange.sendResponseHeaders(404, problem.length);
              exchange.getResponseBody().write(problem);
            }
          } else {
            pass(exchange, gateway);
          }
        });
  }

  static void pass(HttpExchange exchange, Client gateway) throws IOException {
    pass(exchange, gateway, UnaryOperator.identity(), UnaryOperator.identity());
  }

  /** Passes a request on, with changes to the state that it asks for and to its answer. */
  private static void pass(
      HttpExchange exchange,
      Client gateway,
      UnaryOperator<String> state,
      UnaryOperator<String> answer)
      throws IOException {
    String header = StandbyGate.TO.toString();
    String to = exchange.getRequestHeaders().getFirst(header);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(gateway.url()).resolve(exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    for (String name : PASSED) {
      exchange
          .getRequestHeaders()
          .getOrDefault(name, List.of())
          .forEach(value -> request.header(name, value));
    }
    if (to != null) {
      request.header(header, state.apply(to));
    }
    try (exchange;
        HttpClient http = HttpClient.newHttpClient()) {
      var reply =
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString(ISO_8859_1)).join();
      exchange.getResponseHeaders().putAll(reply.headers().map());
      exchange.getResponseHeaders().remove("Content-Length");
      exchange.sendResponseHeaders(reply.statusCode(), 0);
      exchange.getResponseBody().write(answer.apply(reply.body()).getBytes(ISO_8859_1));
    }
  }
}
