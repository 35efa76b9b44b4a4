package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What the log records of who keeps it, beyond the layout. Immutable.
 *
 * @param young whether some keepers of the cluster's first layout have yet to get the log
 * @param known every node that a layout has ever had
 * @param candidates nodes that are sent the log so that they can be made keepers
 * @param handovers by store, the change of its keepers that is not complete
 * @param unheld by shard, the index of its drop, until the keepers that it then had hold that
 * @param waived by store, each set of keepers that must be heard before it rejoins
 * @param waivedIn by store, the name of the history in which its last waiver began
 * @param salvaged by store, the logs of other branches that an operator has dealt with
 * @param gateways those that have registered, from level 2
 */
public record KeeperMembership(
    boolean young,
    Set<String> known,
    Map<String, Candidate> candidates,
    Map<Integer, Handover> handovers,
    Map<Integer, Long> unheld,
    Map<Integer, List<List<String>>> waived,
    Map<Integer, Long> waivedIn,
    Map<Integer, Fencing> fenced,
    Map<Integer, List<Lineage>> salvaged,
    Set<String> gateways) {
  public static final KeeperMembership NONE =
      new KeeperMembership(
          true, Set.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(),
          Set.of());

  /** It is forgotten after some ticks, since its operator may have given up. */
  public record Candidate(boolean caughtUp, int ticksLeft) {}

  /**
   * A change of a store's keepers.
   *
   * @param former the keepers before it
   * @param index of the entry that made it
   */
  public record Handover(List<String> former, long index) {}

  /** The ordinals are stored: only append. */
  public enum Fencing {
    /** It ends by itself if those keepers are replaced. */
    BY_MINORITY,
    BY_MAJORITY,
    /** It has new shards, and takes only the write that replaces it. */
    SALVAGING
  }

  /** A copy that can be changed. */
  static final class Draft {
    final Set<String> known;
    final Map<String, Candidate> candidates;
    final Map<Integer, Handover> handovers;
    final Map<Integer, Long> unheld;
    final Map<Integer, List<List<String>>> waived;
    final Map<Integer, Long> waivedIn;
    final Map<Integer, Fencing> fenced;
    final Map<Integer, List<Lineage>> salvaged;
    final Set<String> gateways;
    boolean young;

    private Draft(KeeperMembership of) {
      young = of.young;
      known = new TreeSet<>(of.known);
      candidates = new TreeMap<>(of.candidates);
      handovers = new TreeMap<>(of.handovers);
      unheld = new TreeMap<>(of.unheld);
      waived = new TreeMap<>(of.waived);
      waivedIn = new TreeMap<>(of.waivedIn);
      fenced = new TreeMap<>(of.fenced);
      salvaged = new TreeMap<>(of.salvaged);
      gateways = new TreeSet<>(of.gateways);
    }
  }

  KeeperMembership with(Consumer<Draft> change) {
    Draft next = new Draft(this);
    change.accept(next);
    return new KeeperMembership(
        next.young,
        next.known,
        next.candidates,
        next.handovers,
        next.unheld,
        next.waived,
        next.waivedIn,
        next.fenced,
        next.salvaged,
        next.gateways);
  }

  /** The registered gateways, less those that an operator has removed. */
  public List<String> liveGateways(Catalog catalog) {
    ShardingSettings settings = new ShardingSettings(catalog);
    return gateways.stream().filter(gateway -> !settings.isRemoved(gateway)).toList();
  }

  Outages outages() {
    return new Outages(Store.maskOf(waived.keySet()), Store.maskOf(fenced.keySet()));
  }

  /** The nodes that a live store has lost as keepers, by a change that is not complete. */
  public List<String> leaving(Layout layout) {
    return handovers.entrySet().stream()
        .filter(open -> !layout.shardsOf(open.getKey()).isEmpty())
        .flatMap(
            open ->
                open.getValue().former.stream()
                    .filter(node -> !Roster.keepersOf(layout, open.getKey()).contains(node)))
        .distinct()
        .toList();
  }

  /** Why a dropped shard's files must stay, or nothing. */
  public Optional<String> objectionToDeleting(int shard) {
    return Optional.ofNullable(unheld.get(shard)).map(_ -> "its store's keepers lack the drop");
  }

  public boolean isSalvaged(int store, Position lost) {
    return !lost.equals(Position.NONE)
        && salvaged.getOrDefault(store, List.of()).stream().anyMatch(log -> log.contains(lost));
  }

  /**
   * The nodes that are sent the log, with the stores for which each keeps it. A waived store's
   * keeper is among them only if it also votes for another store.
   */
  public Map<String, List<Store>> audience(Layout layout, Roster counted) {
    Set<String> nodes = new TreeSet<>(candidates.keySet());
    counted.keepers().values().forEach(nodes::addAll);
    Map<String, List<Store>> audience = new TreeMap<>();
    nodes.forEach(node -> audience.put(node, new ArrayList<>()));
    for (Store store : layout.stores()) {
      Handover open = handovers.get(store.id());
      List<String> former = open == null ? List.of() : open.former;
      List<Shard> shards = layout.shardsOf(store.id());
      if (shards.isEmpty() || counted.keepers().containsKey(store.id())) {
        nodes.addAll(former);
        shards.forEach(shard -> nodes.addAll(shard.voters()));
      }
      Stream.concat(Roster.keepersOf(layout, store.id()).stream(), former.stream())
          .distinct()
          .forEach(node -> audience.computeIfAbsent(node, _ -> new ArrayList<>()).add(store));
    }
    audience.keySet().retainAll(nodes);
    return audience;
  }

  void encode(Encoder out) {
    out.bool(young)
        .list(known, Encoder::string)
        .list(
            candidates.entrySet(),
            (_, each) ->
                out.string(each.getKey())
                    .bool(each.getValue().caughtUp)
                    .number(each.getValue().ticksLeft));
    ById.encode(
        out, handovers, (_, open) -> out.list(open.former, Encoder::string).number(open.index));
    ById.encode(out, unheld, Encoder::number);
    ById.encode(Codec.waived(out, waived), waivedIn, Encoder::number);
    ById.encode(out, fenced, (_, fencing) -> out.number(fencing.ordinal()));
    ById.encode(out, salvaged, (_, logs) -> out.list(logs, (_, log) -> log.encode(out)));
  }

  static KeeperMembership decode(Decoder in) {
    return NONE.with(
        read -> {
          read.young = in.bool();
          read.known.addAll(in.list(Decoder::string));
          for (int left = in.count(); left > 0; left--) {
            read.candidates.put(in.string(), new Candidate(in.bool(), in.natural()));
          }
          read.handovers.putAll(
              ById.decode(in, _ -> new Handover(in.list(Decoder::string), in.number())));
          read.unheld.putAll(ById.decode(in, Decoder::number));
          read.waived.putAll(Codec.waived(in));
          read.waivedIn.putAll(ById.decode(in, Decoder::number));
          read.fenced.putAll(ById.decode(in, _ -> in.oneOf(Fencing.values())));
          read.salvaged.putAll(ById.decode(in, _ -> in.list(Lineage::decode)));
        });
  }
}
