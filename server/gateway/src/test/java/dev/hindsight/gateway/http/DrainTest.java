package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.TestServer;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DrainTest {
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
  private final CompletableFuture<String> answer = new CompletableFuture<>();

  private void answerLate(Exchange exchange) {
    begun.complete(true);
    exchange.response().json(200, exchange.await(answer));
  }

  private static String rest(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  @Test
  void aRunningRequestFinishesWhileIdleConnectionsClose() throws IOException {
    try (TestServer server = new TestServer(this::answerLate);
        Socket idle = server.open("");
        Socket busy = server.open("GET / HTTP/1.1\r\n\r\n")) {
      int port = server.port();
      begun.join();
      var drained = CompletableFuture.runAsync(() -> server.server().drain(Duration.ofHours(1)));
      assertEquals("", rest(idle));
      assertThrows(ConnectException.class, () -> new Socket("127.0.0.1", port).close());
      answer.complete("whole");
      String reply = rest(busy);
      assertTrue(reply.contains("connection: close") && reply.endsWith("\"whole\""), reply);
      drained.join();
    }
  }

  @Test
  void aRequestThatOutlastsTheLimitIsToldWhy() throws IOException {
    try (TestServer server = new TestServer(this::answerLate);
        Socket busy = server.open("GET / HTTP/1.1\r\n\r\n")) {
      begun.join();
      server.server().drain(Duration.ZERO);
      String reply = rest(busy);
      assertTrue(reply.startsWith("HTTP/1.1 503") && reply.contains("is stopping"), reply);
    }
  }
}
