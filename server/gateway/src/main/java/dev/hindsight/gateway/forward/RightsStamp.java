package dev.hindsight.gateway.forward;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.QuerySettings;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.Encoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A digest of all in a catalog that decides anyone's rights, or what a name's query is. Where two
 * catalogs have the same, the rights that were found on one hold on the other. For any thread.
 */
final class RightsStamp {
  private record Stamped(Map<String, String> settings, Layout layout, byte[] digest) {}

  private volatile @Nullable Stamped last;

  byte[] of(Catalog catalog) {
    Stamped known = last;
    if (known == null || known.settings != catalog.settings() || known.layout != catalog.layout()) {
      known = new Stamped(catalog.settings(), catalog.layout(), digest(catalog));
      last = known;
    }
    return known.digest;
  }

  private static byte[] digest(Catalog catalog) {
    Encoder out = new Encoder();
    catalog.layout().encode(out);
    Map<String, String> settings = new TreeMap<>(catalog.settings());
    settings.remove(Standby.SETTING); // It changes with each of a standby's writes.
    settings.forEach((key, value) -> out.string(key).string(QuerySettings.brief(key, value)));
    try {
      return MessageDigest.getInstance("SHA-256").digest(out.toBytes());
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
