package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys that gateways store for each other outlast a provider, whatever their clocks say. */
@Timeout(60)
class ProviderKeysTest {
  private final HttpServer provider = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final String issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
  private final JWK key = new ECKeyGenerator(Curve.P_256).generate().toPublicJWK();
  private volatile Catalog catalog = Catalog.of(Layout.EMPTY);
  private volatile String published = "[" + key + "]";
  private volatile boolean down;
  private final LedgerClient ledger =
      (LedgerClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {LedgerClient.class},
              (_, method, arguments) ->
                  method.getName().equals("amend") ? amend((Change) arguments[0]) : catalog);

  ProviderKeysTest() throws IOException, JOSEException {
    provider.createContext(
        "/",
        exchange -> {
          byte[] both =
              "{\"issuer\": \"%s\", \"jwks_uri\": \"%<s\", \"keys\": %s}"
                  .formatted(issuer, published)
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(down ? 503 : 200, both.length);
          try (OutputStream body = exchange.getResponseBody()) {
            body.write(both);
          }
        });
    provider.start();
  }

  @AfterEach
  void stop() {
    provider.stop(0);
  }

  private synchronized CompletableFuture<Long> amend(Change change) {
    catalog = catalog.apply(change);
    return CompletableFuture.completedFuture(catalog.version());
  }

  private List<JWK> keysOfNewGateway(int minutesAhead) {
    InstantSource clock =
        InstantSource.offset(InstantSource.system(), Duration.ofMinutes(minutesAhead));
    return Fiber.await(new ProviderKeys(issuer, ledger, clock, new LongAdder()).current())
        .getKeys();
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void aWrongClockTakesNoKeysFromTheOthers(int minutesAhead) {
    keysOfNewGateway(0);
    for (int fetch = 0; fetch < 10; fetch++) {
      keysOfNewGateway(minutesAhead + 6 * fetch);
    }
    down = true;
    assertEquals(List.of(key), keysOfNewGateway(0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty': 'EC', 'crv': 'BP-256', 'use': 'enc', 'x': 'AQ', 'y': 'AQ'}",
        "{'kty': 'EC', 'crv': 'P-256', 'x': 'AQ', 'y': 'AQ'}",
        "{'kty': 'RSA', 'x5c': ['AQ==']}",
        "{'kty': 'RSA', 'n': 1, 'e': []}",
        "{'kty': 'oct', 'k': 'AQ'}",
        "{}",
        "null",
        "'text'"
      })
  void aKeyThatCannotBeUsedKeepsNoWithdrawnOneAndHidesNoNewOne(String odd) throws JOSEException {
    keysOfNewGateway(0);
    JWK next = new ECKeyGenerator(Curve.P_256).generate().toPublicJWK();
    published = "[%s, %s]".formatted(odd.replace('\'', '"'), next);
    assertEquals(List.of(next), keysOfNewGateway(6));
    published = "[%s]".formatted(odd.replace('\'', '"'));
    assertEquals(List.of(), keysOfNewGateway(12));
  }

  @Test
  void aKeyIsUsedWhateverItsOtherMembersHold() {
    published = published.replace("{", "{\"x5c\": [\"AQ==\"], \"exp\": \"never\", ");
    assertEquals(List.of(key), keysOfNewGateway(0));
  }

  @Test
  void anAnswerThatIsNoSetOfKeysCountsAsAnOutage() {
    keysOfNewGateway(0);
    published = "null";
    assertEquals(List.of(key), keysOfNewGateway(6));
  }

  @Test
  void storedKeysEndAfterFourHours() {
    keysOfNewGateway(0);
    down = true;
    assertEquals(List.of(key), keysOfNewGateway(240));
    assertThrows(HindsightException.class, () -> keysOfNewGateway(250));
  }

  @Test
  void keysThatWereStoredWithOneTimeAreRead() {
    Map<String, Object> stored =
        Map.of(
            "issuer", issuer,
            "millis", System.currentTimeMillis(),
            "keys", List.of(key.toJSONString()));
    var _ = amend(new Change.Setting("sign-on-keys/v1", new String(Json.write(stored), UTF_8)));
    down = true;
    assertEquals(List.of(key), keysOfNewGateway(0));
  }
}
