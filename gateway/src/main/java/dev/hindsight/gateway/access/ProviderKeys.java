package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The public keys of one provider. They are also kept in the catalog's settings, so that every
 * gateway has them while the provider is down. Its methods block.
 */
final class ProviderKeys {
  private static final ResourceRetriever WEB = new DefaultResourceRetriever(3000, 3000, 1 << 20);
  private static final String SETTING = "sign-on-keys/v1";
  private static final Duration FRESH = Duration.ofMinutes(5);

  /**
   * While the provider is down, its last keys hold for so long after they would be fetched again.
   */
  private static final Duration OUTAGE = Duration.ofHours(4);

  private static final Duration BETWEEN_DOUBTS = Duration.ofMillis(500);
  private static final Duration BETWEEN_RETRIES = Duration.ofSeconds(15);
  private static final long STORE_SECONDS = 2;

  /** What a fetch brought, with each key as JSON. */
  record Fetched(String issuer, long millis, List<String> keys) {
    boolean isWithin(Duration age) {
      return Math.abs(System.currentTimeMillis() - millis) < age.toMillis();
    }
  }

  private final String issuer;
  private final LedgerClient ledger;
  private @Nullable Fetched own;
  private long triedNanos = System.nanoTime() - BETWEEN_RETRIES.toNanos();
  private String problem = "";

  ProviderKeys(String issuer, LedgerClient ledger) {
    this.issuer = issuer;
    this.ledger = ledger;
  }

  /** The keys, which are fetched if they are some minutes old. */
  synchronized JWKSet current() {
    if (newest(FRESH) == null) {
      fetchAfter(newest(FRESH.plus(OUTAGE)) == null ? BETWEEN_DOUBTS : BETWEEN_RETRIES);
    }
    Fetched fetched = newest(FRESH.plus(OUTAGE));
    if (fetched == null) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "cannot get the keys of " + issuer + ": " + problem);
    }
    List<JWK> keys = new ArrayList<>();
    for (String key : fetched.keys()) {
      try {
        keys.add(JWK.parse(key));
      } catch (ParseException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
    return new JWKSet(keys);
  }

  /** The keys, after a token has matched none of them. */
  synchronized JWKSet renewed() {
    fetchAfter(BETWEEN_DOUBTS);
    Fetched stored = stored();
    if (own != null && stored != null && stored.millis() > own.millis()) {
      // Another gateway has reached the provider since this one did.
      own = stored;
    }
    return current();
  }

  private @Nullable Fetched newest(Duration age) {
    if (own != null && own.isWithin(FRESH)) {
      return own;
    }
    return Stream.of(own, stored())
        .filter(each -> each != null && each.isWithin(age))
        .max(Comparator.comparingLong(Fetched::millis))
        .orElse(null);
  }

  private @Nullable Fetched stored() {
    Catalog catalog = ledger.latest();
    String text = catalog == null ? null : catalog.settings().get(SETTING);
    Fetched stored = text == null ? null : Json.readStored(text, Fetched.class);
    return stored != null && stored.issuer().equals(issuer) ? stored : null;
  }

  private void fetchAfter(Duration pause) {
    if (System.nanoTime() - triedNanos < pause.toNanos()) {
      return;
    }
    try {
      Fetched fetched = fetch();
      own = fetched;
      Fetched stored = stored();
      if (stored == null || !stored.isWithin(FRESH) || !stored.keys().equals(fetched.keys())) {
        Fiber.await(
            ledger
                .amend(new Change.Setting(SETTING, new String(Json.write(fetched), UTF_8)))
                .exceptionally(_ -> 0L)
                .completeOnTimeout(0L, STORE_SECONDS, TimeUnit.SECONDS));
      }
    } catch (IOException | ParseException failure) {
      problem = String.valueOf(failure.getMessage());
    } finally {
      triedNanos = System.nanoTime();
    }
  }

  private Fetched fetch() throws IOException, ParseException {
    Map<String, Object> found =
        JSONObjectUtils.parse(
            read(issuer.replaceFirst("/?$", "/.well-known/openid-configuration")));
    if (!issuer.equals(found.get("issuer"))) {
      throw new IOException("it calls itself " + found.get("issuer"));
    }
    JWKSet keys = JWKSet.parse(read(SignOn.requireSafe(String.valueOf(found.get("jwks_uri")))));
    return new Fetched(
        issuer,
        System.currentTimeMillis(),
        keys.toPublicJWKSet().getKeys().stream().map(ProviderKeys::withoutChain).sorted().toList());
  }

  /** A chain of certificates is not checked, and could be too long for a setting. */
  private static String withoutChain(JWK key) {
    Map<String, Object> members = key.toJSONObject();
    members.remove("x5c");
    return JSONObjectUtils.toJSONString(members);
  }

  private static String read(String address) throws IOException {
    return WEB.retrieveResource(URI.create(address).toURL()).getContent();
  }
}
