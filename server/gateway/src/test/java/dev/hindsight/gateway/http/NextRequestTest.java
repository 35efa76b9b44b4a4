package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.core.Refusal;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A handler may be slow to return after its request has been answered. */
class NextRequestTest {
  private static final Pattern LENGTH = Pattern.compile("(?i)content-length: (\\d+)");

  private final CompletableFuture<Boolean> mayReturn = new CompletableFuture<>();
  private final CompletableFuture<Boolean> nextHasTimedOut = new CompletableFuture<>();
  private final CompletableFuture<Boolean> mayRefuseNext = new CompletableFuture<>();
  private final TestServer server = new TestServer(this::handle);

  private void handle(Exchange exchange) {
    switch (exchange.path()) {
      case "/interrupted" -> {
        exchange.interrupt(new Refusal("too many requests are waiting"));
        Fiber.await(mayReturn);
        exchange.limitTo(3_600_000);
        exchange.rest();
      }
      case "/answered" -> {
        exchange.response().json(200, "early");
        Fiber.await(mayReturn);
      }
      case "/held" -> {
        exchange.response().holdUntil(mayReturn);
        exchange.limitTo(1);
        exchange.response().json(201, "late");
      }
      case "/endless" -> {
        exchange.limitTo(50);
        mayReturn.complete(true);
        exchange.await(nextHasTimedOut);
      }
      case "/slow" -> {
        Fiber.sleepNanos(2 * Thresholds.REFUSABLE_NANOS);
        exchange.response().json(200, "slow");
      }
      default -> {
        mayRefuseNext.complete(exchange.mayRefuse());
        exchange.response().json(202, "next");
      }
    }
  }

  @AfterEach
  void stop() {
    mayReturn.complete(true);
    nextHasTimedOut.complete(true);
    server.close();
  }

  private static String get(String path) {
    return "GET " + path + " HTTP/1.1\r\n\r\n";
  }

  private static int ask(Socket socket, String path) throws IOException {
    socket.getOutputStream().write(get(path).getBytes(US_ASCII));
    return nextStatus(socket);
  }

  private static int nextStatus(Socket socket) throws IOException {
    socket.setSoTimeout(20_000);
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) socket.getInputStream().readNBytes(1)[0]);
    }
    Matcher length = LENGTH.matcher(head);
    socket.getInputStream().skipNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return Integer.parseInt(head.substring(9, 12));
  }

  @ParameterizedTest
  @CsvSource({"/interrupted, 429", "/answered, 200"})
  void theNextRequestDoesNotWaitForIt(String path, int status) throws IOException {
    try (Socket socket = server.open("")) {
      assertEquals(status, ask(socket, path));
      assertEquals(202, ask(socket, "/next"));
    }
  }

  @Test
  void itLeavesTheNextRequestsDeadlineAlone() throws IOException {
    try (Socket socket = server.open("")) {
      assertEquals(429, ask(socket, "/interrupted"));
      assertEquals(504, ask(socket, "/endless"));
    }
  }

  @Test
  void aSuccessThatWasHeldPastItsDeadlineIsNotSentAsTheNextAnswer() throws IOException {
    try (Socket socket = server.open("")) {
      assertEquals(504, ask(socket, "/held"));
      mayReturn.complete(true);
      assertEquals(202, ask(socket, "/next"));
    }
  }

  @Test
  void aRequestThatHasWaitedLongBehindAnotherIsTooOldToRefuse() throws IOException {
    try (Socket socket = server.open(get("/slow") + get("/next"))) {
      assertEquals(200, nextStatus(socket));
      assertEquals(202, nextStatus(socket));
      assertFalse(mayRefuseNext.join());
    }
  }
}
