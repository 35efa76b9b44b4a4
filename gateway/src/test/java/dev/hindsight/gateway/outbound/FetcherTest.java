package dev.hindsight.gateway.outbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.operators.Deadline;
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
