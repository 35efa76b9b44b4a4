package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import java.util.Map;

/**
 * The shards that the ledger went on without hearing from. The catalog may lack their last commits,
 * so it proves nothing about their stores, which are neither read nor written until they confirm
 * it.
 */
public final class Waivers {
  static final String KEY = "waived/v1/";

  private Waivers() {}

  /** The mask of the waived stores. One that has been dropped since is not among them. */
  public static long in(Catalog catalog) {
    return in(catalog.layout(), catalog.settings());
  }

  static long in(Layout layout, Map<String, String> settings) {
    long stores = 0;
    for (Store store : layout.liveStores()) {
      if (firstShard(layout, store.id()).equals(settings.get(KEY + store.id()))) {
        stores |= store.mask();
      }
    }
    return stores;
  }

  /** The version at which the ledger last went on without its waived stores, or 0. */
  public static long since(Catalog catalog) {
    long waived = in(catalog);
    return waived == 0
        ? 0
        : catalog.lastCommit(
            catalog.layout().shardsOf(Long.numberOfTrailingZeros(waived)).getFirst().id());
  }

  public static Change.Setting setting(Catalog catalog, int store, boolean waived) {
    return new Change.Setting(KEY + store, waived ? firstShard(catalog.layout(), store) : "");
  }

  /** It tells a store from a later one of the same name. */
  private static String firstShard(Layout layout, int store) {
    return Integer.toString(layout.shardsOf(store).getFirst().id());
  }

  public static String explain(Store store) {
    return "store %s is unreachable: it was waived, and may hold writes that the ledger lacks; %s"
        .formatted(store.name(), advice(store));
  }

  /** The default store cannot be dropped. */
  private static String advice(Store store) {
    return store.id() == 0
        ? "start its replicas, on empty folders if their data is gone"
        : "start its replicas, or run 'cluster drop-store %s' if it is gone"
            .formatted(store.name());
  }
}
