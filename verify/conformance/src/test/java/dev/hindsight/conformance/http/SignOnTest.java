package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import dev.hindsight.gateway.access.Grant;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.SignOn;
import dev.hindsight.ledger.LedgerClient;
import java.io.IOException;
import java.net.http.HttpClient;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.apache.jena.http.auth.AuthEnv;
import org.apache.jena.http.auth.AuthLib;
import org.apache.jena.sparql.exec.http.QueryExecHTTP;
import org.apache.jena.sparql.exec.http.QueryExecHTTPBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The forms that providers give their tokens, and how clients are asked for one. */
class SignOnTest extends OnSmallCluster {
  private Client nobody;
  private LedgerClient ledger;
  private TestProvider provider;

  @BeforeAll
  void startGuarded() {
    nobody = cluster.gateway("root-token", List.of(), List.of());
    ledger = cluster.ledger();
  }

  @BeforeEach
  void startProvider() throws IOException, JOSEException {
    provider = new TestProvider();
    signOnWith("groups");
  }

  @AfterEach
  void stopProvider() {
    provider.close();
    AuthEnv.get().clearAuthEnv();
  }

  private void signOnWith(String claim) {
    List<Grant> groups = List.of(new Grant("staff", List.of("a"), List.of(), List.of()));
    SignOn signOn = new SignOn(provider.issuer(), TestProvider.AUDIENCE, claim, groups);
    publish(new Policy(List.of(), List.of(), List.of(), signOn));
  }

  private void publish(Policy policy) {
    ledger.amend(policy.asSetting()).join();
    ask("root-token").ok();
  }

  private Client.Reply ask(String token) {
    return nobody.token(token).query("ASK {}");
  }

  private static JWTClaimsSet.Builder with(JWTClaimsSet.Builder claims, String members)
      throws ParseException {
    JSONObjectUtils.parse("{" + members + "}").forEach(claims::claim);
    return claims;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          401 | "typ": "ID"
          401 | "typ": "ID", "scope": "openid"
          401 | "typ": "Refresh", "scope": "openid"
          401 | "token_use": "id"
          401 | "tokenName": "refresh_token", "token_type": "Bearer"
          401 | "at_hash": "x"
          401 | "c_hash": "x"
          401 | "nonce": "x"
          401 | "events": {"http://schemas.openid.net/event/backchannel-logout": {}}
          401 | "ver": "2.0", "tid": "t", "uti": "u"
          401 | "sid": "s", "nickname": "ann"
          401 | "aud": ["app", "urn:hindsight"], "azp": "app"
          200 | "aud": ["app", "urn:hindsight"], "azp": "app", "scope": "read"
          200 | "ver": "2.0", "tid": "t", "uti": "u", "azp": "daemon"
          200 | "ver": "1.0", "tid": "t", "uti": "u", "appid": "daemon"
          200 | "sid": "s", "scope": "read"
          200 | "sid": "s", "client_id": "app"
          200 | "typ": "Bearer", "nonce": "x"
          200 | "scp": "read", "nonce": "x"
          200 | "token_use": "access"
          200 | "auth_time": 1, "azp": "urn:hindsight"
          """)
  void onlyAnAccessTokenSignsAUserIn(int status, String members) throws Exception {
    Client.Reply reply = ask(provider.sign(with(provider.claims("ann", "staff"), members)));
    assertEquals(status, reply.status());
    assertEquals(status == 401, reply.body().contains("not an access token"), reply.body());
  }

  @Test
  void aHeaderMaySayThatItIsAnAccessToken() throws Exception {
    var claims = provider.claims("ann", "staff").claim("nonce", "x");
    ask(provider.sign(claims, header -> header.type(new JOSEObjectType("at+jwt")))).ok();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true             | access.my.app.roles     | "access": {"my": {}, "my.app": {"roles": ["staff"]}}
          true             | access.my\\.app.roles   | "access": {"my.app": {"roles": ["staff"]}}
          true             | access."my.app".roles   | "access": {"my.app": {"roles": ["staff"]}}
          true             | https://a.example/roles | "https://a.example/roles": ["staff"]
          true             | https://a.example.roles | "https://a.example": {"roles": "staff"}
          true             | scope                   | "scope": "openid staff"
          true             | scp                     | "scp": "staff openid"
          no group         | role                    | "role": "former staff"
          has no claim     | access.my.app.roles     | "access": {"your.app": {"roles": ["staff"]}}
          too many groups  | groups                  | "_claim_names": {"groups": "src1"}
          too many groups  | groups                  | "hasgroups": true
          """)
  void groupsAreFoundOrTheRefusalSaysWhyNot(String answer, String claim, String members)
      throws Exception {
    signOnWith(claim);
    String token = provider.sign(with(provider.claims("ann").claim("groups", null), members));
    Client.Reply reply = ask(token);
    assertEquals(answer.equals("true") ? 200 : 403, reply.status());
    assertTrue(reply.body().contains(answer), reply.body());
  }

  @Test
  void aThumbprintThatTheKeyLacksIsNoObstacle() throws Exception {
    Base64URL thumbprint = Base64URL.encode(new byte[32]);
    var claims = provider.claims("ann", "staff");
    ask(provider.sign(claims, header -> header.x509CertSHA256Thumbprint(thumbprint))).ok();
  }

  @Test
  void aTokenThatNamesNoKeyPassesBesideAKeyOnAnotherCurve() throws Exception {
    provider.publishToo(new ECKeyGenerator(Curve.P_256).generate());
    provider.useKey(new ECKeyGenerator(Curve.P_384).generate());
    ask(provider.sign(provider.claims("ann", "staff"))).ok();
  }

  @Test
  void aFailedFetchOfKeysIsCounted() throws Exception {
    String token = provider.sign(provider.claims("ann", "staff"));
    provider.close();
    assertEquals("503 NOT_READY", ask(token).problem());
    Client root = nobody.token("root-token");
    String counted = "(?s).*\nhindsight_sign_on_fetch_failures_total [1-9].*";
    assertTrue(root.get("/metrics").body().matches(counted));
  }

  private QueryExecHTTPBuilder jena() {
    return QueryExecHTTP.service(nobody.url() + "/sparql").query("ASK {}");
  }

  @Test
  void jenaIsAskedForAFirstTokenAndForAFreshOne() throws Exception {
    String good = provider.sign(provider.claims("ann", "staff"));
    AuthEnv.get().setBearerTokenProvider((_, _) -> good);
    assertTrue(jena().ask());
    var expired = provider.claims("ann", "staff").expirationTime(Date.from(Instant.EPOCH));
    AuthEnv.get().setBearerToken(nobody.url() + "/sparql", provider.sign(expired));
    assertTrue(jena().ask());
  }

  @Test
  void javasClientIsAskedForAPassword() {
    try (HttpClient http =
        HttpClient.newBuilder().authenticator(AuthLib.authenticator("x", "root-token")).build()) {
      assertTrue(jena().httpClient(http).ask());
    }
  }

  @Test
  void withoutSignOnJenaIsAskedForAPasswordUnlessItSentAToken() {
    publish(Policy.NONE);
    AuthEnv.get().registerUsernamePassword(nobody.url() + "/sparql", "x", "root-token");
    assertTrue(jena().ask());
    AuthEnv.get().clearAuthEnv();
    AuthEnv.get().setBearerToken(nobody.url() + "/sparql", "revoked");
    AuthEnv.get().setBearerTokenProvider((_, _) -> "root-token");
    assertTrue(jena().ask());
  }

  @Test
  void aBrowserIsNotAskedForAPassword() {
    Client.Reply reply = nobody.with("Sec-Fetch-Site", "same-origin").query("ASK {}");
    assertEquals("Bearer realm=\"Hindsight\"", reply.header("WWW-Authenticate"));
  }
}
