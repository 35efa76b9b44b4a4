package dev.hindsight.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.wire.Loops;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests to a passing HTTP server on loopback, which has no data and refuses most of them.
 * A new gateway has the most to refuse, and could not keep up if that code were still interpreted.
 */
final class JitWarmup implements Consumer<Exchange> {
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);
  private static final int CONNECTIONS = 100;
  private static final int REQUESTS_EACH = 5;
  private static final int SILENCE_MILLIS = 10_000;

  private final String query;
  private final BiConsumer<Exchange, String> answerer;
  private int count;

  private JitWarmup(String query, BiConsumer<Exchange, String> answerer) {
    this.query = query;
    this.answerer = answerer;
  }

  /** The answerer is given no query but this one. */
  static void hold(String query, BiConsumer<Exchange, String> answerer) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    EventLoopGroup loop = Loops.create("rehearsal", 1);
    byte[] requests =
        (request(query, "keep-alive").repeat(REQUESTS_EACH - 1) + request(query, "close"))
            .getBytes(UTF_8);
    try (HttpServer server =
        new HttpServer(
            new InetSocketAddress(loopback, 0), loop, null, new JitWarmup(query, answerer))) {
      for (int i = 0; i < CONNECTIONS; i++) {
        try (Socket socket = new Socket(loopback, server.port())) {
          socket.setSoTimeout(SILENCE_MILLIS);
          socket.getOutputStream().write(requests);
          socket.getInputStream().readAllBytes();
        }
      }
    } catch (IOException | HindsightException failure) {
      LOG.warn("The first requests will be slower: no warm-up on loopback: {}", failure.toString());
    } finally {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private static String request(String query, String connection) {
    String form = "query=" + URLEncoder.encode(query, UTF_8);
    return String.join(
        "\r\n",
        "POST /sparql?timeout=10 HTTP/1.1",
        "Host: localhost",
        "Accept: application/sparql-results+json",
        "Content-Type: " + Exchange.FORM,
        "Content-Length: " + form.length(),
        "Connection: " + connection,
        "",
        form);
  }

  @Override
  public void accept(Exchange exchange) {
    exchange.addForm(exchange.bytes());
    if (count++ % REQUESTS_EACH != 0 || !query.equals(exchange.parameters().one("query"))) {
      throw new HindsightException(ErrorCode.OVERLOADED, "this is a rehearsal");
    }
    answerer.accept(exchange, query);
  }
}
