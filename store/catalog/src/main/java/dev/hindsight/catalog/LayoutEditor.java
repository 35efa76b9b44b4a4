package dev.hindsight.catalog;

import dev.hindsight.catalog.Shard.Follower;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes one change to a copy of a layout, or says why it is impossible. */
final class LayoutEditor {

  private static final int MAX_VOTERS = 9;
  private static final Pattern STORE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private final Layout old;
  private final IntToLongFunction lastCommit;
  private final long epoch;
  private final List<Store> stores;
  private final List<Shard> shards;
  private final Map<String, String> addresses;

  LayoutEditor(Layout old, IntToLongFunction lastCommit) {
    this.old = old;
    this.lastCommit = lastCommit;
    epoch = old.epoch() + 1;
    stores = new ArrayList<>(old.stores());
    shards = new ArrayList<>(old.shards());
    addresses = new TreeMap<>(old.addresses());
  }

  Layout apply(LayoutChange change) {
    edit(change);
    require(
        shards.size() <= Layout.MAX_SHARDS,
        "a cluster has at most " + Layout.MAX_SHARDS + " shards");
    return new Layout(epoch, stores, shards, addresses);
  }

  private void edit(LayoutChange change) {
    switch (change) {
      case LayoutChange.Guarded guarded -> {
        require(guarded.epoch() == old.epoch(), "the layout has changed meanwhile");
        edit(guarded.step());
      }
      case LayoutChange.AddStore(String name, List<List<String>> voters) -> addStore(name, voters);
      case LayoutChange.DropStore(String name) -> dropStore(store(name));
      case LayoutChange.AddVoter(int shard, String node) -> addVoter(live(shard), node);
      case LayoutChange.AddFollower(int id, String node) ->
          addFollower(live(id), node, live(id).store());
      case LayoutChange.AddMirrorReplica(int id, String node, int hostStore) ->
          addFollower(live(id), node, hostStore);
      case LayoutChange.DropNode(int shard, String node) -> drop(shard(shard), node);
      case LayoutChange.AddMirror(String store, String host) ->
          addMirror(store(store), store(host));
      case LayoutChange.DropMirror(String store, String host) ->
          dropMirror(store(store), store(host));
      case LayoutChange.SplitShard(int shard) -> split(live(shard));
      case LayoutChange.SetAddress(String node, String address) ->
          addresses.compute(node, (_, _) -> address.isEmpty() ? null : address);
    }
  }

  private void addStore(String name, List<List<String>> votersByShard) {
    require(
        STORE_NAME.matcher(name).matches(),
        "a store's name is 1 to 64 letters, digits, '.', '_' or '-', not '" + name + "'");
    require(old.store(name) == null, "store " + name + " already exists");
    int id =
        stores.stream()
            .filter(store -> store.name().equals(name))
            .mapToInt(Store::id)
            .findAny()
            .orElse(stores.size());
    require(id < Store.MAX_STORES, "a cluster has at most " + Store.MAX_STORES + " stores");
    require(!votersByShard.isEmpty(), "a store needs at least one shard");
    int count = votersByShard.size();
    for (int i = 0; i < count; i++) {
      List<String> voters = List.copyOf(votersByShard.get(i));
      requireVoters(voters);
      shards.add(
          new Shard(
              shards.size(),
              id,
              Shard.KEY_COUNT * i / count,
              Shard.KEY_COUNT * (i + 1) / count,
              voters,
              List.of(),
              epoch,
              Shard.NO_PARENT,
              0,
              false));
    }
    if (id == stores.size()) {
      stores.add(new Store(id, name));
    }
  }

  private void addFollower(Shard shard, String node, int hostStore) {
    require(!shard.nodes().contains(node), node + " already holds shard id " + shard.id());
    follow(shard, new Follower(node, hostStore));
  }

  private void addVoter(Shard shard, String node) {
    List<String> voters = Stream.concat(shard.voters().stream(), Stream.of(node)).toList();
    requireVoters(voters);
    shards.set(shard.id(), shard.placed(voters, followersBut(shard, node), epoch));
  }

  private void drop(Shard shard, String node) {
    require(shard.nodes().contains(node), node + " does not hold shard id " + shard.id());
    List<String> voters = shard.voters().stream().filter(voter -> !voter.equals(node)).toList();
    requireVoters(voters);
    shards.set(
        shard.id(),
        shard.placed(
            voters,
            followersBut(shard, node),
            voters.equals(shard.voters()) ? shard.epoch() : epoch));
  }

  private void dropStore(Store store) {
    require(
        store.id() != 0,
        "store " + store.name() + " is the default store, and can only be emptied");
    shards.replaceAll(
        shard ->
            shard.store() == store.id()
                ? shard.dropped()
                : shard.placed(
                    shard.voters(),
                    shard.followers().stream()
                        .filter(follower -> follower.hostStore() != store.id())
                        .toList(),
                    shard.epoch()));
  }

  private void addMirror(Store store, Store host) {
    require(store.id() != host.id(), "a store cannot mirror itself");
    for (Shard shard : old.shardsOf(store.id())) {
      require(
          shard.followers().stream().noneMatch(follower -> follower.hostStore() == host.id()),
          host.name() + " already mirrors " + store.name());
      old.mirroringNodes(shard, host.id()).stream()
          .filter(node -> !shard.nodes().contains(node))
          .forEach(node -> follow(shards.get(shard.id()), new Follower(node, host.id())));
    }
  }

  private void dropMirror(Store store, Store host) {
    require(store.id() != host.id(), "a store cannot mirror itself");
    for (Shard shard : old.shardsOf(store.id())) {
      List<Follower> kept =
          shard.followers().stream().filter(follower -> follower.hostStore() != host.id()).toList();
      shards.set(shard.id(), shard.placed(shard.voters(), kept, shard.epoch()));
    }
  }

  private void split(Shard shard) {
    require(
        shard.toKey() - shard.fromKey() >= 2, "shard id " + shard.id() + " is too narrow to split");
    long middle = (shard.fromKey() + shard.toKey()) / 2;
    addChild(shard, shard.fromKey(), middle);
    addChild(shard, middle, shard.toKey());
    shards.set(
        shard.id(),
        new Shard(
            shard.id(),
            shard.store(),
            shard.fromKey(),
            shard.toKey(),
            shard.voters(),
            shard.followers(),
            epoch,
            shard.parent(),
            shard.bornVersion(),
            true));
  }

  private void addChild(Shard parent, long fromKey, long toKey) {
    shards.add(
        new Shard(
            shards.size(),
            parent.store(),
            fromKey,
            toKey,
            parent.voters(),
            parent.followers(),
            epoch,
            parent.id(),
            lastCommit.applyAsLong(parent.id()),
            false));
  }

  private void follow(Shard shard, Follower follower) {
    shards.set(
        shard.id(),
        shard.placed(
            shard.voters(),
            Stream.concat(shard.followers().stream(), Stream.of(follower)).toList(),
            shard.epoch()));
  }

  private static List<Follower> followersBut(Shard shard, String node) {
    return shard.followers().stream().filter(follower -> !follower.node().equals(node)).toList();
  }

  private Store store(String name) {
    Store store = old.store(name);
    if (store == null) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + name);
    }
    return store;
  }

  private Shard shard(int id) {
    require(id >= 0 && id < shards.size(), "there is no shard id " + id);
    return shards.get(id);
  }

  private Shard live(int id) {
    require(!shard(id).retired(), "shard id " + id + " has been split");
    return shard(id);
  }

  private static void requireVoters(List<String> voters) {
    require(
        !voters.isEmpty() && voters.size() <= MAX_VOTERS,
        "a shard has 1 to " + MAX_VOTERS + " voters");
    require(
        new HashSet<>(voters).size() == voters.size(),
        "a node can vote only once for a shard: " + voters);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, otherwise);
    }
  }
}
