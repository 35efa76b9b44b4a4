package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.function.UnaryOperator;
import org.apache.jena.query.QueryExecution;
import org.apache.jena.query.ResultSet;
import org.apache.jena.query.ResultSetFormatter;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LabelToNode;

/** Another team's server, with an endpoint at {@code /sparql} and a dump at any other path. */
final class MockSource implements AutoCloseable {
  private final MockServer server = MockServer.start(this::serve);

  volatile String turtle = "";

  /** What it makes of each query but a count. */
  volatile UnaryOperator<String> queries = UnaryOperator.identity();

  volatile UnaryOperator<String> countQueries = UnaryOperator.identity();

  /** What it sends of each answer but a count. It still promises the length of the whole. */
  volatile UnaryOperator<String> answers = UnaryOperator.identity();

  /** The header that it demands, or null. */
  volatile String authorization;

  volatile String name = "mock";

  /** Answers in its place, if it says true. */
  volatile Detour detour = _ -> false;

  interface Detour {
    boolean takes(HttpExchange exchange) throws IOException;
  }

  /** Sends a whole answer, with the names and values of its headers, and says true. */
  static boolean send(HttpExchange exchange, int status, byte[] body, String... headers)
      throws IOException {
    for (int at = 0; at < headers.length; at += 2) {
      exchange.getResponseHeaders().add(headers[at], headers[at + 1]);
    }
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    return true;
  }

  static boolean redirect(HttpExchange exchange, int status, String to) throws IOException {
    return send(exchange, status, new byte[0], "Location", to);
  }

  MockSource() throws IOException {}

  String address() {
    return server.address();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String form =
          URLDecoder.decode(new String(exchange.getRequestBody().readAllBytes(), UTF_8), UTF_8);
      if (detour.takes(exchange)) {
        return;
      }
      if (authorization != null
          && !authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        exchange.sendResponseHeaders(401, -1);
        return;
      }
      boolean asks = exchange.getRequestURI().getPath().equals("/sparql");
      boolean counts = form.contains("COUNT(");
      String query = form.replaceFirst("query=", "");
      String whole = asks ? answer((counts ? countQueries : queries).apply(query)) : turtle;
      byte[] sent = (counts ? whole : answers.apply(whole)).getBytes(UTF_8);
      exchange.getResponseHeaders().add("Server", name);
      exchange
          .getResponseHeaders()
          .add("Content-Type", asks ? "application/sparql-results+json" : "text/turtle");
      exchange.sendResponseHeaders(200, Math.max(sent.length, whole.getBytes(UTF_8).length));
      exchange.getResponseBody().write(sent);
    }
  }

  private String answer(String query) {
    // With the same labels each time, the rows of pages come in the same order.
    Model model =
        RDFParser.fromString(turtle, Lang.TURTLE)
            .labelToNode(LabelToNode.createUseLabelAsGiven())
            .toModel();
    try (QueryExecution execution = QueryExecution.create(query, model)) {
      ResultSet rows = execution.execSelect();
      ByteArrayOutputStream json = new ByteArrayOutputStream();
      ResultSetFormatter.outputAsJSON(json, rows);
      return json.toString(UTF_8);
    }
  }

  /** Has it end each answer at so many rows, with no sign. */
  void capAt(int rows) {
    queries =
        query ->
            (query.contains(" LIMIT ") ? query.replaceFirst(" LIMIT \\d+", "") : query)
                + " LIMIT "
                + rows;
  }

  @Override
  public void close() {
    server.close();
  }
}
