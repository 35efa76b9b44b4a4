package dev.hindsight.conformance.w3c;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.jena.query.QueryExecution;
import org.apache.jena.query.ResultSetFormatter;
import org.apache.jena.rdf.model.Model;

/** Local endpoints, run by Jena, in place of those that the SERVICE tests name. */
final class StandIns implements AutoCloseable {
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, Model> models = new ConcurrentHashMap<>();
  private final HttpServer server;

  StandIns() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.setExecutor(threads);
    server.start();
  }

  String address() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  /** Points every endpoint that the text names at this server. */
  String redirect(String text) {
    return text.replaceAll("http://([a-z0-9.]+\\.org/sparql)", address() + "$1");
  }

  String restore(String text) {
    return text.replace(address(), "http://");
  }

  void serve(String endpoint, Model model) {
    models.put(endpoint, model);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      Model model = models.get("http:/" + exchange.getRequestURI().getPath());
      if (model == null) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String sent = body.isEmpty() ? exchange.getRequestURI().getRawQuery() : body;
      String query = sent.startsWith("query=") ? URLDecoder.decode(sent.substring(6), UTF_8) : sent;
      ByteArrayOutputStream json = new ByteArrayOutputStream();
      try (QueryExecution run = QueryExecution.model(model).query(query).build()) {
        ResultSetFormatter.outputAsJSON(json, run.execSelect());
      }
      exchange.getResponseHeaders().set("Content-Type", "application/sparql-results+json");
      exchange.sendResponseHeaders(200, json.size());
      json.writeTo(exchange.getResponseBody());
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.close();
  }
}
