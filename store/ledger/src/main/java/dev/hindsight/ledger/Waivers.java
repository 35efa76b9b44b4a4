package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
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

  /**
   * Refuses a change of the layout that must wait for the waived stores. They may have given out
   * the next ids of shards and stores, and a voter's log may be the only proof of a write that one
   * of them has yet to apply.
   */
  public static void requireAllowed(Catalog catalog, Change change) {
    boolean waits =
        switch (change) {
          case LayoutChange.AddStore _, LayoutChange.SplitShard _ -> true;
          case LayoutChange.DropNode(int id, String node) ->
              catalog.layout().shardsOn(node).stream()
                  .anyMatch(shard -> shard.id() == id && shard.voters().contains(node));
          default -> false;
        };
    long waived = waits ? in(catalog) : 0;
    if (waived != 0) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "no shard is made and no voter leaves while "
              + explain(catalog.layout().store(Long.numberOfTrailingZeros(waived))));
    }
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
