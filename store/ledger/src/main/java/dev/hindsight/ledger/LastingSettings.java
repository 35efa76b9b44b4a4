package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.QuerySettings;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.Release;
import java.util.stream.Stream;

/**
 * The settings that outlive a forced start. Any other may have been tightened by an entry that is
 * lost, and is reset.
 */
public final class LastingSettings {

  /** Of those that say how earlier releases hashed each name's idempotency keys. */
  public static final String KEY_SALT_PREFIX = "key-salt/v1/";

  public static final String TOKEN_PREFIX = "token/v1/";

  /** Of the tokens that ended amid an upgrade, before a gateway could note their salts. */
  public static final String FORMER_TOKEN_PREFIX = "former-token/v1/";

  static final String REVOKED_PREFIX = "revoked-root/";

  private LastingSettings() {}

  /** Those that are added if the first start after an upgrade is forced. They give no rights. */
  public static Stream<Change.Setting> formerTokens(Catalog catalog) {
    return catalog.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(TOKEN_PREFIX))
        .map(
            token ->
                new Change.Setting(
                    FORMER_TOKEN_PREFIX + token.getKey().substring(TOKEN_PREFIX.length()),
                    token.getValue()));
  }

  public static Stream<Change.Setting> of(Catalog catalog) {
    return catalog.settings().entrySet().stream()
        .map(setting -> new Change.Setting(setting.getKey(), setting.getValue()))
        .map(RootHashes::afterForcedStart)
        .filter(
            setting ->
                Stream.of(
                            KEY_SALT_PREFIX,
                            REVOKED_PREFIX,
                            ShardingSettings.PREFIX,
                            QuerySettings.PREFIX,
                            SchemaGraphs.SETTING,
                            Standby.SETTING)
                        .anyMatch(setting.key()::startsWith)
                    || (catalog.level() >= Release.FOURTH_LEVEL
                        && setting.key().startsWith(FollowedStores.PREFIX)));
  }
}
