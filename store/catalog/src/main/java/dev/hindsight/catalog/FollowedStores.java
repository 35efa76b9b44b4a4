package dev.hindsight.catalog;

import dev.hindsight.core.Release;
import org.jspecify.annotations.Nullable;

/**
 * The stores that follow an outside source. Each has a setting, whose value only gateways read.
 * Such a store takes no write but a refresh, which names that setting among its reads.
 */
public final class FollowedStores {
  public static final int LEVEL = Release.THIRD_LEVEL;

  /** With a store's name, the key of its setting. */
  public static final String PREFIX = "source/v1/";

  /** Part of every refusal. */
  public static final String REFUSAL = "follows a source, and takes no other writes";

  private FollowedStores() {}

  public static boolean hasAny(Catalog catalog) {
    return catalog.hasSettingsUnder(PREFIX);
  }

  /** Why a write with these reads may not change the stores in a mask; or null. */
  public static @Nullable String objection(Catalog catalog, long stores, @Nullable ReadSet reads) {
    if (!hasAny(catalog)) {
      return null;
    }
    for (int id : Store.idsIn(stores).toArray()) {
      String name = catalog.layout().store(id).name();
      String key = PREFIX + name;
      if (catalog.settings().containsKey(key)
          && (reads == null
              || reads.settings().stream().noneMatch(read -> read.key().equals(key)))) {
        return "store %s %s; 'hindsight source remove %s' ends that".formatted(name, REFUSAL, name);
      }
    }
    return null;
  }
}
