package dev.hindsight.gateway.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the access tokens of one {@link SignOn} against the keys that its provider publishes. */
final class Provider {
  private static final ResourceRetriever WEB = new DefaultResourceRetriever(3000, 3000, 1 << 20);

  /** A token with an unknown key has the keys fetched again, at most twice in this time. */
  private static final Duration BETWEEN_FETCHES = Duration.ofSeconds(1);

  /** While the provider is down, its last keys hold for so long. */
  private static final Duration OUTAGE = Duration.ofHours(4);

  /** What a good token says, and by which rules it was checked. */
  record User(SignOn signOn, String subject, String name, Set<String> groups, Instant end) {}

  private final SignOn signOn;
  private @Nullable DefaultJWTProcessor<SecurityContext> processor;

  Provider(SignOn signOn) {
    this.signOn = signOn;
  }

  SignOn signOn() {
    return signOn;
  }

  /** It blocks. The library allows a minute past the token's end, so the caller checks that. */
  User verify(String token) {
    try {
      JWTClaimsSet claims = processor().process(token, null);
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
          groupsIn(claims),
          claims.getExpirationTime().toInstant());
    } catch (RateLimitReachedException _) {
      throw Callers.unauthenticated("the access token's key is not known");
    } catch (KeySourceException failure) {
      throw unreachable(failure);
    } catch (ParseException | BadJOSEException | JOSEException bad) {
      throw Callers.unauthenticated("the access token is refused: " + bad.getMessage());
    }
  }

  private Set<String> groupsIn(JWTClaimsSet claims) {
    Object value = claims.getClaim(signOn.groupsClaim());
    if (value == null) {
      value = claims.getClaims();
      for (String step : signOn.groupsClaim().split("\\.", -1)) {
        value = value instanceof Map<?, ?> members ? members.get(step) : null;
      }
    }
    Collection<?> groups =
        value instanceof List<?> list ? list : value == null ? List.of() : List.of(value);
    return groups.stream().map(String::valueOf).collect(Collectors.toUnmodifiableSet());
  }

  private synchronized DefaultJWTProcessor<SecurityContext> processor() {
    if (processor == null) {
      var made = new DefaultJWTProcessor<SecurityContext>();
      made.setJWSKeySelector(
          new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys()));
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
      processor = made;
    }
    return processor;
  }

  private JWKSource<SecurityContext> keys() {
    String discovery = signOn.issuer().replaceFirst("/?$", "/.well-known/openid-configuration");
    try {
      Map<String, Object> found =
          JSONObjectUtils.parse(WEB.retrieveResource(URI.create(discovery).toURL()).getContent());
      if (!signOn.issuer().equals(found.get("issuer"))) {
        throw new IOException("it calls itself " + found.get("issuer"));
      }
      URI keys = URI.create(SignOn.requireSafe(String.valueOf(found.get("jwks_uri"))));
      return JWKSourceBuilder.create(keys.toURL(), WEB)
          .refreshAheadCache(false)
          .rateLimited(BETWEEN_FETCHES.toMillis())
          .outageTolerant(OUTAGE.toMillis())
          .build();
    } catch (IOException | ParseException failure) {
      throw unreachable(failure);
    }
  }

  private HindsightException unreachable(Exception cause) {
    return new HindsightException(
        ErrorCode.NOT_READY,
        "cannot get the keys of " + signOn.issuer() + ": " + cause.getMessage());
  }
}
