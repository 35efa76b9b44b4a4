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
 */
public record Weighed(long through, long before) {
  static final String KEY = "weighed/v1";

  public static @Nullable Weighed in(Map<String, String> settings) {
    String value = settings.get(KEY);
    if (value == null) {
      return null;
    }
    int space = value.indexOf(' ');
    return new Weighed(
        Long.parseLong(value.substring(0, space)), Long.parseLong(value.substring(space + 1)));
  }

  public Change.Setting asSetting() {
    return new Change.Setting(KEY, through + " " + before);
  }
}
