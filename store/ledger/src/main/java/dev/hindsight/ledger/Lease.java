package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The start of a setting that lasts only for a time: an update's right of way. Its value is in
 * Base64. The ledger's leader removes it when its time is up, since its owner may have died.
 *
 * @param version tells one lease of an owner from the next
 * @param nanos counted from when a process first sees it, so no clocks need agree
 */
public record Lease(long version, long owner, long nanos) {
  public static final String SETTING = "right-of-way";
  public static final long LONGEST_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final List<String> SETTINGS =
      Stream.concat(
              Stream.of(SETTING),
              IntStream.range(0, Store.MAX_STORES).mapToObj(store -> SETTING + "/" + store))
          .toList();

  public Lease {
    nanos = Math.min(nanos, LONGEST_NANOS);
  }

  /**
   * The setting for a caller who reads these stores. Callers with no store in common never share
   * one, so they never wait for each other.
   */
  public static String settingFor(long visible) {
    return visible == ReadSet.ALL_STORES
        ? SETTING
        : SETTINGS.get(1 + Long.numberOfTrailingZeros(visible));
  }

  /** All that a catalog may have, in a fixed order. */
  public static List<String> settingsOf(Catalog catalog) {
    return SETTINGS.subList(0, 1 + catalog.layout().stores().size());
  }

  public Encoder encode() {
    return new Encoder().fixed(version).fixed(owner).number(nanos);
  }

  public static Lease decode(Decoder in) {
    return new Lease(in.fixed(), in.fixed(), in.number());
  }
}
