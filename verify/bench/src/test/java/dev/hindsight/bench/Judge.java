package dev.hindsight.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.rdf4j.model.Literal;
import org.eclipse.rdf4j.model.Resource;
import org.eclipse.rdf4j.model.Statement;
import org.eclipse.rdf4j.model.util.Values;
import org.eclipse.rdf4j.query.Binding;
import org.eclipse.rdf4j.query.BindingSet;
import org.eclipse.rdf4j.repository.RepositoryConnection;
import org.eclipse.rdf4j.repository.sail.SailRepository;
import org.eclipse.rdf4j.rio.RDFFormat;
import org.eclipse.rdf4j.rio.Rio;
import org.eclipse.rdf4j.sail.memory.MemoryStore;

/**
 * RDF4J's memory store behind a gateway's routes. Queries read the set union of the stores, which
 * is kept in a repository of its own.
 */
final class Judge implements AutoCloseable {
  /** A way to misbehave. */
  enum Fault {
    NONE,
    DROP_A_ROW,
    FORGET_WRITES,
    REFUSE,
    CUT_SHORT
  }

  volatile Fault fault = Fault.NONE;

  private final SailRepository union = new SailRepository(new MemoryStore());
  private final Map<Statement, Set<Resource>> holders = new HashMap<>();
  private final Map<String, String> answers = new HashMap<>();
  private final Map<String, String> fixed = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final HttpServer server;
  private long version;

  Judge() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/sparql", this::sparql);
    server.createContext("/load", this::load);
    server.setExecutor(threads);
    server.start();
  }

  /** Has another route answer with a fixed text from now on. */
  void serve(String path, String text) {
    if (fixed.put(path, text) == null) {
      server.createContext(path, exchange -> reply(exchange, 200, fixed.get(path)));
    }
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void load(HttpExchange exchange) throws IOException {
    Map<String, String> fields = fields(exchange.getRequestURI().getRawQuery());
    var body = new ByteArrayInputStream(exchange.getRequestBody().readAllBytes());
    Resource graph = Values.iri("urn:store:" + fields.get("store"));
    change(Rio.parse(body, RDFFormat.NTRIPLES, graph), fields.containsKey("delete"));
    reply(exchange, 200, "{}");
  }

  private void sparql(HttpExchange exchange) throws IOException {
    String posted = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    Map<String, String> fields =
        fields(posted.isEmpty() ? exchange.getRequestURI().getRawQuery() : posted);
    if (fault == Fault.REFUSE) {
      reply(exchange, 429, "{}");
    } else if (fields.containsKey("query")) {
      String json;
      synchronized (this) {
        json = remembered(fields.get("query"));
        exchange.getResponseHeaders().set("Hindsight-Version", "" + version);
      }
      reply(exchange, 200, fault == Fault.CUT_SHORT ? json.substring(0, json.length() - 1) : json);
    } else {
      synchronized (this) {
        if (fault != Fault.FORGET_WRITES) {
          Stream.of(fields.get("update").split(";\n")).forEach(this::update);
        }
        exchange.getResponseHeaders().set("Hindsight-Version", "" + ++version);
      }
      reply(exchange, 200, "{}");
    }
  }

  private void update(String text) {
    try (RepositoryConnection scratch = new SailRepository(new MemoryStore()).getConnection()) {
      scratch.prepareUpdate(text.replaceFirst("^DELETE", "INSERT")).execute();
      change(scratch.getStatements(null, null, null).stream().toList(), text.startsWith("DELETE"));
    }
  }

  private synchronized void change(Iterable<Statement> quads, boolean delete) {
    try (RepositoryConnection connection = union.getConnection()) {
      connection.begin();
      for (Statement quad : quads) {
        Statement triple =
            Values.getValueFactory()
                .createStatement(quad.getSubject(), quad.getPredicate(), quad.getObject());
        Set<Resource> graphs = holders.computeIfAbsent(triple, _ -> new HashSet<>());
        if (!delete) {
          graphs.add(quad.getContext());
          connection.add(triple);
        } else if (graphs.remove(quad.getContext()) && graphs.isEmpty()) {
          connection.remove(triple);
        }
      }
      connection.commit();
    }
    answers.clear();
  }

  /** On a busy machine, a query that is sent again whenever it is slow would never be answered. */
  private synchronized String remembered(String query) throws IOException {
    String key = fault + query;
    if (!answers.containsKey(key)) {
      answers.put(key, answer(query));
    }
    return answers.get(key);
  }

  private String answer(String query) throws IOException {
    List<Map<String, Object>> rows = new ArrayList<>();
    try (RepositoryConnection connection = union.getConnection();
        var result = connection.prepareTupleQuery(query).evaluate()) {
      for (BindingSet solution : result) {
        Map<String, Object> row = new HashMap<>();
        for (Binding binding : solution) {
          String text = binding.getValue().stringValue();
          row.put(
              binding.getName(),
              binding.getValue() instanceof Literal literal
                  ? literal
                      .getLanguage()
                      .map(tag -> Map.of("type", "literal", "value", text, "xml:lang", tag))
                      .orElse(
                          Map.of(
                              "type",
                              "literal",
                              "value",
                              text,
                              "datatype",
                              "" + literal.getDatatype()))
                  : Map.of("type", "uri", "value", text));
        }
        rows.add(row);
      }
    }
    if (fault == Fault.DROP_A_ROW && !rows.isEmpty()) {
      rows.removeLast();
    }
    return new ObjectMapper()
        .writeValueAsString(Map.of("head", Map.of(), "results", Map.of("bindings", rows)));
  }

  private static Map<String, String> fields(String form) {
    return Stream.of(form.split("&"))
        .map(field -> field.split("="))
        .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
