package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tokens, kept in the catalog's settings as the hash of each secret and its {@link Grant}. */
public final class Tokens {
  /** The identity of a caller with no token. */
  public static final String ANONYMOUS = "";

  private static final String KEY_PREFIX = "token/v1/";
  private static final String REVOKED_ROOT_PREFIX = "revoked-root/v1/";

  /** Below the ledger's limit on settings, so that there is room to revoke the root token. */
  private static final int MAX_TOKENS = 1000;

  private final LedgerClient ledger;
  private final @Nullable String rootHash;
  private final Rights root = Grant.ROOT.rights(Layout.EMPTY);
  private final Cache<String, Grant> parsed =
      Caffeine.newBuilder().maximumSize(MAX_TOKENS).executor(Runnable::run).build();

  /** With no root token, callers without a token may do everything. */
  public Tokens(LedgerClient ledger, @Nullable String rootHash) {
    this.ledger = ledger;
    this.rootHash = rootHash;
  }

  /** The hash of the request's token, which is not checked yet, or {@link #ANONYMOUS}. */
  public static String identity(Exchange exchange) {
    String header = exchange.header(HttpHeaderNames.AUTHORIZATION);
    if (header == null) {
      return ANONYMOUS;
    }
    String value = header.substring(header.indexOf(' ') + 1).strip();
    if (header.regionMatches(true, 0, "Basic ", 0, "Basic ".length())) {
      try {
        String pair = new String(Base64.getDecoder().decode(value), UTF_8);
        value = pair.substring(pair.indexOf(':') + 1);
      } catch (IllegalArgumentException _) {
        throw unauthenticated("the Basic credentials are not Base64");
      }
    }
    return Secrets.hash(value);
  }

  /** The rights of a caller whose rights are not in the catalog, and otherwise null. */
  public @Nullable Rights fixedRights(String identity) {
    if (identity.equals(ANONYMOUS) && rootHash != null) {
      throw unauthenticated("send a token, as 'Authorization: Bearer TOKEN'");
    }
    return identity.equals(ANONYMOUS)
            || (rootHash != null
                && MessageDigest.isEqual(identity.getBytes(UTF_8), rootHash.getBytes(UTF_8)))
        ? root
        : null;
  }

  /** Refuses the root token if it has been revoked. */
  public void checkRoot(@Nullable Catalog catalog) {
    if (catalog != null && catalog.settings().containsKey(REVOKED_ROOT_PREFIX + rootHash)) {
      throw unauthenticated("the root token was revoked");
    }
  }

  public boolean isIssued(String identity, @Nullable Catalog catalog) {
    return catalog != null && catalog.settings().containsKey(KEY_PREFIX + identity);
  }

  public Rights rights(String identity, Catalog catalog) {
    String grant = catalog.settings().get(KEY_PREFIX + identity);
    if (grant == null) {
      throw unauthenticated("the token is not known, or was revoked");
    }
    return parse(grant).rights(catalog.layout());
  }

  /** The grants that the caller administers in full. */
  public List<Grant> list(Rights caller, Catalog catalog) {
    return administered(caller, catalog).values().stream()
        .sorted(Comparator.comparing(Grant::name))
        .toList();
  }

  /** Stores a new token and returns its secret, which cannot be read again. It waits. */
  public String create(Rights caller, Catalog catalog, Grant grant) {
    String name = Objects.toString(grant.name(), "");
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}") || grant.stores().findAny().isEmpty()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "a token needs a name of letters, digits, '_', '.' and '-', and at least one right");
    }
    grant
        .stores()
        .filter(store -> !store.equals(Grant.EVERY_STORE))
        .forEach(store -> caller.writableStore(catalog.layout(), store));
    caller.require(covers(caller, grant, catalog), "administer those stores");
    Collection<Grant> all = administered(root, catalog).values();
    if (name.equals(root.name()) || all.stream().anyMatch(other -> other.name().equals(name))) {
      throw new HindsightException(ErrorCode.CONFLICT, "there is already a token named " + name);
    }
    if (all.size() >= MAX_TOKENS) {
      throw new HindsightException(ErrorCode.LIMIT_EXCEEDED, "the limit is 1,000 tokens");
    }
    String secret = Secrets.create();
    set(issuing(secret, grant));
    return secret;
  }

  /** Removes a token. It waits. */
  public void revoke(Rights caller, Catalog catalog, String name) {
    if (name.equals(root.name()) && rootHash != null) {
      caller.requireAdmin();
      if (caller.name().equals(name)) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "revoke the root token with another that has admin on '*', so that one is left");
      }
      set(revokingRoot(rootHash));
      return;
    }
    Map<String, Grant> named = administered(caller, catalog);
    named.values().removeIf(grant -> !grant.name().equals(name));
    if (named.isEmpty()) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no token named " + name);
    }
    named.keySet().forEach(key -> set(new Change.Setting(key, "")));
  }

  /**
   * Settings under which only one new token works, named {@code admin}. A ledger that has lost
   * commits starts with these, since any of the earlier tokens may have been revoked.
   */
  public static List<Change.Setting> startingOver(String rootSecret, String newSecret) {
    Grant heir = new Grant("admin", List.of(), List.of(), Grant.ROOT.admin());
    return List.of(revokingRoot(Secrets.hash(rootSecret)), issuing(newSecret, heir));
  }

  private static Change.Setting issuing(String secret, Grant grant) {
    return new Change.Setting(
        KEY_PREFIX + Secrets.hash(secret), new String(Json.write(grant), UTF_8));
  }

  private static Change.Setting revokingRoot(String hash) {
    return new Change.Setting(REVOKED_ROOT_PREFIX + hash, "revoked");
  }

  private void set(Change.Setting setting) {
    Fiber.await(ledger.amend(setting));
  }

  private Map<String, Grant> administered(Rights caller, Catalog catalog) {
    Map<String, Grant> grants = new HashMap<>();
    catalog
        .settings()
        .forEach(
            (key, value) -> {
              if (key.startsWith(KEY_PREFIX) && covers(caller, parse(value), catalog)) {
                grants.put(key, parse(value));
              }
            });
    return grants;
  }

  private static boolean covers(Rights caller, Grant grant, Catalog catalog) {
    return (grant.rights(catalog.layout()).read() & ~caller.admin()) == 0;
  }

  private Grant parse(String json) {
    return parsed.get(
        json,
        _ -> {
          try {
            return Json.read(json.getBytes(UTF_8), Grant.class);
          } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
          }
        });
  }

  private static HindsightException unauthenticated(String problem) {
    return new HindsightException(ErrorCode.UNAUTHENTICATED, problem);
  }
}
