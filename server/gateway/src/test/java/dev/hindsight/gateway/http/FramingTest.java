package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.TestServer;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Where one response ends and the next begins. */
@Timeout(120)
class FramingTest {
  private static final byte[] BODY = "0123456789abcdefg".getBytes(UTF_8);
  private static final String LAST = "GET /whole HTTP/1.1\r\nConnection: close\r\n\r\n";

  private static void serve(Exchange exchange) {
    Response response = exchange.response();
    switch (exchange.path()) {
      case "/parts" -> {
        response.part(BODY, BODY.length);
        response.part(BODY, 0);
        response.end(200, BODY, 2);
      }
      case "/none" -> response.end(204, BODY, 0);
      case "/split" -> response.header("Location", "a\r\nSet-Cookie: b").end(200, BODY, 0);
      default -> response.header("Vary", "a").header("vary", "b").end(200, BODY, BODY.length);
    }
  }

  /** All that is sent for a request, when another follows it. */
  private static String answerTo(String line) throws IOException {
    try (TestServer server = new TestServer(FramingTest::serve)) {
      String both = server.talk(line + " HTTP/1.1\r\n\r\n" + LAST);
      assertTrue(both.endsWith("\r\n\r\n0123456789abcdefg"), both);
      return both.substring(0, both.lastIndexOf("HTTP/1.1 200 OK\r\n"));
    }
  }

  @Test
  void anEmptyPartDoesNotEndAnAnswer() throws IOException {
    assertTrue(
        answerTo("GET /parts")
            .endsWith("chunked\r\n\r\n11\r\n0123456789abcdefg\r\n2\r\n01\r\n0\r\n\r\n"));
  }

  @Test
  void headGetsTheHeadOfGetAndNothingElse() throws IOException {
    for (String path : List.of("/whole", "/parts")) {
      String whole = answerTo("GET " + path);
      assertEquals(whole.substring(0, whole.indexOf("\r\n\r\n") + 4), answerTo("HEAD " + path));
    }
  }

  @Test
  void noContentHasNoLength() throws IOException {
    String answer = answerTo("GET /none");
    assertTrue(answer.startsWith("HTTP/1.1 204 No Content\r\n") && answer.endsWith("\r\n\r\n"));
    assertFalse(answer.contains("content-length"), answer);
  }

  @Test
  void aHeaderIsReplacedWhateverItsCaseAndStaysOnItsLine() throws IOException {
    String answer = answerTo("GET /whole");
    assertTrue(answer.contains("vary: b\r\n") && !answer.contains("Vary"), answer);
    String refused = answerTo("GET /split");
    assertTrue(refused.startsWith("HTTP/1.1 500") && !refused.contains("Set-Cookie"), refused);
  }

  @Test
  void nothingIsReadAfterARequestWithTwoLengths() throws IOException {
    try (TestServer server = new TestServer(FramingTest::serve)) {
      String request = "POST / HTTP/1.1\r\nContent-Length: 4\r\nTransfer-Encoding: chunked\r\n";
      assertEquals(1, statuses(server.talk(request + "\r\n0\r\n\r\n" + LAST)).size());
    }
  }

  @Test
  void eachRequestOfAConnectionHasItsOwnDeadline() throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.limitTo(exchange.parameters().millis("limit", 1_000_000));
              if (exchange.path().equals("/stuck")) {
                exchange.await(new CompletableFuture<>());
              } else if (exchange.path().equals("/slow")) {
                Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(150));
              }
              serve(exchange);
            })) {
      StringBuilder requests = new StringBuilder();
      for (String target :
          List.of(
              "/",
              "/stuck?limit=0.01",
              "/?limit=0.1",
              "/slow",
              "/?limit=0.1",
              "/stuck?limit=0.2")) {
        requests.append("GET ").append(target).append(" HTTP/1.1\r\n\r\n");
      }
      assertEquals(
          List.of("200", "504", "200", "200", "200", "504", "200"),
          statuses(server.talk(requests + LAST)));
    }
  }

  private static List<String> statuses(String answers) {
    return Pattern.compile("HTTP/1.1 (\\d+)")
        .matcher(answers)
        .results()
        .map(it -> it.group(1))
        .toList();
  }
}
