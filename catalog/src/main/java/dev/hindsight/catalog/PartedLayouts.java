package dev.hindsight.catalog;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
    List<Store> all = new ArrayList<>(present.stores());
    long taken = 0;
    for (Store store : other.stores()) {
      if (store.id() == all.size()) {
        all.add(store);
        taken |= store.mask();
      } else if ((stores & store.mask()) != 0
          && changedAt(other, store) > changedAt(present, store)) {
        taken |= store.mask();
      }
    }
    for (Shard shard : other.shards()) {
      // A store that is added again gets its old id, though the present may not know of its drop.
      if (shard.id() >= present.shards().size()
          && shard.parent() == Shard.NO_PARENT
          && !shard.isDropped()) {
        taken |= 1L << shard.store();
      }
    }
    if (taken == 0) {
      return present;
    }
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
