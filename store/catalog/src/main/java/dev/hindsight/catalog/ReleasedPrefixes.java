package dev.hindsight.catalog;

import dev.hindsight.catalog.GraphHomes.Claim;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/** The last prefixes that stores have given up, kept among the settings for a rollback to claim. */
public final class ReleasedPrefixes {
  public static final String KEY = "released/v1/";

  private record Released(Claim claim, long version) {}

  private ReleasedPrefixes() {}

  /** Those that a store has given up since a version. */
  public static List<Claim> after(Catalog catalog, int store, long version) {
    return all(catalog.settings())
        .filter(each -> each.claim.store() == store && each.version > version)
        .map(Released::claim)
        .toList();
  }

  /** The settings after a version that has emptied stores. */
  static TreePMap<String, String> noting(
      TreePMap<String, String> settings, GraphHomes before, GraphHomes after, long version) {
    TreePMap<String, String> next = settings;
    List<Claim> kept = after.claims();
    for (Claim claim : before.claims()) {
      next = kept.contains(claim) ? next : next.plus(key(claim), Long.toString(version));
    }
    return next.minusAll(
        all(next)
            .sorted(Comparator.comparingLong(Released::version).reversed())
            .skip(GraphHomes.MAX_PREFIXES)
            .map(each -> key(each.claim))
            .toList());
  }

  private static String key(Claim claim) {
    return KEY + claim.store() + "/" + claim.prefix();
  }

  private static Stream<Released> all(Map<String, String> settings) {
    return settings.entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(KEY))
        .map(
            setting -> {
              String[] parts = setting.getKey().substring(KEY.length()).split("/", 2);
              return new Released(
                  new Claim(GraphPrefix.parse(parts[1]), Integer.parseInt(parts[0])),
                  Long.parseLong(setting.getValue()));
            });
  }
}
