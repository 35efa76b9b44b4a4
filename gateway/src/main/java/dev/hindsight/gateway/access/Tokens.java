package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's own tokens, kept in the catalog's settings under the hash of each secret. A token
 * holds only while its parent is there, so removing one entry revokes all that came from it.
 */
public final class Tokens {
  private static final String KEY_PREFIX = "token/v1/";
  private static final String REVOKED_ROOT_PREFIX = "revoked-root/v1/";

  /** Below the ledger's limit on settings, so that there is room to revoke the root token. */
  private static final int MAX_TOKENS = 16_000;

  private static final int MAX_CHARACTERS = 8 << 20;
  private static final int MAX_GENERATIONS = 16;
  private static final int MAX_SWEPT = 64;
  private static final int SCANNED_PER_TURN = 1024;

  private final LedgerClient ledger;
  private final @Nullable String rootHash;
  private final Cache<String, Token> parsed =
      Caffeine.newBuilder().maximumSize(2 * MAX_TOKENS).executor(Runnable::run).build();

  Tokens(LedgerClient ledger, @Nullable String rootHash) {
    this.ledger = ledger;
    this.rootHash = rootHash;
  }

  /** Refuses the root token if it has been revoked. */
  void checkRoot(Catalog catalog) {
    if (catalog.settings().containsKey(REVOKED_ROOT_PREFIX + rootHash)) {
      throw Callers.unauthenticated("the root token was revoked");
    }
  }

  /** The token, unless it has been revoked. It may have expired. */
  @Nullable Token find(String hash, Catalog catalog) {
    Token token = stored(hash, catalog);
    return token != null && token.hasRights() && ancestors(token, catalog) != null ? token : null;
  }

  Token require(String hash, Catalog catalog) {
    Token token = find(hash, catalog);
    if (token == null) {
      throw Callers.unauthenticated("the token is not known, or was revoked");
    }
    return token;
  }

  private @Nullable Token stored(String hash, Catalog catalog) {
    String json = catalog.settings().get(KEY_PREFIX + hash);
    return json == null ? null : parse(json);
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

  /** The tokens that the caller administers in full. */
  public List<Map<String, Object>> list(Rights rights, Catalog catalog) {
    return all(catalog).values().stream()
        .filter(token -> isAdministered(token, rights, catalog))
        .sorted(Comparator.comparing(Token::name))
        .map(Token::describe)
        .toList();
  }

  /** A new token's secret, which cannot be read again, and what may be told of it. */
  public record Made(String secret, Map<String, Object> description) {}

  /** Stores a new token, which ends no later than its parent. It waits. */
  public Made create(Caller caller, Rights rights, Catalog catalog, TokenOrder order) {
    Grant grant = order.grant();
    grant
        .stores()
        .filter(store -> !store.equals(Grant.EVERY_STORE))
        .forEach(store -> rights.writableStore(catalog.layout(), store));
    rights.require(covers(rights, grant, catalog), "administer those stores");
    Long end = order.endSecond(Instant.now());
    Token parent = find(caller.identity(), catalog);
    if (parent != null) {
      requireWithin(
          Objects.requireNonNull(ancestors(parent, catalog)).size() + 1 < MAX_GENERATIONS,
          "a token can be the 16th in a line of makers, and no more");
      Long limit = parent.endSecond();
      end = limit == null || (end != null && end < limit) ? end : limit;
    }
    makeRoom(grant.name(), catalog);
    Token token = new Token(grant, end, caller.name(), parent == null ? null : caller.identity());
    String secret = TokenSecrets.create();
    set(storing(TokenSecrets.hash(secret), token));
    return new Made(secret, token.describe());
  }

  /** Checks the name and the limits, and removes some entries that no longer serve. */
  private void makeRoom(String name, Catalog catalog) {
    Map<String, Token> all = all(catalog);
    Set<@Nullable String> parents = new HashSet<>();
    all.values().forEach(token -> parents.add(token.parent()));
    List<String> dead = new ArrayList<>();
    boolean taken = name.equals(Grant.ROOT.name());
    for (Map.Entry<String, Token> entry : all.entrySet()) {
      Token token = entry.getValue();
      if (token.hasExpired()
          || (token.parent() != null && ancestors(token, catalog) == null)
          || !(token.hasRights() || parents.contains(entry.getKey()))) {
        dead.add(token.name().equals(name) ? 0 : dead.size(), entry.getKey());
      } else {
        taken |= token.hasRights() && token.name().equals(name);
      }
    }
    if (taken) {
      throw new HindsightException(ErrorCode.CONFLICT, "there is already a token named " + name);
    }
    List<String> swept = dead.subList(0, Math.min(dead.size(), MAX_SWEPT));
    Fiber.await(
        CompletableFuture.allOf(
            swept.stream()
                .map(hash -> ledger.amend(removing(hash)))
                .toArray(CompletableFuture<?>[]::new)));
    requireWithin(all.size() - swept.size() < MAX_TOKENS, "the limit is 16,000 tokens");
    requireWithin(
        catalog.settings().values().stream().mapToLong(String::length).sum() < MAX_CHARACTERS,
        "the tokens' lists of stores are over the limit of 8 MiB");
  }

  private static void requireWithin(boolean within, String limit) {
    if (!within) {
      throw new HindsightException(ErrorCode.LIMIT_EXCEEDED, limit);
    }
  }

  /** Ends a token, and unless {@code keepMade}, all that came from it. It waits. */
  public void revoke(Caller caller, Rights rights, Catalog catalog, String name, boolean keepMade) {
    if (name.equals(Grant.ROOT.name()) && rootHash != null) {
      rights.requireAdmin();
      if (caller.isRoot()) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "revoke the root token with another that has admin on '*', so that one is left");
      }
      set(revokingRoot(rootHash));
      return;
    }
    Map<String, Token> named = all(catalog);
    named
        .values()
        .removeIf(token -> !token.name().equals(name) || !isAdministered(token, rights, catalog));
    if (named.isEmpty()) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no token named " + name);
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
    named.forEach(
        (hash, token) -> set(keepMade ? storing(hash, token.withoutRights()) : removing(hash)));
  }

  /**
   * Settings under which only one new token works, named {@code admin}. A ledger that has lost
   * commits starts with these, since any of the earlier tokens may have been revoked.
   */
  public static List<Change.Setting> startingOver(String rootSecret, String newSecret) {
    Grant heir = new Grant("admin", List.of(), List.of(), Grant.ROOT.admin());
    return List.of(
        revokingRoot(TokenSecrets.hash(rootSecret)),
        storing(TokenSecrets.hash(newSecret), new Token(heir, null, null, null)));
  }

  private static Change.Setting storing(String hash, Token token) {
    return new Change.Setting(KEY_PREFIX + hash, new String(Json.write(token), UTF_8));
  }

  private static Change.Setting removing(String hash) {
    return new Change.Setting(KEY_PREFIX + hash, "");
  }

  private static Change.Setting revokingRoot(String hash) {
    return new Change.Setting(REVOKED_ROOT_PREFIX + hash, "revoked");
  }

  private void set(Change.Setting setting) {
    Fiber.await(ledger.amend(setting));
  }

  /** By hash. It lets other requests run meanwhile. */
  private Map<String, Token> all(Catalog catalog) {
    Map<String, Token> tokens = new HashMap<>();
    for (Map.Entry<String, String> setting : catalog.settings().entrySet()) {
      if (setting.getKey().startsWith(KEY_PREFIX)) {
        tokens.put(setting.getKey().substring(KEY_PREFIX.length()), parse(setting.getValue()));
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
