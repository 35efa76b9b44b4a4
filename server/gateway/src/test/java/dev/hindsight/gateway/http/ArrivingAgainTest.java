package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.TestServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivingAgainTest {
  private static void restAndTell(Exchange exchange) {
    exchange.forwardedFor(exchange.peer(), false);
    boolean atFirst = exchange.proxyStartNanos().isPresent();
    exchange.rest();
    exchange.arriveAgain();
    exchange.response().json(200, List.of(atFirst, exchange.proxyStartNanos().isPresent()));
  }

  /** Its rest would look like a queue there that grows by a second each second. */
  @Test
  void aReadThatHasRestedHasNotWaitedInItsProxy() throws IOException {
    try (TestServer server = new TestServer(ArrivingAgainTest::restAndTell)) {
      String reply =
          server.talk(
              "GET / HTTP/1.1\r\nX-Request-Start: t=1799614800.123\r\nConnection: close\r\n\r\n");
      assertTrue(reply.replaceAll("\\s", "").endsWith("[true,false]"), reply);
    }
  }
}
