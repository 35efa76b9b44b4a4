package dev.hindsight.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * The stores that {@code --no-copy} keeps on their own nodes. Only an operator gives one of them a
 * further node. The ledger has the list too, since a node reads its configuration only once.
 */
public record Confinement(List<String> stores) {
  public static final Confinement NONE = new Confinement(List.of());

  private static final String SETTING = ShardingSettings.PREFIX + "no-copy";

  private static final String INHERITED = Standby.SETTING + "/no-copy/";

  /** Of the setting which says that a standby lists a store only because its primary does. */
  public static String inheritedKey(String store) {
    return INHERITED + store;
  }

  /** The stores that have that setting. */
  public static List<String> inheritedIn(Catalog catalog) {
    return catalog.layout().stores().stream()
        .map(Store::name)
        .filter(name -> catalog.settings().containsKey(inheritedKey(name)))
        .distinct()
        .toList();
  }

  /** With those that the ledger lists at a snapshot. */
  public Confinement asOf(Catalog catalog) {
    String listed = catalog.settings().get(SETTING);
    return listed == null || listed.isEmpty()
        ? this
        : new Confinement(
            Stream.concat(stores.stream(), Stream.of(listed.split(" "))).distinct().toList());
  }

  public Change.Setting asSetting() {
    return new Change.Setting(SETTING, String.join(" ", stores));
  }

  public long mask(Layout layout) {
    return stores.isEmpty()
        ? 0
        : layout.stores().stream()
            .filter(store -> stores.contains(store.name()))
            .mapToLong(Store::mask)
            .sum();
  }

  /** Whether a node that nobody has named may be given a replica of the shard. */
  public boolean allows(Layout layout, Shard shard, String node) {
    return !stores.contains(layout.store(shard.store()).name())
        || layout.shardsOf(shard.store()).stream()
            .anyMatch(own -> own.nodes().contains(node) && !own.isMirror(node));
  }

  /** The same for a move, which takes along the mirrors that the shard's store hosts. */
  public boolean allowsMove(Layout layout, Shard shard, String from, String to) {
    Shard.Follower mirror = new Shard.Follower(from, shard.store());
    return allows(layout, shard, to)
        && layout.shardsOn(from).stream()
            .filter(other -> !other.retired() && other.followers().contains(mirror))
            .allMatch(other -> allows(layout, other, to));
  }
}
