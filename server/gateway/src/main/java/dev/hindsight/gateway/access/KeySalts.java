package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LastingSettings;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.RootHashes;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases before 0.3.0 hashed an idempotency key with the hash of its token's secret, and not with
 * the token's name. So that a later token of that name finds such a key, each name remembers these
 * <i>salts</i>, through revocations, forced starts and backups.
 *
 * <p>A salt is written as a line: a hash of the name, a colon, and the secret's hash. Lines with
 * the same first two digits share a setting, which bounds the number of those.
 */
public final class KeySalts {
  private static final int NAME_DIGITS = 16;

  /** Each of root's keyed writes asks under every one. */
  private static final int MOST_ROOTS = 32;

  private static final String LINE = "[0-9a-f]{" + NAME_DIGITS + "}:[0-9a-f]{64}";

  private final LedgerClient ledger;
  private final Tokens tokens;
  private final @Nullable String rootHash;
  private volatile Map<String, String> noted = Map.of();

  KeySalts(LedgerClient ledger, Tokens tokens, @Nullable String rootHash) {
    this.ledger = ledger;
    this.tokens = tokens;
    this.rootHash = rootHash;
  }

  /** The hashes of a name's earlier secrets. */
  static List<String> of(String name, Catalog catalog) {
    String start = line(name, "");
    return beside(start, catalog)
        .filter(line -> line.startsWith(start))
        .map(line -> line.substring(start.length()))
        .toList();
  }

  /**
   * A line confirms a guess at a token's name, so others' go only to who may back up everything. A
   * root token may have been set by hand, so only an admin may test guesses against its hash.
   */
  public static List<String> shownTo(Rights rights, Catalog catalog) {
    String ofRoot = line(Grant.ROOT.name(), "");
    String own = line(rights.name(), "");
    return Fiber.offload(
        catalog.settings().size(),
        () ->
            catalog.settings().entrySet().stream()
                .filter(setting -> setting.getKey().startsWith(LastingSettings.KEY_SALT_PREFIX))
                .flatMap(setting -> setting.getValue().lines())
                .filter(line -> rights.read() == Rights.ALL || line.startsWith(own))
                .filter(line -> rights.admin() == Rights.ALL || !line.startsWith(ofRoot))
                .toList());
  }

  public static void requireWellFormed(List<String> lines) {
    if (!lines.stream().allMatch(line -> line.matches(LINE))) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "the body is not salts as GET /keys gives them, one on each line");
    }
  }

  /** It must have run before a token of an earlier release is removed. It waits. */
  @SuppressWarnings("ReferenceEquality") // Settings are the same object until they change.
  public void noteEarlierTokens(Catalog catalog) {
    if (catalog.settings() == noted) {
      return;
    }
    List<String> lines = new ArrayList<>();
    tokens.earlier(catalog).forEach((hash, name) -> lines.add(line(name, hash)));
    boolean upgraded = catalog.timeline().eras().stream().limit(1).anyMatch(era -> era.after() > 0);
    if (upgraded && rootHash != null && of(Grant.ROOT.name(), catalog).isEmpty()) {
      Stream.of(Stream.of(rootHash), RootHashes.inForce(catalog), RootHashes.revoked(catalog))
          .flatMap(hashes -> hashes)
          .limit(MOST_ROOTS)
          .forEach(hash -> lines.add(line(Grant.ROOT.name(), hash)));
    }
    add(lines.stream().filter(line -> line.matches(LINE)).toList(), catalog);
    noted = catalog.settings();
  }

  /** Remembers the lines of a backup. It waits. */
  public void add(List<String> lines) {
    add(lines, Fiber.await(ledger.snapshot()));
  }

  /** It looks again, since another gateway may have written the same settings meanwhile. */
  private void add(List<String> lines, Catalog catalog) {
    Map<String, Set<String>> wanted = new HashMap<>();
    for (String line : lines) {
      wanted
          .computeIfAbsent(keyOf(line), _ -> new TreeSet<>(beside(line, catalog).toList()))
          .add(line);
    }
    CompletableFuture<?>[] changes =
        wanted.entrySet().stream()
            .map(each -> new Change.Setting(each.getKey(), String.join("\n", each.getValue())))
            .filter(setting -> !setting.value().equals(catalog.settings().get(setting.key())))
            .map(ledger::amend)
            .toArray(CompletableFuture<?>[]::new);
    if (changes.length > 0) {
      Fiber.await(CompletableFuture.allOf(changes));
      add(lines);
    }
  }

  private static String line(String name, String secretHash) {
    return TokenSecrets.hash(name).substring(0, NAME_DIGITS) + ":" + secretHash;
  }

  private static String keyOf(String line) {
    return LastingSettings.KEY_SALT_PREFIX + line.substring(0, 2);
  }

  private static Stream<String> beside(String line, Catalog catalog) {
    return catalog.settings().getOrDefault(keyOf(line), "").lines();
  }
}
