package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.core.Time;
import dev.hindsight.query.prune.ShardRouter.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thread's knowledge of the parts whose tables answer in place of shards. */
final class PartRoutes {
  /** A part in service, with its shards and its nodes. */
  record Route(int number, List<Shard> shards, PartHolders holders) {}

  /** The routes of a store, and what they were made of. */
  private record OfStore(String setting, long epoch, List<Route> routes) {}

  private final ReplicaSelector.View view;
  private final Map<Integer, OfStore> byStore = new HashMap<>();
  private @Nullable Route[] byShard = new Route[0];
  private @Nullable Map<String, String> settings;
  private long epoch = -1;

  PartRoutes(ReplicaSelector.View view) {
    this.view = view;
  }

  /** Joins the targets of each part that has a holder to ask. They stay in the order of stores. */
  List<Destination> destinations(QueryRun run, List<Target> targets) {
    follow(run.query().catalog());
    List<Destination> destinations = new ArrayList<>(targets.size());
    for (int from = 0, to; from < targets.size(); from = to) {
      Shard shard = targets.get(from).shard();
      Route route = byShard[shard.id()];
      to = from + 1;
      while (route != null
          && to < targets.size()
          && byShard[targets.get(to).shard().id()] == route) {
        to++;
      }
      if (route != null && isUsable(run, route, shard.store())) {
        destinations.add(joined(route, targets.subList(from, to)));
      } else {
        for (Target each : targets.subList(from, to)) {
          destinations.add(new Destination(List.of(each.shard()), null, each.keys()));
        }
      }
    }
    return destinations;
  }

  /**
   * An update reads the shards, so that derived data can never spoil what is written. So does a
   * past version that the part has moved on from, since shards keep one only while it is read
   * there.
   */
  private static boolean isUsable(QueryRun run, Route route, int store) {
    Catalog catalog = run.query().catalog();
    if (run.query().transaction() != null
        || StorePart.lastCommit(catalog, route.shards) > catalog.version()) {
      return false;
    }
    if (run.avoidsTablesOf(store) || !route.holders.hasAnyToAsk(Time.nanos())) {
      run.passedOverTables(route.holders.isOutpaced());
      return false;
    }
    return true;
  }

  private static Destination joined(Route route, List<Target> targets) {
    if (targets.size() == 1) {
      return new Destination(List.of(targets.getFirst().shard()), route, targets.getFirst().keys());
    }
    List<Shard> shards = new ArrayList<>(targets.size());
    int least = Integer.MAX_VALUE;
    for (Target each : targets) {
      shards.add(each.shard());
      least = Math.min(least, each.keys()[0]);
    }
    BitSet wanted = new BitSet();
    for (Target each : targets) {
      for (int key : each.keys()) {
        wanted.set(key - least);
      }
    }
    int[] keys = new int[wanted.cardinality()];
    for (int i = 0, bit = -1; i < keys.length; i++) {
      bit = wanted.nextSetBit(bit + 1);
      keys[i] = least + bit;
    }
    return new Destination(shards, route, keys);
  }

  @SuppressWarnings("ReferenceEquality") // They are the same object until a setting changes.
  private void follow(Catalog catalog) {
    if (catalog.settings() == settings && catalog.layout().epoch() == epoch) {
      return;
    }
    settings = catalog.settings();
    epoch = catalog.layout().epoch();
    byShard = new Route[catalog.layout().shards().size()];
    for (Store store : catalog.layout().stores()) {
      for (Route route : routesOf(catalog, store.id())) {
        route.shards.forEach(shard -> byShard[shard.id()] = route);
      }
    }
  }

  /** What it has seen of a part's holders outlives the changes of other settings. */
  private List<Route> routesOf(Catalog catalog, int store) {
    String setting = catalog.settings().getOrDefault(PartPlacement.keyOf(store), "");
    OfStore known = byStore.get(store);
    if (known == null || known.epoch != epoch || !known.setting.equals(setting)) {
      List<Route> routes = new ArrayList<>();
      for (PartPlacement placed : PartPlacement.inService(catalog, store)) {
        List<Shard> shards = placed.part().shards(catalog.layout());
        routes.add(
            new Route(
                StorePart.number(shards), shards, view.holdersOfPart(placed.serving(), shards)));
      }
      known = new OfStore(setting, epoch, routes);
      byStore.put(store, known);
    }
    return known.routes;
  }
}
