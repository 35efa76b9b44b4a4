package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The public keys of one provider. They are also kept in the catalog's settings, so that every
 * gateway has them while the provider is down. Nobody waits for a fetch who can do without it.
 */
final class ProviderKeys {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderKeys.class);
  private static final ResourceRetriever WEB = new DefaultResourceRetriever(3000, 3000, 1 << 20);
  private static final String SETTING = "sign-on-keys/v1";
  private static final Duration FRESH = Duration.ofMinutes(5);

  /** They are fetched before they are needed, so that an outage is known by then. */
  private static final Duration DUE = FRESH.minusSeconds(30);

  /** While the provider is down, its last keys hold for four hours more. */
  private static final Duration HOLD = FRESH.plusHours(4);

  private static final Duration BETWEEN_DOUBTS = Duration.ofMillis(500);
  private static final Duration BETWEEN_RETRIES = Duration.ofSeconds(15);
  private static final long FETCH_SECONDS = 6;
  private static final long STORE_SECONDS = 2;

  /** How many clocks that disagree are told when the stored keys were fetched. */
  private static final int MOST_CLOCKS = 4;

  /**
   * What a fetch brought, with each key as JSON.
   *
   * @param earlier the times of earlier fetches, latest first, by clocks that may disagree with
   *     this one's. Nobody can tell whose is wrong, and the keys are at least that new by each.
   */
  record Fetched(String issuer, long millis, List<String> keys, @Nullable List<Long> earlier) {
    private Stream<Long> times() {
      return Stream.concat(Stream.of(millis), Stream.ofNullable(earlier).flatMap(List::stream));
    }

    boolean isWithin(Duration age, InstantSource clock) {
      return Math.abs(clock.millis() - millis) < age.toMillis();
    }

    /** Whether they may serve while the provider is down. */
    boolean holds(InstantSource clock) {
      return times().anyMatch(time -> Math.abs(clock.millis() - time) < HOLD.toMillis());
    }

    /** With those times of the record it replaces for which its own cannot stand in. */
    Fetched after(Fetched former) {
      return new Fetched(
          issuer,
          millis,
          keys,
          former
              .times()
              .filter(time -> time > millis || millis - time >= HOLD.toMillis())
              .limit(MOST_CLOCKS - 1)
              .toList());
    }
  }

  private final String issuer;
  private final LedgerClient ledger;
  private final InstantSource clock;
  private final LongAdder failedFetches;
  private @Nullable Fetched own;
  private @Nullable String storedThen;
  private long triedNanos = Time.nanos() - BETWEEN_RETRIES.toNanos();
  private CompletableFuture<?> fetching = CompletableFuture.completedFuture(null);
  private List<String> parsedTexts = List.of();
  private JWKSet parsed = new JWKSet();

  /** Why the last fetch failed, if it did. */
  private @Nullable String problem;

  ProviderKeys(String issuer, LedgerClient ledger, InstantSource clock, LongAdder failedFetches) {
    this.clock = clock;
    this.failedFetches = failedFetches;
    this.issuer = issuer;
    this.ledger = ledger;
  }

  /** The keys, which are fetched if they are some minutes old. */
  synchronized CompletableFuture<JWKSet> current() {
    Fetched known = newest();
    if (known == null) {
      return renewed();
    }
    CompletableFuture<?> fetch =
        known.isWithin(DUE, clock) ? fetching : fetchAfter(BETWEEN_RETRIES);
    boolean isDown = problem != null && Time.nanos() - triedNanos < 2 * BETWEEN_RETRIES.toNanos();
    return known.isWithin(FRESH, clock) || isDown
        ? CompletableFuture.completedFuture(parse(known))
        : fetch.thenApply(_ -> best());
  }

  /** The keys, after a token has matched none of them. */
  synchronized CompletableFuture<JWKSet> renewed() {
    return fetchAfter(BETWEEN_DOUBTS).thenApply(_ -> best());
  }

  private synchronized JWKSet best() {
    Fetched known = newest();
    if (known == null) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "cannot get the keys of " + issuer + ": " + problem);
    }
    return parse(known);
  }

  /** Other gateways' clocks may be wrong, so a fetch outranks what they stored before it. */
  private @Nullable Fetched newest() {
    if (problem == null
        && own != null
        && own.isWithin(DUE, clock)
        && Objects.equals(storedThen, storedText())) {
      return own;
    }
    return Stream.of(own, stored())
        .filter(each -> each != null && each.holds(clock))
        .max(Comparator.comparingLong(Fetched::millis))
        .orElse(null);
  }

  private JWKSet parse(Fetched fetched) {
    if (!fetched.keys().equals(parsedTexts)) {
      try {
        parsed = JWKSet.parse("{\"keys\": [" + String.join(",", fetched.keys()) + "]}");
      } catch (ParseException impossible) {
        throw new IllegalStateException(impossible);
      }
      parsedTexts = fetched.keys();
    }
    return parsed;
  }

  private @Nullable String storedText() {
    Catalog catalog = ledger.latest();
    return catalog == null ? null : catalog.settings().get(SETTING);
  }

  private @Nullable Fetched stored() {
    String text = storedText();
    Fetched stored = text == null ? null : Json.readStored(text, Fetched.class);
    return stored != null && stored.issuer().equals(issuer) ? stored : null;
  }

  /** The fetch under way, or a new one if the last ended so long ago. It never fails. */
  private CompletableFuture<?> fetchAfter(Duration pause) {
    if (fetching.isDone() && Time.nanos() - triedNanos >= pause.toNanos()) {
      CompletableFuture<Fetched> answer = new CompletableFuture<>();
      Thread fetcher = Thread.startVirtualThread(() -> fetchInto(answer));
      fetching =
          answer
              .orTimeout(FETCH_SECONDS, TimeUnit.SECONDS)
              .handleAsync(
                  (fetched, failure) -> {
                    // That closes a virtual thread's connection, if the answer still trickles.
                    fetcher.interrupt();
                    return failure == null ? keep(fetched) : note(failure);
                  })
              .thenCompose(stored -> stored);
    }
    return fetching;
  }

  private void fetchInto(CompletableFuture<Fetched> answer) {
    try {
      answer.complete(fetch());
    } catch (IOException | ParseException | RuntimeException failure) {
      answer.completeExceptionally(failure);
    }
  }

  private synchronized CompletableFuture<Long> note(Throwable failure) {
    triedNanos = Time.nanos();
    failedFetches.increment();
    String reason = Objects.toString(failure.getMessage(), "it does not answer");
    if (!reason.equals(problem)) {
      LOG.warn("Cannot get the keys of {}: {}", issuer, reason);
    }
    problem = reason;
    return CompletableFuture.completedFuture(0L);
  }

  private synchronized CompletableFuture<Long> keep(Fetched fetched) {
    triedNanos = Time.nanos();
    problem = null;
    own = fetched;
    storedThen = storedText();
    Fetched stored = stored();
    if (stored != null && stored.isWithin(DUE, clock) && stored.keys().equals(fetched.keys())) {
      return CompletableFuture.completedFuture(0L);
    }
    Fetched next = stored == null ? fetched : fetched.after(stored);
    return ledger
        .amend(new Change.Setting(SETTING, new String(Json.write(next), UTF_8)))
        .exceptionally(_ -> 0L)
        .completeOnTimeout(0L, STORE_SECONDS, TimeUnit.SECONDS);
  }

  private Fetched fetch() throws IOException, ParseException {
    Map<String, Object> found =
        JSONObjectUtils.parse(
            read(issuer.replaceFirst("/?$", "/.well-known/openid-configuration")));
    if (!issuer.equals(found.get("issuer"))) {
      throw new IOException("it calls itself " + found.get("issuer"));
    }
    String keys = read(SignOn.requireSafe(String.valueOf(found.get("jwks_uri"))));
    return new Fetched(issuer, clock.millis(), SigningKeys.read(keys), List.of());
  }

  private static String read(String address) throws IOException {
    return WEB.retrieveResource(URI.create(address).toURL()).getContent();
  }
}
