package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.QuerySettings;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LastingSettings;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's own tokens, kept in the catalog's settings under the hash of each secret. A token
 * holds only while its parent is there, so removing one entry revokes all that came from it.
 */
public final class Tokens {
  private static final String KEY_PREFIX = LastingSettings.TOKEN_PREFIX;

  /** The maker of the token that takes the root token's place. */
  static final String REBUILD = "a rebuild of the ledger";

  /**
   * Marks a token that has ended while those that it made go on. An entry is never written twice,
   * so no race can bring back one that was removed.
   */
  private static final String ENDED_PREFIX = "token-ended/v1/";

  /** Below half the ledger's limit on settings, so that there is room to revoke every token. */
  private static final int MAX_TOKENS = 16_000;

  private static final int MAX_CHARACTERS = 8 << 20;
  private static final int MAX_GENERATIONS = 16;
  private static final int MAX_SWEPT = 64;
  private static final int SCANNED_PER_TURN = 1024;
  private static final long MOST_PAUSE_NANOS = 50_000_000;

  private final LedgerClient ledger;
  private final @Nullable RootToken root;
  private final Cache<String, Token> parsed =
      Caffeine.newBuilder().maximumSize(2 * MAX_TOKENS).executor(Runnable::run).build();

  Tokens(LedgerClient ledger, @Nullable RootToken root) {
    this.ledger = ledger;
    this.root = root;
  }

  /** The token, unless it has been revoked. It may have expired. */
  @Nullable Token find(String hash, Catalog catalog) {
    Token token = stored(hash, catalog);
    return token != null && token.hasRights() && ancestors(token, catalog) != null ? token : null;
  }

  Token require(String hash, Catalog catalog) {
    Token token = find(hash, catalog);
    if (token == null) {
      throw unknown();
    }
    return token;
  }

  /** The keys of the settings by which a token can be revoked. */
  Stream<String> settingsOf(String hash, Catalog catalog) {
    return Stream.concat(
        Stream.of(KEY_PREFIX + hash, ENDED_PREFIX + hash),
        Objects.requireNonNull(ancestors(require(hash, catalog), catalog)).stream()
            .map(KEY_PREFIX::concat));
  }

  static HindsightException unknown() {
    return Callers.unauthenticated("the token is not known, or was revoked");
  }

  private @Nullable Token stored(String hash, Catalog catalog) {
    String json = catalog.settings().get(KEY_PREFIX + hash);
    if (json == null) {
      return null;
    }
    Token token = parse(json);
    return catalog.settings().containsKey(ENDED_PREFIX + hash) ? token.withoutRights() : token;
  }

  /** By hash, the names of the tokens that an earlier release made. */
  Map<String, String> earlier(Catalog catalog) {
    Map<String, Token> tokens = all(catalog);
    String former = LastingSettings.FORMER_TOKEN_PREFIX;
    catalog
        .settings()
        .forEach(
            (key, json) -> {
              if (key.startsWith(former)) {
                tokens.put(key.substring(former.length()), parse(json));
              }
            });
    return tokens.entrySet().stream()
        .filter(entry -> !entry.getValue().keysByName())
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().name()));
  }

  private Token parse(String json) {
    return parsed.get(json, _ -> Json.readStored(json, Token.class));
  }

  /** Their hashes, or null if one of them is gone. */
  private @Nullable List<String> ancestors(Token token, Catalog catalog) {
    List<String> hashes = new ArrayList<>();
    for (String hash = token.parent(); hash != null; ) {
      Token parent = stored(hash, catalog);
      if (parent == null) {
        return null;
      }
      hashes.add(hash);
      hash = parent.parent();
    }
    return hashes;
  }

  /** The tokens that hold, and that the caller administers in full. */
  public List<Map<String, Object>> list(Rights rights, Catalog catalog) {
    return all(catalog).values().stream()
        .filter(token -> !token.hasExpired() && isAdministered(token, rights, catalog))
        .sorted(Comparator.comparing(Token::name))
        .map(Token::describe)
        .toList();
  }

  /** A new token's secret, which cannot be read again, and what may be told of it. */
  public record Made(String secret, Map<String, Object> description) {}

  /**
   * Stores a new token, which ends no later than its parent and has no higher limits. Only an
   * administrator of every store may pass the cluster's defaults. It waits.
   */
  public Made create(
      Caller caller,
      Rights rights,
      Catalog catalog,
      TokenOrder order,
      Limits defaults,
      List<ReadSet.Setting> grounds) {
    Grant grant = order.grant();
    grant
        .stores()
        .filter(store -> !store.equals(Grant.EVERY_STORE))
        .forEach(store -> rights.writableStore(catalog.layout(), store));
    rights.require(covers(rights, grant, catalog), "administer those stores");
    Long end = order.endSecond(Time.now());
    Token parent = find(caller.identity(), catalog);
    if (parent != null) {
      requireWithin(
          Objects.requireNonNull(ancestors(parent, catalog)).size() + 1 < MAX_GENERATIONS,
          "a token can be the 16th in a line of makers, and no more");
      Long limit = parent.endSecond();
      end = limit == null || (end != null && end < limit) ? end : limit;
    }
    Limits bounds =
        rights.admin() == Rights.ALL ? caller.limits() : caller.limits().orElse(defaults);
    Limits limits = order.limits().within(bounds).orElse(caller.limits());
    Token token =
        new Token(grant, end, caller.name(), parent == null ? null : caller.identity(), limits);
    for (Catalog known = catalog; ; known = Fiber.await(ledger.snapshot())) {
      makeRoom(grant.name(), known);
      String secret = TokenSecrets.create();
      String hash = TokenSecrets.hash(secret);
      set(storing(hash, token).onlyIf(grounds, known));
      try {
        if (!hasNamesake(hash, grant.name(), known)) {
          return new Made(secret, token.describe());
        }
        // Each that sees another steps back, and whichever looks again last goes on.
        set(removing(hash));
      } catch (HindsightException failure) {
        throw new HindsightException(
            ErrorCode.WRITE_OUTCOME_UNKNOWN,
            "the token may be stored, so revoke its name before you make it again: "
                + failure.getMessage(),
            failure);
      }
      Fiber.sleepNanos(ThreadLocalRandom.current().nextLong(MOST_PAUSE_NANOS));
    }
  }

  /** Whether another token of this name has been stored since a snapshot. */
  private boolean hasNamesake(String own, String name, Catalog since) {
    Catalog now = Fiber.await(ledger.snapshot());
    return Fiber.offload(
        now.settings().size(),
        () ->
            now.settings().keySet().stream()
                .filter(key -> key.startsWith(KEY_PREFIX) && !since.settings().containsKey(key))
                .map(key -> key.substring(KEY_PREFIX.length()))
                .filter(hash -> !hash.equals(own))
                .map(hash -> find(hash, now))
                .anyMatch(other -> other != null && other.name().equals(name)));
  }

  /**
   * Checks the name and the limits, and removes some entries that no longer serve. Since this
   * gateway's clock may be wrong, expired ones go only when room is short, the earliest first.
   */
  private void makeRoom(String name, Catalog catalog) {
    Map<String, Token> all = all(catalog);
    Set<@Nullable String> parents = new HashSet<>();
    all.values().forEach(token -> parents.add(token.parent()));
    List<String> dead = new ArrayList<>();
    boolean taken = name.equals(Grant.ROOT.name());
    for (Map.Entry<String, Token> entry : all.entrySet()) {
      Token token = entry.getValue();
      if ((token.parent() != null && ancestors(token, catalog) == null)
          || !(token.hasRights() || parents.contains(entry.getKey()))) {
        dead.add(entry.getKey());
      } else {
        taken |= token.hasRights() && !token.hasExpired() && token.name().equals(name);
      }
    }
    long characters =
        catalog.settings().entrySet().stream()
            .mapToLong(each -> QuerySettings.brief(each.getKey(), each.getValue()).length())
            .sum();
    if (dead.isEmpty() && (all.size() >= MAX_TOKENS || characters >= MAX_CHARACTERS / 10 * 9)) {
      all.entrySet().stream()
          .filter(entry -> entry.getValue().hasExpired())
          .sorted(
              Comparator.comparing(entry -> Objects.requireNonNull(entry.getValue().endSecond())))
          .forEach(entry -> dead.add(entry.getKey()));
    }
    if (taken) {
      throw new HindsightException(ErrorCode.CONFLICT, "there is already a token named " + name);
    }
    List<String> swept = dead.subList(0, Math.min(dead.size(), MAX_SWEPT));
    Stream<String> spentMarks =
        catalog.settings().keySet().stream()
            .filter(key -> key.startsWith(ENDED_PREFIX))
            .filter(key -> !all.containsKey(key.substring(ENDED_PREFIX.length())))
            .limit(MAX_SWEPT);
    Fiber.await(
        CompletableFuture.allOf(
            Stream.concat(swept.stream().map(hash -> KEY_PREFIX + hash), spentMarks)
                .map(key -> ledger.amend(new Change.Setting(key, "")))
                .toArray(CompletableFuture<?>[]::new)));
    requireWithin(all.size() - swept.size() < MAX_TOKENS, "the limit is 16,000 tokens");
    requireWithin(
        characters < MAX_CHARACTERS, "the tokens' lists of stores are over the limit of 8 MiB");
  }

  private static void requireWithin(boolean within, String limit) {
    if (!within) {
      throw new HindsightException(ErrorCode.LIMIT_EXCEEDED, limit);
    }
  }

  /** The settings that end a token, and unless {@code keepMade}, all that came from it. */
  public List<Change.Setting> revoking(
      Caller caller, Rights rights, Catalog catalog, String name, boolean keepMade) {
    if (name.equals(Grant.ROOT.name()) && root != null) {
      rights.requireAdmin();
      if (caller.isRoot()) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "revoke the root token with another that has admin on '*', so that one is left");
      }
      return root.endingAll(catalog).toList();
    }
    NavigableMap<String, Token> named = named(name, keepMade, rights, catalog);
    if (named.isEmpty()) {
      throw new HindsightException(
          ErrorCode.NOT_FOUND,
          "there is no token named "
              + name
              + (rights.admin() == Rights.ALL ? "" : " among those that you administer"));
    }
    Token own = find(caller.identity(), catalog);
    if (!keepMade
        && own != null
        && Objects.requireNonNull(ancestors(own, catalog)).stream().anyMatch(named::containsKey)) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "your own token came from %s, and would end with it; use another, or keep-made"
              .formatted(name));
    }
    return named.descendingKeySet().stream()
        .map(hash -> keepMade ? new Change.Setting(ENDED_PREFIX + hash, "ended") : removing(hash))
        .toList();
  }

  /** Tells what {@link #revoking} would end last from a later token. Empty if there is none. */
  public String targetOf(String name, boolean keepMade, Rights rights, Catalog catalog) {
    return named(name, keepMade, rights, catalog).keySet().stream().findFirst().orElse("");
  }

  /** A full revocation also reaches earlier tokens of the name, if tokens that they made remain. */
  private NavigableMap<String, Token> named(
      String name, boolean keepMade, Rights rights, Catalog catalog) {
    Map<String, Token> all = all(catalog);
    NavigableMap<String, Token> named = new TreeMap<>();
    for (Map.Entry<String, Token> entry : all.entrySet()) {
      String hash = entry.getKey();
      Token token = entry.getValue();
      if (!token.name().equals(name) || ancestors(token, catalog) == null) {
        continue;
      }
      Token asMade = parse(Objects.requireNonNull(catalog.settings().get(KEY_PREFIX + hash)));
      if (!covers(rights, asMade.grant(), catalog)) {
        if (token.hasRights() && !token.hasExpired()) {
          // Ending only an earlier namesake would pass for the end of this one.
          return new TreeMap<>();
        }
      } else if (token.hasRights()
          || (!keepMade && all.values().stream().anyMatch(made -> hash.equals(made.parent())))) {
        named.put(hash, token);
      }
    }
    return named;
  }

  /**
   * Settings under which only one new token works, named {@code admin}. A forced start goes on with
   * these, since a lost entry may have revoked any of the earlier tokens.
   */
  public static List<Change.Setting> startingOver(Set<String> rootHashes, String newSecret) {
    Grant heir = new Grant("admin", List.of(), List.of(), Grant.ROOT.admin());
    return Stream.concat(
            RootToken.ending(rootHashes.stream()),
            Stream.of(
                storing(
                    TokenSecrets.hash(newSecret),
                    new Token(heir, null, REBUILD, null, Limits.NONE))))
        .toList();
  }

  /** Whether a token that {@link #startingOver} made still works. */
  public static boolean isInForce(String secret, Catalog catalog) {
    String hash = TokenSecrets.hash(secret);
    return catalog.settings().containsKey(KEY_PREFIX + hash)
        && !catalog.settings().containsKey(ENDED_PREFIX + hash);
  }

  private static Change.Setting storing(String hash, Token token) {
    return new Change.Setting(KEY_PREFIX + hash, new String(Json.write(token), UTF_8));
  }

  private static Change.Setting removing(String hash) {
    return new Change.Setting(KEY_PREFIX + hash, "");
  }

  /** In order. It waits. */
  public void setAll(List<Change.Setting> settings) {
    boolean begun = false;
    for (Change.Setting setting : settings) {
      try {
        set(setting);
      } catch (HindsightException failure) {
        throw begun
            ? new HindsightException(
                ErrorCode.WRITE_OUTCOME_UNKNOWN, "it may be in force in part", failure)
            : failure;
      }
      begun = true;
    }
  }

  private void set(Change setting) {
    Fiber.await(ledger.amend(setting));
  }

  /** By hash. It lets other requests run meanwhile. */
  private Map<String, Token> all(Catalog catalog) {
    Map<String, Token> tokens = new HashMap<>();
    for (String key : catalog.settings().keySet()) {
      if (key.startsWith(KEY_PREFIX)) {
        String hash = key.substring(KEY_PREFIX.length());
        tokens.put(hash, Objects.requireNonNull(stored(hash, catalog)));
        if (tokens.size() % SCANNED_PER_TURN == 0) {
          Fiber.pass();
        }
      }
    }
    return tokens;
  }

  private boolean isAdministered(Token token, Rights rights, Catalog catalog) {
    return token.hasRights()
        && covers(rights, token.grant(), catalog)
        && ancestors(token, catalog) != null;
  }

  private static boolean covers(Rights rights, Grant grant, Catalog catalog) {
    return (grant.rights(catalog.layout()).read() & ~rights.admin()) == 0;
  }
}
