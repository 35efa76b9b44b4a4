package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.gateway.TestServer;
import dev.hindsight.wire.Fiber;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class JudgedOnArrivalTest {
  private static final long SLOW_STEP_NANOS = 2_000_000;

  private final CompletableFuture<Boolean> awaitsBody = new CompletableFuture<>();

  /** As in a new process, each step outlasts a slice. */
  private void handle(Exchange exchange) {
    Fiber.charge(SLOW_STEP_NANOS);
    exchange.loop().execute(() -> awaitsBody.complete(true));
    LockSupport.parkNanos(SLOW_STEP_NANOS);
    exchange.addForm(exchange.bytes());
    exchange.parameters().forEach((_, _) -> LockSupport.parkNanos(SLOW_STEP_NANOS));
    exchange.response().json(200, Fiber.queuedNanos());
  }

  @Test
  void aRequestIsReadWithoutQueueingForItsLoop() throws Exception {
    String head =
        "POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 3\r\n";
    try (TestServer server = new TestServer(this::handle);
        Socket socket = server.open(head + "\r\n")) {
      awaitsBody.join();
      socket.getOutputStream().write("a=b".getBytes(UTF_8));
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertEquals("0", reply.lines().toList().getLast());
    }
  }

  @Test
  void norIsOneWhoseShortBodyComesInPieces() throws Exception {
    String request =
        """
        POST / HTTP/1.1\r
        Host: localhost\r
        Connection: close\r
        Transfer-Encoding: chunked\r
        \r
        2\r
        a=\r
        1\r
        b\r
        0\r
        \r
        """;
    try (TestServer server = new TestServer(this::handle)) {
      assertEquals("0", server.talk(request).lines().toList().getLast());
    }
  }
}
