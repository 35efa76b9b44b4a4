package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.gateway.TestServer;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE whose body passed for empty would drop a whole graph. */
class UnframedBodiesTest {
  private static final String HEAD = "DELETE / HTTP/1.1\r\n";
  private static final String LAST = HEAD + "Connection: close\r\n\r\n";

  private static List<String> statuses(String sent) throws IOException {
    try (TestServer server =
        new TestServer(exchange -> exchange.response().json(200, exchange.bytes().length))) {
      return Pattern.compile("HTTP/1.1 (\\d+)")
          .matcher(server.talk(sent))
          .results()
          .map(line -> line.group(1))
          .toList();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"<urn:a> <urn:p> 1 .", "<urn:a> <urn:p> 1 .\n", "\n{\n}\n\n"})
  void aBodyWithNoLengthIsRefused(String body) throws IOException {
    assertEquals(List.of("400"), statuses(LAST + body));
  }

  @Test
  void soIsOneThatWaitsToBeInvited() throws IOException {
    assertEquals(
        List.of("400"), statuses(HEAD + "Expect: 100-continue\r\nConnection: close\r\n\r\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Type: text/turtle", "Content-Encoding: identity"})
  void soIsOneOfWhichAProxyHasLeftOnlyAHeader(String header) throws IOException {
    String head = HEAD + header + "\r\nConnection: close\r\n";
    assertEquals(List.of("400"), statuses(head + "\r\n"));
    assertEquals(List.of("200"), statuses(head + "Content-Length: 0\r\n\r\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"X-Forwarded-For: 10.0.0.1", "Forwarded: for=10.0.0.1", "Via: 1.1 proxy"})
  void soIsAnyWithNoLengthThatAProxyPassesOn(String sign) throws IOException {
    String head = HEAD + sign + "\r\nUser-Agent: mine\r\nConnection: close\r\n";
    assertEquals(List.of("400"), statuses(head + "\r\n"));
    assertEquals(List.of("200"), statuses(head + "Content-Length: 0\r\n\r\n"));
  }

  @Test
  void theNextRequestIsNoBody() throws IOException {
    assertEquals(List.of("200", "200", "200"), statuses(HEAD + "\r\n" + HEAD + "\r\n\r\n" + LAST));
  }
}
