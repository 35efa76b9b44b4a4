package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import java.util.stream.Stream;

/**
 * The root tokens that the cluster knows of, by their hashes. Gateways' root tokens may differ, so
 * each is noted in the settings as issued, and ending root revokes all that are. A revocation is
 * never removed, and outranks that note.
 */
public final class RootHashes {
  private static final String ISSUED = "issued-root/v1/";
  private static final String REVOKED = LastingSettings.REVOKED_PREFIX + "v1/";

  private RootHashes() {}

  public static Change.Setting issuing(String hash) {
    return new Change.Setting(ISSUED + hash, "issued");
  }

  public static Change.Setting revoking(String hash) {
    return new Change.Setting(REVOKED + hash, "revoked");
  }

  public static boolean isIssued(String hash, Catalog catalog) {
    return catalog.settings().containsKey(ISSUED + hash);
  }

  public static boolean isRevoked(String hash, Catalog catalog) {
    return catalog.settings().containsKey(REVOKED + hash);
  }

  /** Those that are issued, and not revoked. */
  public static Stream<String> inForce(Catalog catalog) {
    return under(ISSUED, catalog).filter(hash -> !isRevoked(hash, catalog));
  }

  public static Stream<String> revoked(Catalog catalog) {
    return under(REVOKED, catalog);
  }

  private static Stream<String> under(String prefix, Catalog catalog) {
    return catalog.settings().keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .map(key -> key.substring(prefix.length()));
  }

  /** A setting after a forced start, which revokes every issued token. */
  static Change.Setting afterForcedStart(Change.Setting setting) {
    return setting.key().startsWith(ISSUED)
        ? revoking(setting.key().substring(ISSUED.length()))
        : setting;
  }
}
