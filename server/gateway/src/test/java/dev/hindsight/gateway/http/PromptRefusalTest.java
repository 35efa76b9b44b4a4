package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Refusal;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PromptRefusalTest {
  private final CompletableFuture<Boolean> turnEnds = new CompletableFuture<>();

  /** The rest of the loop's turn lasts until the client has heard. */
  private void refuseInALongTurn(Exchange exchange) {
    Fiber.sleepNanos(2 * Thresholds.BATCHED_REFUSAL_NANOS);
    exchange.loop().execute(turnEnds::join);
    throw new Refusal("too many requests are waiting");
  }

  @Test
  void theRefusalOfARequestThatHasWaitedIsSentBeforeItsLoopsTurnEnds() throws IOException {
    try (TestServer server = new TestServer(this::refuseInALongTurn);
        Socket socket = server.open("GET / HTTP/1.1\r\n\r\n")) {
      socket.setSoTimeout(20_000);
      try {
        assertEquals("HTTP/1.1 429", new String(socket.getInputStream().readNBytes(12), US_ASCII));
      } finally {
        turnEnds.complete(true);
      }
    }
  }
}
