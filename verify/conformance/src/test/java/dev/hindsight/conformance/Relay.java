package dev.hindsight.conformance;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Passes GET requests to a gateway, and holds up the first long answer midway. */
final class Relay implements AutoCloseable {
  private static final int EARLY_BYTES = 100_000;

  private final HttpServer server;
  private final URI gateway;
  private BooleanSupplier midway;

  /** {@code midway} runs while the answer is held, and says whether it goes on or is cut off. */
  Relay(URI gateway, BooleanSupplier midway) throws IOException {
    this.gateway = gateway;
    this.midway = midway;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::pass);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** If this throws, the server drops the connection without the final chunk. */
  private void pass(HttpExchange exchange) throws IOException {
    URLConnection upstream = gateway.resolve(exchange.getRequestURI()).toURL().openConnection();
    upstream.setRequestProperty("Accept", exchange.getRequestHeaders().getFirst("Accept"));
    try (InputStream body = upstream.getInputStream()) {
      Optional.ofNullable(upstream.getHeaderField("Hindsight-Version"))
          .ifPresent(version -> exchange.getResponseHeaders().set("Hindsight-Version", version));
      exchange.sendResponseHeaders(200, 0);
      byte[] early = body.readNBytes(EARLY_BYTES);
      exchange.getResponseBody().write(early);
      exchange.getResponseBody().flush();
      if (early.length == EARLY_BYTES) {
        BooleanSupplier once = midway;
        midway = () -> true;
        if (!once.getAsBoolean()) {
          throw new IOException("cut off");
        }
      }
      body.transferTo(exchange.getResponseBody());
    }
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
