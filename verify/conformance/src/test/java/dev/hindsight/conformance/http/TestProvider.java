package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The two documents of an OpenID Connect provider, and tokens with any claims. */
final class TestProvider implements AutoCloseable {
  static final String AUDIENCE = "urn:hindsight";

  private final HttpServer server;
  private volatile ECKey key = newKey();
  private final List<JWK> otherKeys = new CopyOnWriteArrayList<>();
  private volatile boolean hanging;
  private final CompletableFuture<Void> hung = new CompletableFuture<>();

  TestProvider() throws IOException, JOSEException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
    server.start();
  }

  private static ECKey newKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
  }

  private void serve(HttpExchange exchange) throws IOException {
    if (hanging) {
      exchange.sendResponseHeaders(200, 0);
      hung.complete(null);
      while (hanging) {
        exchange.getResponseBody().write(' ');
        exchange.getResponseBody().flush();
        Fiber.sleepNanos(100_000_000);
      }
    }
    String body =
        exchange.getRequestURI().getPath().equals("/keys")
            ? new JWKSet(Stream.concat(otherKeys.stream(), Stream.of(key)).toList()).toString()
            : "{\"issuer\": \"%s\", \"jwks_uri\": \"%<s/keys\"}".formatted(issuer());
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  String issuer() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** From now on an answer trickles and never ends. The result completes when one has begun. */
  CompletableFuture<Void> hang() {
    hanging = true;
    return hung;
  }

  void publishToo(JWK other) {
    otherKeys.add(other);
  }

  void useKey(ECKey next) {
    key = next;
  }

  void rotateKey() throws JOSEException {
    key = newKey();
  }

  void replaceKeyUnderItsName() throws JOSEException {
    key = new ECKeyGenerator(Curve.P_256).keyID(key.getKeyID()).generate();
  }

  JWTClaimsSet.Builder claims(String user, String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(issuer())
        .audience(AUDIENCE)
        .subject("id-of-" + user)
        .claim("preferred_username", user)
        .claim("groups", List.of(groups))
        .expirationTime(Date.from(Instant.now().plusSeconds(3600)));
  }

  String sign(JWTClaimsSet.Builder claims) throws JOSEException {
    return sign(claims, header -> header);
  }

  String sign(JWTClaimsSet.Builder claims, UnaryOperator<JWSHeader.Builder> more)
      throws JOSEException {
    ECDSASigner signer = new ECDSASigner(key);
    JWSHeader header =
        more.apply(new JWSHeader.Builder(signer.supportedECDSAAlgorithm()).keyID(key.getKeyID()))
            .build();
    SignedJWT token = new SignedJWT(header, claims.build());
    token.sign(signer);
    return token.serialize();
  }

  @Override
  public void close() {
    hanging = false;
    server.stop(0);
  }
}
