package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores, shards and their nodes. Ids are indexes and are never reused. Build a first layout from
 * {@link #EMPTY} and {@link #with}.
 */
public final class Layout {
  /** Those that were split or dropped count too. */
  public static final int MAX_SHARDS = 4096;

  public static final Layout EMPTY = new Layout(0, List.of(), List.of(), Map.of());

  private final long epoch;
  private final List<Store> stores;
  private final List<Shard> shards;
  private final Map<String, String> addresses;
  private final List<List<Shard>> shardsByStore;

  Layout(long epoch, List<Store> stores, List<Shard> shards, Map<String, String> addresses) {
    this.epoch = epoch;
    this.stores = List.copyOf(stores);
    this.shards = List.copyOf(shards);
    this.addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
    shardsByStore =
        stores.stream()
            .map(
                store ->
                    shards.stream()
                        .filter(shard -> shard.store() == store.id() && !shard.retired())
                        .sorted(Comparator.comparingLong(Shard::fromKey))
                        .toList())
            .toList();
  }

  /** Rises with every change. */
  public long epoch() {
    return epoch;
  }

  /** By id, dropped ones too. The first is the default store. */
  public List<Store> stores() {
    return stores;
  }

  public Store store(int id) {
    return stores.get(id);
  }

  public @Nullable Store store(String name) {
    return stores.stream()
        .filter(store -> store.name().equals(name) && isLive(store))
        .findAny()
        .orElse(null);
  }

  /** Those that have not been dropped. */
  public List<Store> liveStores() {
    return stores.stream().filter(this::isLive).toList();
  }

  private boolean isLive(Store store) {
    return !shardsOf(store.id()).isEmpty();
  }

  /** The mask of all stores. */
  public long allStores() {
    return stores.isEmpty() ? 0 : -1L >>> (Long.SIZE - stores.size());
  }

  /** By id, retired ones too. */
  public List<Shard> shards() {
    return shards;
  }

  public Shard shard(int id) {
    return shards.get(id);
  }

  /** A store's live shards in key order. Their ranges cover every key once. */
  public List<Shard> shardsOf(int store) {
    return shardsByStore.get(store);
  }

  /** As operators know it: its store and its place there, or its id once it is retired. */
  public String nameOf(Shard shard) {
    int number = numberOf(shard);
    return number < 0 ? "id " + shard.id() : store(shard.store()).name() + "/" + number;
  }

  public int numberOf(Shard shard) {
    return shardsOf(shard.store()).stream().map(Shard::id).toList().indexOf(shard.id());
  }

  /** The live shards that hold what a shard held: itself, unless it was split or dropped. */
  public List<Shard> heirsOf(Shard shard) {
    return shard.isDropped()
        ? List.of()
        : shardsOf(shard.store()).stream()
            .filter(live -> live.fromKey() >= shard.fromKey() && live.toKey() <= shard.toKey())
            .toList();
  }

  /** The shard of a store that owns the subject with this {@code Term.hash}. */
  public Shard shardFor(int store, long subjectHash) {
    List<Shard> live = shardsByStore.get(store);
    if (live.isEmpty()) {
      throw new HindsightException(
          ErrorCode.UNKNOWN_STORE,
          "the graph lives in store %s, which was dropped; add that store again to use its graphs"
              .formatted(store(store).name()));
    }
    long key = Shard.keyOf(subjectHash);
    // Shards start out equally wide, so the guess is right until one is split.
    int at = (int) ((key * live.size()) >>> 32);
    while (key < live.get(at).fromKey()) {
      at--;
    }
    while (key >= live.get(at).toKey()) {
      at++;
    }
    return live.get(at);
  }

  /** The shards, retired ones too, of which a node is a voter or a follower. */
  public List<Shard> shardsOn(String node) {
    return shards.stream().filter(shard -> shard.nodes().contains(node)).toList();
  }

  /**
   * Each subject is mirrored on the nodes that hold it in the host, which keeps star joins local.
   */
  public List<String> mirroringNodes(Shard shard, int hostStore) {
    return shardsOf(hostStore).stream()
        .filter(hosting -> hosting.fromKey() < shard.toKey() && shard.fromKey() < hosting.toKey())
        .flatMap(hosting -> hosting.voters().stream())
        .distinct()
        .toList();
  }

  /** "host:port" of the nodes that were added after the cluster's configuration was written. */
  public Map<String, String> addresses() {
    return addresses;
  }

  /** The same under a later epoch. */
  public Layout inEpoch(long later) {
    return new Layout(later, stores, shards, addresses);
  }

  /** With a store's shards dropped, and an empty one in the place of each, on the same nodes. */
  public Layout withNewShards(int store) {
    List<Shard> all = new ArrayList<>(shards);
    all.replaceAll(
        shard -> shard.store() == store && !shard.isDropped() ? shard.salvaged() : shard);
    for (Shard old : shardsOf(store)) {
      all.add(
          new Shard(
              all.size(),
              store,
              old.fromKey(),
              old.toKey(),
              old.voters(),
              old.followers(),
              epoch + 1,
              Shard.NO_PARENT,
              0,
              false));
    }
    return new Layout(epoch + 1, stores, all, addresses);
  }

  /**
   * With a shard that inherits at another version, as an earlier release's rebuild could have it.
   */
  public Layout withBirth(int id, long version) {
    List<Shard> all = new ArrayList<>(shards);
    all.set(id, shard(id).bornAt(version));
    return new Layout(epoch, stores, all, addresses);
  }

  /** The mask of the stores of some shards. Those that it lacks are left out. */
  public long storesOf(int... ids) {
    long mask = 0;
    for (int id : ids) {
      mask |= id >= 0 && id < shards.size() ? 1L << shard(id).store() : 0;
    }
    return mask;
  }

  /** The layout after a change made before any data exists. An impossible change is thrown. */
  public Layout with(LayoutChange change) {
    return new LayoutEditor(this, _ -> 0).apply(change);
  }

  public void encode(Encoder out) {
    out.number(epoch).list(stores, (_, store) -> out.string(store.name()));
    out.list(shards, (_, shard) -> shard.encode(out));
    out.list(
        addresses.entrySet(), (_, entry) -> out.string(entry.getKey()).string(entry.getValue()));
  }

  public static Layout decode(Decoder in) {
    long epoch = in.number();
    List<String> names = in.list(Decoder::string);
    List<Store> stores =
        IntStream.range(0, names.size()).mapToObj(id -> new Store(id, names.get(id))).toList();
    List<Shard> shards = in.list(Shard::decode);
    Map<String, String> addresses = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      addresses.put(in.string(), in.string());
    }
    return new Layout(epoch, stores, shards, addresses);
  }
}
