package dev.hindsight.copy.parts;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.KeyRange;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.copy.parts.PartLoads.Load;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how each store is cut into parts, and which nodes hold each, from what replica nodes
 * report. A part gains holders within seconds, and loses them after minutes. For one thread.
 */
final class PartPlacer {
  /** A store with fewer requests a second would not repay the memory. */
  private static final double LEAST_REQUESTS = 20;

  /** So many outlive the loss of a zone, with a holder left to hedge to. */
  private static final int USUAL_HOLDERS = 3;

  /** A gateway chooses among no more. */
  private static final int MOST_HOLDERS = 48;

  /** The share of a holder's cores past which a part gets a further one of its store's nodes. */
  private static final double OWN_SHARE = 0.025;

  /** The share past which it gets a node of another store, unless it must stay on its own. */
  private static final double GUEST_SHARE = 0.125;

  /**
   * A holder that has been silent for so long is made up for, and after the longer time dropped.
   */
  private static final long REPLACED_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long DROPPED_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A part loses holders once it has had twice as many as it needs for so long. */
  private static final long SURPLUS_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  /** A part in the making. One that is not wanted serves on until those that replace it do. */
  private static final class Draft {
    final StorePart part;
    final Set<String> own;
    final long bytes;
    final boolean isWanted;
    final Load load;
    final List<String> served;
    final List<String> holders = new ArrayList<>();

    Draft(
        StorePart part,
        Set<String> own,
        long bytes,
        boolean isWanted,
        Load load,
        @Nullable PartPlacement present) {
      this.part = part;
      this.own = own;
      this.bytes = bytes;
      this.isWanted = isWanted;
      this.load = load;
      served = present == null ? List.of() : present.serving();
      holders.addAll(present == null ? List.of() : present.holders());
    }
  }

  private final Confinement confinement;
  private final Map<String, String> zones;
  private final PartLoads loads = new PartLoads();
  private final Map<Integer, Sizes.Measure> measures = new HashMap<>();
  private final Map<String, Long> heardNanos = new HashMap<>();
  private final Map<Integer, Long> askedNanos = new HashMap<>();
  private final Map<StorePart, Long> neededNanos = new HashMap<>();

  // Of the round.
  private Map<String, TableReport> reports = Map.of();
  private boolean isOneMachine;
  private long now;

  PartPlacer(Confinement confinement, Map<String, String> zones) {
    this.confinement = confinement;
    this.zones = zones;
  }

  /**
   * Takes the reports of a round, and says whether any store may call for tables.
   *
   * @param oneMachine whether all nodes share their cores, so that another store's would add none
   */
  boolean hear(Map<String, TableReport> round, boolean oneMachine, Layout layout, long nowNanos) {
    isOneMachine = oneMachine;
    reports = round;
    now = nowNanos;
    round.keySet().forEach(node -> heardNanos.put(node, now));
    loads.hear(round.values(), layout);
    return layout.liveStores().stream()
        .anyMatch(
            store ->
                loads.atMost(new StorePart(store.id(), KeyRange.ALL)).requests() >= LEAST_REQUESTS);
  }

  /** The placements that each store should have now, by its id. */
  Map<Integer, List<PartPlacement>> decide(Catalog catalog) {
    PartNodes nodes = new PartNodes(catalog, confinement);
    List<Draft> drafts = new ArrayList<>();
    catalog.layout().liveStores().forEach(store -> drafts.addAll(draftsOf(store.id(), nodes)));
    neededNanos.keySet().retainAll(drafts.stream().map(draft -> draft.part).toList());
    // Where memory is short, it goes to the parts that save the most for each byte.
    List<Draft> ranked =
        drafts.stream()
            .sorted(Comparator.comparingDouble(draft -> -draft.load.cores() / (draft.bytes + 1.0)))
            .toList();
    NodeRoom room = new NodeRoom(reports, zones);
    ranked.forEach(draft -> keepHolders(draft, nodes, room));
    List<Draft> wanted = ranked.stream().filter(draft -> draft.isWanted).toList();
    List<String> anyNodes =
        reports.keySet().stream().filter(node -> !isLeaving(node, nodes)).toList();
    wanted.forEach(draft -> addFirstHolders(draft, anyNodes, nodes, room));
    addHoldersForLoad(wanted, anyNodes, nodes, room);

    Map<Integer, List<PartPlacement>> placements = new TreeMap<>();
    for (Store store : catalog.layout().stores()) {
      placements.put(
          store.id(),
          placementsOf(drafts.stream().filter(draft -> draft.part.store() == store.id()).toList()));
    }
    return placements;
  }

  /** The parts that are in service come first, so that gateways keep to them. */
  private List<Draft> draftsOf(int store, PartNodes nodes) {
    Catalog catalog = nodes.catalog();
    List<PartPlacement> present = PartPlacement.of(catalog, store);
    if (loads.isAsked(store) || !askedNanos.containsKey(store)) {
      askedNanos.put(store, now);
    }
    Set<String> own = nodes.own(store);
    long[] limits = answering(own).mapToLong(TableReport::limitBytes).sorted().toArray();
    if (now - askedNanos.getOrDefault(store, now) > IDLE_NANOS) {
      return List.of();
    }
    long limitBytes = limits.length == 0 ? 0 : limits[limits.length / 2];
    PartCuts cuts = new PartCuts(catalog.layout(), store, storeBytes(catalog, store), limitBytes);
    List<StorePart> wanted =
        limits.length == 0 ? lastCut(present) : cuts.keepingIfGood(lastCut(present));
    if (present.isEmpty() && !pays(store, wanted, nodes)) {
      return List.of();
    }
    Map<StorePart, PartPlacement> byPart = new LinkedHashMap<>();
    present.forEach(placed -> byPart.put(placed.part(), placed));
    return Stream.concat(
            byPart.keySet().stream().filter(part -> !wanted.contains(part)), wanted.stream())
        .map(
            part ->
                new Draft(
                    part,
                    own,
                    cuts.bytes(part),
                    wanted.contains(part),
                    loads.atMost(part),
                    byPart.get(part)))
        .toList();
  }

  /** The parts that were wanted last. They follow any that they replace. */
  private static List<StorePart> lastCut(List<PartPlacement> present) {
    List<StorePart> cut = new ArrayList<>();
    for (PartPlacement placed : present.reversed()) {
      if (cut.stream().noneMatch(placed.part()::overlaps)) {
        cut.addFirst(placed.part());
      }
    }
    return cut;
  }

  /** Tables pay if they save requests, or bring further nodes to a store that has too few. */
  private boolean pays(int store, List<StorePart> cut, PartNodes nodes) {
    return loads.atMost(new StorePart(store, KeyRange.ALL)).requests() >= LEAST_REQUESTS
        && (cut.size() < nodes.catalog().layout().shardsOf(store).size()
            || cut.stream().anyMatch(part -> guestsNeeded(part, nodes, nodes.own(store).size())));
  }

  private boolean guestsNeeded(StorePart part, PartNodes nodes, int holders) {
    return !isOneMachine
        && !nodes.isConfined(part.store())
        && reports.size() > nodes.own(part.store()).size()
        && holdersFor(loads.atLeast(part), GUEST_SHARE, nodes.own(part.store())) > holders;
  }

  /** The catalog's estimate, corrected by what the store's holders have measured. */
  private long storeBytes(Catalog catalog, int store) {
    CopyScope scope = CopyScope.whole(1L << store);
    reports.values().stream()
        .flatMap(report -> report.parts().stream())
        .filter(held -> held.part().store() == store)
        .mapToDouble(held -> held.bytes() / held.part().keys().share())
        .max()
        .ifPresent(
            real ->
                measures.put(
                    store,
                    new Sizes.Measure(
                        Sizes.bytes(catalog, scope, store, Sizes.Measure.NONE), real)));
    return Sizes.bytes(catalog, scope, store, measures.getOrDefault(store, Sizes.Measure.NONE));
  }

  private void keepHolders(Draft draft, PartNodes nodes, NodeRoom room) {
    Set<String> own = draft.own;
    int needed = Math.max(USUAL_HOLDERS, holdersFor(draft.load, OWN_SHARE, own));
    boolean needsGuests = guestsNeeded(draft.part, nodes, draft.holders.size() / 2);
    draft.holders.removeIf(
        node ->
            silenceNanos(node) > DROPPED_NANOS
                || !room.canKeep(node, draft.bytes)
                || (!own.contains(node)
                    && (nodes.isConfined(draft.part.store()) || isLeaving(node, nodes))));
    boolean hasSurplus =
        draft.holders.size() > 2 * needed || (!needsGuests && !own.containsAll(draft.holders));
    if (!hasSurplus || !neededNanos.containsKey(draft.part)) {
      neededNanos.put(draft.part, now);
    } else if (now - neededNanos.get(draft.part) > SURPLUS_NANOS) {
      // Those that came first are the best spread over zones.
      draft.holders.sort(
          Comparator.<String, Boolean>comparing(node -> !isReady(node, draft))
              .thenComparing(node -> !own.contains(node)));
      int kept =
          (int)
              Math.min(
                  needed,
                  Math.max(USUAL_HOLDERS, draft.holders.stream().filter(own::contains).count()));
      draft.holders.subList(Math.min(kept, draft.holders.size()), draft.holders.size()).clear();
      neededNanos.put(draft.part, now);
    }
    draft.holders.forEach(
        node -> room.give(node, draft.bytes, draft.load.cores() / draft.holders.size()));
  }

  private static boolean isLeaving(String node, PartNodes nodes) {
    return new ShardingSettings(nodes.catalog()).isDrained(node);
  }

  /** A lone holder would get the load of all the store's nodes, and could not be hedged. */
  private void addFirstHolders(Draft draft, List<String> anyNodes, PartNodes nodes, NodeRoom room) {
    Set<String> own = draft.own;
    long zoneCount = own.stream().map(room::zone).distinct().count();
    boolean isNew = draft.holders.isEmpty();
    for (long lacking =
            Math.max(USUAL_HOLDERS, zoneCount) - liveHolders(draft).filter(own::contains).count();
        lacking > 0;
        lacking--) {
      addHolder(draft, own, room);
    }
    // Its own nodes' memory may all have gone to other stores, which were asked sooner.
    boolean takesGuests = guestsNeeded(draft.part, nodes, own.size());
    while (takesGuests && draft.holders.size() < USUAL_HOLDERS) {
      takesGuests = addHolder(draft, anyNodes, room);
    }
    if (isNew && draft.holders.size() < Math.min(2, own.size())) {
      draft.holders.forEach(node -> room.give(node, -draft.bytes, 0));
      draft.holders.clear();
    }
  }

  /** One at a time, each to the part whose holders have the most to do. */
  private void addHoldersForLoad(
      List<Draft> wanted, List<String> anyNodes, PartNodes nodes, NodeRoom room) {
    Queue<Draft> busiest =
        new PriorityQueue<>(
            Comparator.comparingDouble(draft -> -draft.load.cores() / draft.holders.size()));
    wanted.stream().filter(draft -> !draft.holders.isEmpty()).forEach(busiest::add);
    for (Draft draft; (draft = busiest.poll()) != null; ) {
      int count = (int) liveHolders(draft).count();
      if ((count < holdersFor(draft.load, OWN_SHARE, draft.own)
              && addHolder(draft, draft.own, room))
          || (guestsNeeded(draft.part, nodes, count) && addHolder(draft, anyNodes, room))) {
        busiest.add(draft);
      }
    }
  }

  private Stream<String> liveHolders(Draft draft) {
    return draft.holders.stream().filter(node -> silenceNanos(node) <= REPLACED_NANOS);
  }

  private boolean addHolder(Draft draft, Collection<String> candidates, NodeRoom room) {
    Optional<String> next =
        draft.holders.size() < MOST_HOLDERS
            ? room.best(candidates, draft.holders, draft.bytes)
            : Optional.empty();
    next.ifPresent(
        node -> {
          draft.holders.add(node);
          room.give(
              node,
              draft.bytes,
              draft.load.cores() / Math.max(USUAL_HOLDERS, draft.holders.size()));
        });
    return next.isPresent();
  }

  private int holdersFor(Load load, double share, Set<String> own) {
    double cores =
        answering(own).mapToInt(TableReport::cores).average().orElse(Double.POSITIVE_INFINITY);
    return (int) Math.ceil(load.cores() / (share * cores));
  }

  private List<PartPlacement> placementsOf(List<Draft> drafts) {
    List<Draft> wanted = drafts.stream().filter(draft -> draft.isWanted).toList();
    // A part that is replaced also goes if its memory is what the new ones lack.
    boolean replaced =
        wanted.stream().allMatch(draft -> !servingOf(draft).isEmpty())
            || wanted.stream().anyMatch(draft -> draft.holders.isEmpty());
    List<PartPlacement> placements = new ArrayList<>();
    for (Draft draft : drafts) {
      List<String> serving = servingOf(draft);
      if (!draft.holders.isEmpty() && (draft.isWanted || (!replaced && !serving.isEmpty()))) {
        placements.add(
            new PartPlacement(
                draft.part,
                serving,
                draft.holders.stream().filter(node -> !serving.contains(node)).toList()));
      }
    }
    return placements;
  }

  /**
   * A part goes into service once half of its holders have it, so that the first is not swamped.
   */
  private List<String> servingOf(Draft draft) {
    List<String> ready = draft.holders.stream().filter(node -> isReady(node, draft)).toList();
    return draft.served.isEmpty() && 2L * ready.size() < answering(draft.holders).count()
        ? List.of()
        : ready;
  }

  /** Gateways avoid a silent holder by themselves, and need no word when it is back. */
  private boolean isReady(String node, Draft draft) {
    TableReport report = reports.get(node);
    return report == null
        ? draft.served.contains(node) && silenceNanos(node) <= REPLACED_NANOS
        : report.parts().stream()
            .anyMatch(held -> held.part().equals(draft.part) && held.isServing());
  }

  private Stream<TableReport> answering(Collection<String> nodes) {
    return nodes.stream().flatMap(node -> Stream.ofNullable(reports.get(node)));
  }

  /** A planner that has just taken over counts from then. */
  private long silenceNanos(String node) {
    return now - heardNanos.computeIfAbsent(node, _ -> now);
  }
}
