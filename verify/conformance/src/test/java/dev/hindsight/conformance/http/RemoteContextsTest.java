package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A keyed load of JSON-LD is repeated after its context has gone from its server. */
class RemoteContextsTest extends OnSmallCluster {
  private Client.Reply first;
  private Client.Reply again;

  @BeforeAll
  void loadTwice() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/context",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"@context\": {\"p\": \"urn:p\"}}".getBytes(UTF_8));
          }
        });
    server.start();
    try {
      String address = "http://127.0.0.1:" + server.getAddress().getPort();
      Client keyed =
          cluster.gateway(null, List.of(), List.of(address)).with("Idempotency-Key", "tonight");
      String file = "{\"@context\": \"%s/context\", \"p\": 1}".formatted(address);
      first = keyed.send("POST", "/load", "application/ld+json", file).ok();
      server.removeContext("/context");
      again = keyed.send("POST", "/load", "application/ld+json", file).ok();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void theRepeatGetsTheFirstVersion() {
    assertEquals(first.json().get("version"), again.json().get("version"));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void andTheFirstCounts() {
    assertEquals(first.json().get("triples"), again.json().get("triples"));
  }
}
