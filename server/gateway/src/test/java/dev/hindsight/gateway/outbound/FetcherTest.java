package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.operators.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetcherTest {
  private static final AllowedAddresses ALLOWED =
      new AllowedAddresses(List.of("https://lab.example/open"));

  @ParameterizedTest
  @ValueSource(strings = {"https://lab.example/open", "https://LAB.example:443/open/a.ttl?x=1"})
  void addressesUnderAPrefixPass(String address) {
    assertEquals(address, ALLOWED.check(address).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://lab.example/opener",
        "https://lab.example/open/../closed",
        "https://lab.example/open/%2e%2e%2Fclosed",
        "https://lab.example/open/..;/closed",
        "https://lab.example.other.example/open",
        "https://lab.example@other.example/open",
        "https://lab.example:8443/open",
        "http://lab.example/open",
        "file:///open",
        "urn:open"
      })
  void lookalikesDoNot(String address) {
    assertEquals(
        ErrorCode.ADDRESS_NOT_ALLOWED,
        assertThrows(HindsightException.class, () -> ALLOWED.check(address)).code());
  }

  @Test
  void redirectsAreFollowedOnlyToAllowedAddresses() {
    List<String> asked = Collections.synchronizedList(new ArrayList<>());
    try (TestServer server =
        new TestServer(
            exchange -> {
              asked.add(exchange.path());
              String to = exchange.parameters().one("to");
              if (to != null) {
                exchange.response().header("Location", to);
              }
              exchange.response().send(to == null ? 200 : 302, "text/plain", new byte[1]);
            })) {
      Fetcher fetcher = new Fetcher(new AllowedAddresses(List.of(server.url() + "/open")));
      Function<String, Fetcher.Fetched<byte[]>> fetch =
          to -> fetcher.fetch(server.url() + "/open?to=" + to, "*/*", Deadline.afterMillis(60_000));
      assertEquals("/open/next", fetch.apply("/open/next").address().getPath());
      assertEquals(
          ErrorCode.ADDRESS_NOT_ALLOWED,
          assertThrows(HindsightException.class, () -> fetch.apply("/closed")).code());
      assertFalse(asked.contains("/closed"));
    }
  }

  @Test
  void aRedirectToAQueryStringKeepsThePath() {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.response().header("Location", "?release=2");
              int status = exchange.parameters().one("release") == null ? 307 : 200;
              exchange.response().send(status, "text/plain", exchange.path().getBytes(UTF_8));
            })) {
      Fetcher fetcher = new Fetcher(new AllowedAddresses(List.of(server.url())));
      var fetched =
          fetcher.fetch(server.url() + "/data/drugs", "*/*", Deadline.afterMillis(60_000));
      assertEquals("/data/drugs", new String(fetched.body(), UTF_8));
      assertTrue(fetched.delivery().framed());
    }
  }

  /** The server answers once on a connection, and closes it when more comes. */
  @Test
  void aQueryThatMeetsAClosedConnectionIsSentAgain() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> answerOnceEach(server));
      String url = "http://127.0.0.1:" + server.getLocalPort();
      Fetcher fetcher = new Fetcher(new AllowedAddresses(List.of(url)));
      for (int i = 0; i < 10; i++) {
        try (InputStream body =
            fetcher.open(url, "*/*", "~", null, Deadline.afterMillis(60_000)).body()) {
          assertEquals("ok", new String(body.readAllBytes(), UTF_8));
        }
      }
    }
  }

  private static void answerOnceEach(ServerSocket server) {
    try (Socket client = server.accept()) {
      Thread.startVirtualThread(() -> answerOnceEach(server));
      InputStream request = client.getInputStream();
      for (int unit = 0; unit >= 0 && unit != '~'; ) {
        unit = request.read();
      }
      client
          .getOutputStream()
          .write("HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\nok".getBytes(UTF_8));
      request.read();
    } catch (IOException _) {
      // The test is over.
    }
  }

  @Test
  void anAnswerThatSaysItIsPartialIsAFailure() {
    try (TestServer server =
        new TestServer(
            exchange ->
                exchange.response().header("X-SPARQL-MaxRows", 10_000).json(200, List.of()))) {
      Fetcher fetcher = new Fetcher(new AllowedAddresses(List.of(server.url())));
      assertEquals(
          ErrorCode.SERVICE_FAILED,
          assertThrows(
                  HindsightException.class,
                  () -> fetcher.fetch(server.url(), "*/*", Deadline.afterMillis(60_000)))
              .code());
    }
  }
}
