package dev.hindsight.gateway.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import java.text.ParseException;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Checks the access tokens of one {@link SignOn} against the keys that its provider publishes. */
final class Provider {
  /** What a good token says, and by which rules it was checked. */
  record User(SignOn signOn, String subject, String name, Memberships groups, Instant end) {}

  private static final class NoKeyFits extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoKeyFits(BadJOSEException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final SignOn signOn;
  private final ProviderKeys keys;

  Provider(SignOn signOn, LedgerClient ledger, LongAdder failedFetches) {
    this.signOn = signOn;
    keys = new ProviderKeys(signOn.issuer(), ledger, Time::now, failedFetches);
  }

  /** Begins to fetch the keys if they are due. If that fails, the next user is told. */
  void keepKeysFresh() {
    var _ = keys.current();
  }

  SignOn signOn() {
    return signOn;
  }

  /** The library allows a minute past the token's end, so the caller checks that. */
  CompletableFuture<User> verify(String token, Executor verifiers) {
    return keys.current()
        .thenApplyAsync(known -> userOf(token, known), verifiers)
        .exceptionallyCompose(
            failure ->
                // A new key may have the old one's name, or none.
                failure.getCause() instanceof NoKeyFits
                    ? keys.renewed().thenApplyAsync(known -> userOf(token, known), verifiers)
                    : CompletableFuture.failedFuture(failure))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof NoKeyFits bad ? refusal(bad) : failure));
  }

  private static HindsightException refusal(Exception cause) {
    return Callers.unauthenticated("the access token is refused: " + cause.getMessage());
  }

  private User userOf(String token, JWKSet known) {
    try {
      JWT parsed = parse(token);
      JWTClaimsSet claims = processor(known).process(parsed, null);
      TokenKind.requireAccess(parsed.getHeader(), claims);
      if (Objects.requireNonNullElse(claims.getSubject(), "").isBlank()
          || claims.getExpirationTime() == null) {
        throw new BadJWTException("its sub or its exp has no value");
      }
      Object name =
          Stream.of("preferred_username", "email", "client_id", "sub")
              .map(claims::getClaim)
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow();
      return new User(
          signOn,
          claims.getSubject(),
          (name + " <" + claims.getSubject() + ">").replaceAll("\\p{Cc}", " "),
          Memberships.in(claims.getClaims(), signOn.groupsClaim()),
          claims.getExpirationTime().toInstant());
    } catch (ParseException | BadJWTException | JOSEException bad) {
      throw refusal(bad);
    } catch (BadJOSEException bad) {
      throw new NoKeyFits(bad);
    }
  }

  private static JWT parse(String token) throws ParseException {
    try {
      return JWTParser.parse(token);
    } catch (RuntimeException _) {
      // The library fails so on a header that is JSON's null.
      throw new ParseException("it is not a JWT", 0);
    }
  }

  private DefaultJWTProcessor<SecurityContext> processor(JWKSet known) {
    var made = new DefaultJWTProcessor<SecurityContext>();
    made.setJWSKeySelector((header, _) -> SigningKeys.candidates(known, header));
    made.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    made.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            signOn.audience(),
            new JWTClaimsSet.Builder().issuer(signOn.issuer()).build(),
            Set.of("sub", "exp")));
    return made;
  }
}
