package dev.hindsight.gateway.access;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.security.Key;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a provider's set of keys, and picks those that may have signed a token. */
final class SigningKeys {
  private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

  /** What checking a signature takes. A key is trusted for its source, and not its certificate. */
  private static final List<String> MEMBERS =
      List.of("kty", "use", "alg", "kid", "n", "e", "crv", "x", "y");

  private SigningKeys() {}

  /** Each key as JSON. One that cannot be read is passed over, as RFC 7517, section 5, advises. */
  static List<String> read(String set) throws ParseException {
    if (!(JSONObjectUtils.parse(set).get("keys") instanceof List<?> keys)) {
      throw new ParseException("its answer has no list of keys", 0);
    }
    return keys.stream().flatMap(SigningKeys::readable).map(JWK::toJSONString).sorted().toList();
  }

  private static Stream<JWK> readable(@Nullable Object key) {
    Map<String, Object> needed = new HashMap<>();
    if (key instanceof Map<?, ?> given) {
      MEMBERS.forEach(name -> needed.computeIfAbsent(name, given::get));
    }
    try {
      return Stream.of(JWK.parse(needed));
    } catch (ParseException | RuntimeException unreadable) {
      LOG.info("Passing over the sign-on key {}: {}", needed.get("kid"), unreadable.getMessage());
      return Stream.empty();
    }
  }

  /** A certificate's thumbprint in the header is not compared, since a key need not have one. */
  static List<Key> candidates(JWKSet keys, JWSHeader header) {
    JWSAlgorithm algorithm = header.getAlgorithm();
    if (!JWSAlgorithm.Family.SIGNATURE.contains(algorithm)) {
      return List.of();
    }
    JWKMatcher fitting =
        new JWKMatcher.Builder()
            .keyType(KeyType.forAlgorithm(algorithm))
            .curves(Curve.forJWSAlgorithm(algorithm))
            .keyID(header.getKeyID())
            .keyUses(KeyUse.SIGNATURE, null)
            .algorithms(algorithm, null)
            .build();
    return KeyConverter.toJavaKeys(keys.filter(fitting).getKeys());
  }
}
