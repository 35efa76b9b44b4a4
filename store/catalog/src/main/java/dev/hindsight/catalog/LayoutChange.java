package dev.hindsight.catalog;

import java.util.List;

/** One step from a layout to the next. */
public sealed interface LayoutChange extends Change {
  /** A new store with one equally wide shard for each list of voters. */
  record AddStore(String name, List<List<String>> votersByShard) implements LayoutChange {}

  /**
   * Takes all of a store's shards off their nodes. Its id and its graphs' names stay its own, for a
   * later store of the same name.
   */
  record DropStore(String name) implements LayoutChange {}

  /** Makes a node, usually a follower that has caught up, a voter. */
  record AddVoter(int shard, String node) implements LayoutChange {}

  record AddFollower(int shard, String node) implements LayoutChange {}

  /** Takes a voter or a follower off a shard. */
  record DropNode(int shard, String node) implements LayoutChange {}

  /** Has the voters of {@code host}'s shards follow the shards of {@code store}. */
  record AddMirror(String store, String host) implements LayoutChange {}

  /** Extends a mirror to a node that has become a voter of its host. */
  record AddMirrorReplica(int shard, String node, int hostStore) implements LayoutChange {}

  record DropMirror(String store, String host) implements LayoutChange {}

  /** Retires a shard in favour of two new ones on the same nodes, each with half its range. */
  record SplitShard(int shard) implements LayoutChange {}

  /** Says where a node listens, as "host:port". The empty string forgets it. */
  record SetAddress(String node, String address) implements LayoutChange {}

  /**
   * Takes a step only if the layout is still that of an epoch, and notes the moves that are under
   * way after it. So whoever was paused, or overtaken by another, changes nothing.
   */
  record Guarded(long epoch, LayoutChange step, Moves moves) implements LayoutChange {}

  /** The mask of the store whose own replicas it changes, if it is made to this layout. */
  default long stores(Layout layout) {
    return switch (this) {
      case AddStore added -> maskOf(added.name, layout);
      case DropStore(String name) -> maskOf(name, layout);
      case AddVoter(int shard, _) -> layout.storesOf(shard);
      case DropNode(int shard, _) -> layout.storesOf(shard);
      case SplitShard(int shard) -> layout.storesOf(shard);
      case Guarded guarded -> guarded.step.stores(layout);
      case AddFollower _, AddMirror _, AddMirrorReplica _, DropMirror _, SetAddress _ -> 0;
    };
  }

  /** The mask of the store that it has added or dropped, which is all that a query can notice. */
  default long addedOrDropped(Layout after) {
    return switch (this) {
      case AddStore _, DropStore _ -> stores(after);
      case Guarded guarded -> guarded.step.addedOrDropped(after);
      default -> 0;
    };
  }

  private static long maskOf(String name, Layout layout) {
    return 1L << layout.stores().stream().takeWhile(store -> !store.name().equals(name)).count();
  }
}
