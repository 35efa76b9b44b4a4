package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.model.Requests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Has the client compiled, against a passing server on loopback that refuses everything. A cold
 * client on a few cores falls seconds behind, and that would count as the gateways' time. The
 * cluster sees none of this, so it still meets the load cold.
 */
public final class Rehearsal {
  private static final int CLIENTS = 20;
  private static final int REQUESTS_EACH = 200;
  private static final byte[] REFUSAL = "{\"code\": \"OVERLOADED\"}".getBytes(UTF_8);

  private Rehearsal() {}

  public static void hold() throws IOException, InterruptedException, GeneralSecurityException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            Rehearsal::refuse);
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (Gateways gateways = new Gateways(List.of(address), null, null, new RunClock());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Recorder recorder = new Recorder(gateways, new Requests("urn:", List.of("none")));
      Callable<Boolean> client =
          () -> {
            for (int key = 0; key < REQUESTS_EACH; key++) {
              recorder.read(gateways.choose(), new View(View.Shape.JOIN, key), Read.Mode.UNCACHED);
            }
            return true;
          };
      threads.invokeAll(Collections.nCopies(CLIENTS, client));
    } finally {
      server.stop(0);
    }
  }

  private static void refuse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
      exchange.getResponseHeaders().add("Retry-After", "1");
      exchange.sendResponseHeaders(429, REFUSAL.length);
      exchange.getResponseBody().write(REFUSAL);
    }
  }
}
