package dev.hindsight.catalog;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Joins the layouts of two histories that have parted. One went on without some stores, and has
 * neither changed those nor given out new ids. The other may have done both.
 */
public final class PartedLayouts {
  private PartedLayouts() {}

  /**
   * The present layout, with the stores that it lacks and with what the other knows later of some.
   * It keeps its epoch.
   *
   * @param stores the mask of those that it went on without
   */
  public static Layout join(Layout present, long stores, Layout other) {
    return taking(
        present,
        other,
        store ->
            isNew(present, other, store)
                || ((stores & store.mask()) != 0
                    && changedAt(other, store) > changedAt(present, store)));
  }

  /** Whether it was added, or added again under its old id, in the other history alone. */
  private static boolean isNew(Layout present, Layout other, Store store) {
    return store.id() >= present.stores().size()
        || other.shards().stream()
            .skip(present.shards().size())
            .anyMatch(
                shard ->
                    shard.store() == store.id()
                        && shard.parent() == Shard.NO_PARENT
                        && !shard.isDropped());
  }

  /**
   * The present layout, without the stores that the other has dropped. It keeps its epoch.
   *
   * @param stores the mask of those that may go: a write outweighs a drop
   */
  public static Layout withDropsOf(Layout other, long stores, Layout present) {
    return taking(
        present,
        other,
        store -> {
          List<Shard> live =
              present.liveStores().contains(store) ? present.shardsOf(store.id()) : List.of();
          return (stores & store.mask()) != 0
              && !live.isEmpty()
              && live.stream().allMatch(shard -> isDroppedIn(other, shard));
        });
  }

  private static boolean isDroppedIn(Layout layout, Shard shard) {
    return shard.id() < layout.shards().size()
        && layout.shard(shard.id()).isDropped()
        && mayBecome(shard, layout.shard(shard.id()));
  }

  private static Layout taking(Layout present, Layout other, Predicate<Store> wanted) {
    long taken =
        other.stores().stream().filter(wanted).mapToLong(Store::mask).reduce(0, (a, b) -> a | b);
    if (taken == 0) {
      return present;
    }
    List<Store> all = new ArrayList<>(present.stores());
    other.stores().stream().skip(all.size()).forEach(all::add);
    List<Shard> shards = new ArrayList<>(present.shards());
    for (Shard shard : other.shards()) {
      boolean takes = (taken >>> shard.store() & 1) != 0;
      if (shard.id() == shards.size()) {
        shards.add(takes ? shard : shard.dropped());
      } else if (takes && shards.get(shard.id()).store() == shard.store()) {
        shards.set(shard.id(), shard);
      } else if (takes) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "an earlier release gave shard %d to two stores; waive and drop %s, and restore it from a backup"
                .formatted(shard.id(), other.store(shard.store()).name()));
      }
    }
    Map<String, String> addresses = new TreeMap<>(other.addresses());
    addresses.putAll(present.addresses());
    return new Layout(present.epoch(), all, shards, addresses);
  }

  /**
   * The one with the higher epoch, unless the other cannot have come from the present one. It is
   * then of a lost history, whose epochs say nothing.
   */
  public static Layout later(Layout present, Layout other) {
    return other.epoch() > present.epoch()
            && other.shards().size() >= present.shards().size()
            && present.shards().stream()
                .allMatch(shard -> mayBecome(shard, other.shard(shard.id())))
        ? other
        : present;
  }

  private static boolean mayBecome(Shard shard, Shard later) {
    return shard.store() == later.store()
        && shard.fromKey() == later.fromKey()
        && shard.toKey() == later.toKey()
        && (later.retired() || !shard.retired())
        && (later.isDropped() || !shard.isDropped());
  }

  /** The epoch in which a store last got other shards or voters. */
  private static long changedAt(Layout layout, Store store) {
    return layout.shardsOf(store.id()).stream().mapToLong(Shard::epoch).max().orElse(0);
  }
}
