package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.faults.model.Editions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The outside endpoint of the {@link Editions}, on this machine. It knows only the queries of a
 * refresh.
 */
public final class SourceServer implements AutoCloseable {
  private static final int CAP = 200;
  private static final Pattern PAGE = Pattern.compile("LIMIT (\\d+) OFFSET (\\d+)");
  private static final String INTEGER =
      "{\"type\": \"literal\", \"datatype\": \"http://www.w3.org/2001/XMLSchema#integer\", \"value\": \"%d\"}";
  private static final String ROW =
      "{\"s\": {\"type\": \"uri\", \"value\": \"urn:followed:%d\"}, \"p\": {\"type\": \"uri\", \"value\": \"%s\"}, \"o\": "
          + INTEGER
          + "}";

  private final HttpServer server;
  private final AtomicLong edition = new AtomicLong(1);

  public SourceServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public String address() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/sparql";
  }

  long edition() {
    return edition.get();
  }

  long publish() {
    return edition.incrementAndGet();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String query =
          URLDecoder.decode(new String(exchange.getRequestBody().readAllBytes(), UTF_8), UTF_8);
      long now = edition.get();
      boolean counts = query.contains("COUNT(");
      String rows =
          counts
              ? "{\"n\": " + INTEGER.formatted(Editions.items(now).count()) + "}"
              : rowsOf(now, query);
      byte[] body =
          ("{\"head\": {\"vars\": []}, \"results\": {\"bindings\": [" + rows + "]}}")
              .getBytes(UTF_8);
      boolean breaks = !counts && Editions.delivery(now) == Editions.Delivery.BROKEN;
      exchange.getResponseHeaders().add("Content-Type", "application/sparql-results+json");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body, 0, breaks ? body.length / 2 : body.length);
    }
  }

  private static String rowsOf(long edition, String query) {
    Editions.Delivery delivery = Editions.delivery(edition);
    Matcher page = PAGE.matcher(query);
    boolean paged = page.find();
    long all = Editions.items(edition).count();
    return Editions.items(edition)
        .limit(delivery == Editions.Delivery.HALF ? all / 2 : all)
        .skip(paged ? Long.parseLong(page.group(2)) : 0)
        .limit(paged ? Long.parseLong(page.group(1)) : all)
        .limit(delivery == Editions.Delivery.CAPPED ? CAP : all)
        .mapToObj(item -> ROW.formatted(item, Editions.PREDICATE, item))
        .collect(Collectors.joining(",\n"));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
