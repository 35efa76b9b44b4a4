package dev.hindsight.node.config;

import dev.hindsight.ledger.relay.RelayTier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node plays what. The members of a group (a shard's replicas, the ledger, the
 * planners, the gateways) always go to different nodes, and to different zones as far as there are
 * zones.
 */
public final class RolePlacement {
  /** Gives a node its addresses once its roles are known. */
  public interface Addressing {
    NodeConfig of(int index, String name, List<Role> roles);
  }

  /**
   * A node that can take roles.
   *
   * @param cores 0 if unknown
   */
  public record Site(String name, String zone, int cores) {
    public Site(String name, String zone) {
      this(name, zone, 0);
    }
  }

  private static final class Slot {
    final Site site;
    final Set<Role> roles = EnumSet.noneOf(Role.class);
    final Set<String> groups = new HashSet<>();
    int load;
    int replicas;

    Slot(Site site) {
      this.site = site;
    }

    Slot take(Role role, String group) {
      roles.add(role);
      groups.add(group);
      load += weight(role);
      return this;
    }
  }

  /** With this many machines, ledger members and relays have theirs to themselves. */
  private static final int LEAST_FOR_OWN_MACHINES = 10;

  /** With fewer, two more such members would take too much from the gateways. */
  private static final int LEAST_FOR_FIVE_MEMBERS = 24;

  /**
   * With this many, so have replicas and planners. The gateways' memory then all goes to serving
   * copies. See journal/layouts.md.
   */
  private static final int LEAST_FOR_STORE_MACHINES = 100;

  /** More of one store's shards on a node would gather too much of a busy store's work there. */
  private static final int MOST_TOGETHER = 4;

  /** A node's shards come in at least this many runs, so that busy and idle stores mix. */
  private static final int LEAST_RUNS = 3;

  /** A ledger member gains nothing by more. See journal/direct-rounds.md. */
  private static final int MEMBER_CORES = 8;

  private static final int SET_APART = Integer.MAX_VALUE / 2;

  /**
   * How neighbouring shards share nodes. A query asks most shards of a store at once, and those on
   * one node cost one packet. See journal/rounds.md.
   *
   * @param together how many in a row go to the same nodes
   * @param fullLoad the load at which a node has its share
   */
  private record Packing(int together, int fullLoad) {}

  private final List<Slot> slots = new ArrayList<>();
  private final boolean packed;

  private RolePlacement(List<Site> sites) {
    sites.forEach(site -> slots.add(new Slot(site)));
    packed = !sites.isEmpty();
  }

  /**
   * Places a new cluster.
   *
   * @param sites the nodes to pack the roles into, or none to give each role a node of its own
   * @param tls whether these are real machines, which get five ledger members if there is room, and
   *     a gateway on every machine that the ledger does not need
   */
  public static ClusterConfig place(
      Topology topology, List<Site> sites, boolean tls, Settings settings, Addressing addressing) {
    RolePlacement placement = new RolePlacement(sites);
    int room = sites.isEmpty() ? Integer.MAX_VALUE : sites.size();
    int ledgers = room < 3 ? 1 : (room >= 5 && (tls || topology.replicas() >= 5)) ? 5 : 3;
    boolean apart = tls && topology.gateways() == null && room >= LEAST_FOR_OWN_MACHINES;
    ledgers = or(topology.ledgers(), apart && room < LEAST_FOR_FIVE_MEMBERS ? 3 : ledgers);
    int storeMachines =
        tls && room >= LEAST_FOR_STORE_MACHINES ? Math.max(topology.replicas(), 12 + room / 20) : 0;
    int gateways =
        or(
            topology.gateways(),
            !tls ? Math.min(2, room) : apart ? room - ledgers - storeMachines : room);
    int relays = or(topology.relays(), RelayTier.sizeFor(gateways));
    gateways -= apart ? relays : 0;
    if (sites.stream().mapToInt(Site::cores).distinct().count() > 1) {
      placement.spreadBySize(Role.LEDGER, ledgers, MEMBER_CORES);
      placement.spreadBySize(Role.GATEWAY, gateways, Integer.MAX_VALUE);
      placement.spreadBySize(Role.RELAY, relays, Integer.MAX_VALUE);
    } else {
      placement.spread(Role.GATEWAY, gateways);
      placement.spread(Role.LEDGER, ledgers);
      placement.spread(Role.RELAY, relays);
    }

    long unused = placement.slots.stream().filter(slot -> slot.roles.isEmpty()).count();
    if (apart || (storeMachines > 0 && unused >= storeMachines)) {
      placement.slots.stream()
          .filter(
              slot ->
                  storeMachines > 0 ? !slot.roles.isEmpty() : !slot.roles.contains(Role.GATEWAY))
          .forEach(slot -> slot.load = SET_APART);
    }
    placement.spread(Role.PLANNER, or(topology.planners(), Math.min(3, room)));
    List<List<Slot>> cells = placement.cells(topology.cells());
    Packing packing = placement.packing(topology);
    List<ClusterConfig.StoreConfig> stores = new ArrayList<>();
    for (String store : topology.stores()) {
      stores.add(
          cells.isEmpty()
              ? placement.spread(store, topology, packing)
              : inCells(store, topology, cells));
    }
    List<NodeConfig> nodes = new ArrayList<>();
    for (Slot slot : placement.slots) {
      // A node with nothing to do yet can take shards later.
      List<Role> roles = slot.roles.isEmpty() ? List.of(Role.REPLICA) : List.copyOf(slot.roles);
      nodes.add(addressing.of(nodes.size(), slot.site.name(), roles));
    }
    ClusterConfig config =
        new ClusterConfig(
            ClusterConfig.FORMAT,
            UUID.randomUUID().toString(),
            tls,
            settings,
            stores,
            topology.mirrors(),
            nodes,
            cells.stream().map(RolePlacement::names).toList());
    config.firstLayout();
    return config;
  }

  /** Followed by a number, this names a process that holds one replica of the shard. */
  public static String replicaPrefix(String store, int shard) {
    return store + "-s" + shard + "-r";
  }

  private static int or(@Nullable Integer given, int otherwise) {
    return given == null ? otherwise : given;
  }

  private Packing packing(Topology topology) {
    int replicas =
        topology.replicas() * topology.stores().stream().mapToInt(topology::shardsOf).sum();
    int[] loads =
        slots.stream().mapToInt(slot -> slot.load).filter(load -> load < SET_APART).toArray();
    return !packed || loads.length == 0
        ? new Packing(1, 0)
        : new Packing(
            Math.clamp(replicas / loads.length / LEAST_RUNS, 1, MOST_TOGETHER),
            Math.ceilDiv(replicas + IntStream.of(loads).sum(), loads.length));
  }

  private ClusterConfig.StoreConfig spread(String store, Topology topology, Packing packing) {
    List<List<String>> shards = new ArrayList<>();
    List<Slot> last = List.of();
    for (int shard = 0; shard < topology.shardsOf(store); shard++) {
      List<Slot> kept =
          shard % packing.together == 0
              ? List.of()
              : last.stream().filter(slot -> slot.load < packing.fullLoad).toList();
      last = spread(Role.REPLICA, topology.replicas(), kept, store, replicaPrefix(store, shard));
      shards.add(names(last));
    }
    return new ClusterConfig.StoreConfig(store, shards, List.of());
  }

  /** Deals out the gateways and the nodes with no role, within zones if there are few enough. */
  private List<List<Slot>> cells(int count) {
    List<List<Slot>> cells = Stream.<List<Slot>>generate(ArrayList::new).limit(count).toList();
    if (count == 0) {
      return cells;
    }
    List<String> zones = slots.stream().map(slot -> slot.site.zone()).distinct().toList();
    int groups = zones.size() <= count ? zones.size() : 1;
    for (Set<Role> roles : List.of(Set.<Role>of(), Set.of(Role.GATEWAY))) {
      for (int group = 0; group < groups; group++) {
        int cell = group;
        for (Slot slot : slots) {
          if (slot.roles.equals(roles) && zones.indexOf(slot.site.zone()) % groups == group) {
            cells.get(cell).add(slot);
            cell = cell + groups < count ? cell + groups : group;
          }
        }
      }
      Usage.require(
          cells.stream().noneMatch(List::isEmpty),
          "each of the " + count + " cells needs a node that has no other role, for its replicas");
    }
    return cells;
  }

  /** Gives each cell one replica of each shard. Those that do not vote follow. */
  private static ClusterConfig.StoreConfig inCells(
      String store, Topology topology, List<List<Slot>> cells) {
    List<List<String>> voters = new ArrayList<>();
    List<List<String>> followers = new ArrayList<>();
    for (int shard = 0; shard < topology.shardsOf(store); shard++) {
      List<Slot> holders = new ArrayList<>();
      for (List<Slot> cell : cells) {
        Slot holder =
            cell.stream()
                .filter(slot -> !slot.roles.contains(Role.GATEWAY))
                .min(Comparator.comparingInt(slot -> slot.replicas))
                .orElseThrow();
        holder.replicas++;
        holders.add(holder);
      }
      List<Slot> voting = new ArrayList<>();
      while (voting.size() < topology.replicas()) {
        voting.add(best(holders, voting, store).take(Role.REPLICA, store));
      }
      holders.removeAll(voting);
      voters.add(names(voting));
      followers.add(names(holders));
    }
    return new ClusterConfig.StoreConfig(store, voters, followers);
  }

  private static List<String> names(List<Slot> slots) {
    return slots.stream().map(slot -> slot.site.name()).toList();
  }

  private void spread(Role role, int count) {
    spread(role, count, List.of(), role.toString(), role + "-");
  }

  /**
   * Takes free machines first: the smallest that have the cores, or else the largest. For members,
   * which must outlast the loss of a zone, zones count before sizes.
   */
  private void spreadBySize(Role role, int count, int enoughCores) {
    List<Slot> chosen = new ArrayList<>();
    Comparator<Slot> bySize =
        Comparator.<Slot>comparingInt(slot -> -Math.min(slot.site.cores(), enoughCores))
            .thenComparingInt(slot -> slot.site.cores());
    List<Slot> free = new ArrayList<>(slots.stream().filter(slot -> slot.roles.isEmpty()).toList());
    // Of candidates that are otherwise equal, the first is taken.
    free.sort(bySize);
    while (chosen.size() < count && !free.isEmpty()) {
      Slot largest = free.getFirst();
      List<Slot> candidates =
          role == Role.LEDGER
              ? free
              : free.stream().filter(slot -> bySize.compare(slot, largest) == 0).toList();
      chosen.add(best(candidates, chosen, role.toString()));
      free.remove(chosen.getLast());
    }
    spread(role, count, chosen, role.toString(), role + "-");
  }

  private List<Slot> spread(
      Role role, int count, List<Slot> first, String group, String namePrefix) {
    Usage.require(
        !packed || count <= slots.size(),
        "%d %ss need as many nodes, but there are only %d".formatted(count, role, slots.size()));
    List<Slot> chosen = new ArrayList<>(first);
    first.forEach(slot -> slot.take(role, group));
    while (chosen.size() < count) {
      Slot slot = packed ? best(slots, chosen, group) : fresh(namePrefix + (chosen.size() + 1));
      chosen.add(slot.take(role, group));
    }
    return chosen;
  }

  private Slot fresh(String name) {
    slots.add(new Slot(new Site(name, "")));
    return slots.getLast();
  }

  private static Slot best(List<Slot> candidates, List<Slot> chosen, String group) {
    Map<String, Long> byZone =
        chosen.stream()
            .collect(Collectors.groupingBy(slot -> slot.site.zone(), Collectors.counting()));
    return candidates.stream()
        .filter(slot -> !chosen.contains(slot))
        .min(
            Comparator.<Slot>comparingLong(slot -> byZone.getOrDefault(slot.site.zone(), 0L))
                .thenComparingInt(slot -> slot.load)
                .thenComparing(slot -> !slot.groups.contains(group)))
        .orElseThrow();
  }

  /** Gateways are the busiest, and a ledger member's delay is every query's delay. */
  private static int weight(Role role) {
    return switch (role) {
      case GATEWAY -> 4;
      case LEDGER, RELAY -> 3;
      case REPLICA, PLANNER -> 1;
    };
  }
}
