package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.TokenCache.Standing;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.RootHashes;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out who sent a request, and what they may do. */
public final class Callers {
  private static final Rights EVERYTHING = Grant.ROOT.rights(Layout.EMPTY);

  private final LedgerClient ledger;
  private final Tokens tokens;
  private final Policies policies;
  private final Users users;
  private final KeySalts salts;
  private final PendingRevocations pending;
  private final TokenCache tokenCache = new TokenCache();
  private final @Nullable RootToken root;

  /**
   * With no root token, callers without a token may do everything.
   *
   * @param folder the gateway's own
   */
  public Callers(LedgerClient ledger, @Nullable String rootHash, Policies policies, Path folder) {
    this.ledger = ledger;
    this.policies = policies;
    root = rootHash == null ? null : new RootToken(ledger, rootHash, folder);
    tokens = new Tokens(ledger, root);
    pending = new PendingRevocations(ledger, folder.resolve("pending-revocations"));
    users = new Users(ledger);
    salts = new KeySalts(ledger, tokens, rootHash);
  }

  /** Keeps what must outlast the gateway's process. It blocks. */
  public void heard(Catalog catalog) {
    if (root != null) {
      root.heard(catalog);
    }
    salts.noteEarlierTokens(catalog);
  }

  /** Whether the gateway has reached the ledger, which has yet to note its root token. */
  public boolean isNotingRoot() {
    Catalog latest = ledger.latest();
    return root != null && latest != null && !root.isNoted(latest);
  }

  public void keepSignOnKeysFresh() {
    SignOn signOn = ledger.latest() == null ? null : policies.latest().policy().signOn();
    if (signOn != null) {
      users.keepKeysFresh(signOn);
    }
  }

  public long failedSignOnFetches() {
    return users.failedFetches();
  }

  /** Of callers whose tokens have none of their own. */
  public Limits defaultLimits() {
    return Objects.requireNonNullElse(policies.latest().policy().limits(), Limits.NONE);
  }

  public Limits limits(Caller caller) {
    return caller.limits().orElse(policies.latest().policy().limits());
  }

  public KeySalts salts() {
    return salts;
  }

  public PendingRevocations pendingRevocations() {
    return pending;
  }

  public Tokens tokens() {
    return tokens;
  }

  /**
   * Refuses a request without a good token.
   *
   * @param snapshot is asked only if this gateway does not know the token yet
   */
  public Caller recognise(Exchange exchange, Supplier<Catalog> snapshot) {
    String header = exchange.header(HttpHeaderNames.AUTHORIZATION);
    if (header == null && root != null) {
      throw unauthenticated("send a token, as 'Authorization: Bearer TOKEN'");
    }
    Caller caller =
        header == null ? Caller.ANONYMOUS : holderOf(secretIn(header), exchange, snapshot);
    exchange.signedInAs(caller.name());
    TokenTerm.requireNotPast(caller.end());
    return caller;
  }

  public boolean isRootSecret(String text) {
    return root != null && root.has(TokenSecrets.hash(text));
  }

  private static String secretIn(String header) {
    String value = header.substring(header.indexOf(' ') + 1).strip();
    if (!header.regionMatches(true, 0, "Basic ", 0, "Basic ".length())) {
      return value;
    }
    try {
      String pair = new String(Base64.getDecoder().decode(value), UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      throw unauthenticated("the Basic credentials are not Base64");
    }
  }

  private Caller holderOf(String secret, Exchange exchange, Supplier<Catalog> snapshot) {
    if (secret.isBlank()) {
      throw unauthenticated("the token is empty");
    }
    String hash = TokenSecrets.hash(secret);
    if (root != null && root.has(hash)) {
      return new Caller(hash, EVERYTHING.name(), null);
    }
    if (secret.indexOf('.') >= 0) {
      Caller known = users.recall(hash, policies.latest().policy().signOn());
      return known != null ? known : users.verify(secret, hash, signOnAt(snapshot.get()), exchange);
    }
    Catalog latest = ledger.latest();
    Standing standing = latest == null ? null : standingOf(hash, latest);
    Token token = standing == null ? null : standing.token();
    if (token == null) {
      token = tokens.require(hash, snapshot.get());
    }
    Long end = token.endSecond();
    return new Caller(
        hash,
        token.name(),
        null,
        token.ownLimits(),
        end == null ? null : Instant.ofEpochSecond(end));
  }

  private @Nullable Standing standingOf(String hash, Catalog catalog) {
    Map<String, Standing> known = tokenCache.at(catalog);
    Standing standing = known.get(hash);
    Token token = standing == null ? tokens.find(hash, catalog) : null;
    if (token != null) {
      standing = new Standing(token, token.grant().rights(catalog.layout()));
      known.put(hash, standing);
    }
    return standing;
  }

  private SignOn signOnAt(Catalog catalog) {
    SignOn signOn = policies.at(catalog).policy().signOn();
    if (signOn == null) {
      throw unauthenticated("the token is not known, and the cluster has no sign-on");
    }
    return signOn;
  }

  /**
   * Whose idempotency keys a caller uses, and under whom an earlier try may have been recorded. A
   * token's go with its name, so that they outlive its secret, but releases before 0.3.0 kept them
   * by its identity: see {@link KeySalts}. The token that a forced start makes has the root
   * token's, and those of its name, which the token of an earlier release's rebuild had.
   */
  public List<String> keyHolders(Caller caller) {
    if (caller.isAnonymous() || caller.user() != null) {
      return List.of(caller.identity());
    }
    Catalog latest = ledger.latest();
    Token token = latest == null ? null : tokens.find(caller.identity(), latest);
    List<String> names =
        token != null && Tokens.REBUILD.equals(token.madeBy())
            ? List.of(Grant.ROOT.name(), caller.name())
            : List.of(caller.name());
    Set<String> holders = new LinkedHashSet<>();
    names.forEach(name -> holders.add("token:" + name));
    holders.add(caller.identity());
    if (latest != null) {
      names.forEach(name -> holders.addAll(KeySalts.of(name, latest)));
    }
    return List.copyOf(holders);
  }

  /** The caller's rights at a snapshot, which an anonymous caller does not need. */
  public Rights rights(Caller caller, Supplier<Catalog> snapshot) {
    if (caller.isAnonymous()) {
      return EVERYTHING;
    }
    Catalog catalog = snapshot.get();
    Provider.User user = caller.user();
    if (user != null) {
      SignOn signOn = signOnAt(catalog);
      if (!signOn.checksAs(user.signOn())) {
        throw unauthenticated("the cluster's sign-on has changed");
      }
      return signOn.rights(user.name(), user.groups(), catalog.layout());
    }
    Standing standing = standingOf(caller.identity(), catalog);
    if (standing == null && caller.isRoot()) {
      requireNonNull(root).require(catalog);
      standing = new Standing(null, EVERYTHING);
      if (root.isNoted(catalog)) {
        tokenCache.at(catalog).put(caller.identity(), standing);
      }
    }
    if (standing == null) {
      throw Tokens.unknown();
    }
    if (!pending.all().isEmpty()
        && grounds(caller, catalog).stream().anyMatch(ground -> pending.changes(ground.key()))) {
      throw beingRevoked();
    }
    return standing.rights();
  }

  /** The settings that must change before a caller loses any right. */
  public List<ReadSet.Setting> grounds(Caller caller, Catalog catalog) {
    if (caller.isAnonymous()) {
      return List.of();
    }
    Stream<String> keys =
        caller.user() != null
            ? Stream.of(Policy.KEY)
            : caller.isRoot()
                ? Stream.of(RootHashes.revoking(caller.identity()).key())
                : tokens.settingsOf(caller.identity(), catalog);
    return keys.map(key -> ReadSet.Setting.in(catalog, key)).toList();
  }

  /**
   * Whether a request has a token, and the gateway has never heard which ones hold. It refuses a
   * root token that it knows to have been revoked.
   */
  public boolean cannotCheck(Exchange exchange) {
    String header = exchange.header(HttpHeaderNames.AUTHORIZATION);
    if (header == null || ledger.latest() != null) {
      return false;
    }
    if (root != null && root.has(TokenSecrets.hash(secretIn(header)))) {
      requireRootAsLastKnown(TokenSecrets.hash(secretIn(header)));
    }
    return true;
  }

  /** It never waits, and fails if the gateway has never reached the ledger. For any thread. */
  public Rights lastKnownRights(Caller caller) {
    Catalog latest = ledger.latest();
    if (caller.isRoot()) {
      requireRootAsLastKnown(caller.identity());
    }
    if (latest == null && !caller.isAnonymous()) {
      throw new HindsightException(
          ErrorCode.LEDGER_UNREACHABLE,
          "the ledger is unreachable, so no token can be checked; 'hindsight cluster status' says why");
    }
    return caller.isRoot() ? EVERYTHING : rights(caller, () -> requireNonNull(latest));
  }

  /**
   * A failure as this caller may hear of it: see {@link HiddenNames}.
   *
   * @param caller null while it is not recognised
   */
  public HindsightException asToldTo(@Nullable Caller caller, HindsightException failure) {
    return HiddenNames.mayBeIn(failure) && !readsAll(caller)
        ? HiddenNames.removedFrom(failure)
        : failure;
  }

  private boolean readsAll(@Nullable Caller caller) {
    try {
      return caller != null && lastKnownRights(caller).readsAll();
    } catch (HindsightException _) {
      return false;
    }
  }

  /** Adds the headers that go with a 401, if that is the failure. */
  public void challenge(Exchange exchange, HindsightException failure) {
    if (failure.code() == ErrorCode.UNAUTHENTICATED && !exchange.response().isCommitted()) {
      exchange
          .response()
          .headers(
              HttpHeaderNames.WWW_AUTHENTICATE,
              Challenges.offeredTo(exchange, policies.latest().policy()));
    }
  }

  private void requireRootAsLastKnown(String hash) {
    requireNonNull(root).requireAsLastKnown();
    if (pending.changes(RootHashes.revoking(hash).key())) {
      throw beingRevoked();
    }
  }

  /** A 401 would say that no gateway will ever take the token again. */
  private static HindsightException beingRevoked() {
    return new HindsightException(ErrorCode.NOT_READY, "the token is being revoked");
  }

  static HindsightException unauthenticated(String problem) {
    return new HindsightException(ErrorCode.UNAUTHENTICATED, problem);
  }
}
