package dev.hindsight.ledger;

import dev.hindsight.catalog.Change;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How much of the lost history a rebuild knew when it went on without a store. The dossiers of that
 * store may reach further. No home changes during a {@linkplain Waivers waiver}, so the next
 * rebuild can simply take the homes that reach furthest. It is a setting of the catalog.
 *
 * @param through the homes are as of this version
 * @param before the versions of the lost histories lie before this one
 * @param owing whether it knew of commits that may be a waived store's. It kept their idempotency
 *     keys, and only another rebuild can finish them
 */
public record Weighed(long through, long before, boolean owing) {
  static final String KEY = "weighed/v1";

  public static @Nullable Weighed in(Map<String, String> settings) {
    String value = settings.get(KEY);
    if (value == null) {
      return null;
    }
    String[] parts = value.split(" ", 3);
    return new Weighed(
        Long.parseLong(parts[0]), Long.parseLong(parts[1]), Boolean.parseBoolean(parts[2]));
  }

  public Change.Setting asSetting() {
    return new Change.Setting(KEY, through + " " + before + " " + owing);
  }
}
