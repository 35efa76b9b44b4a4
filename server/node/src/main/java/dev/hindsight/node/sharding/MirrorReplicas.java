package dev.hindsight.node.sharding;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The replicas that a catalog's mirrors take. The layout knows a mirror only by its followers, and
 * has none while both stores are on the same nodes, so each is also noted in the catalog.
 */
public record MirrorReplicas(Catalog catalog) {
  /** Those that are there, and those that are missing. */
  public List<LayoutChange.AddMirrorReplica> wanted() {
    Layout layout = catalog.layout();
    List<LayoutChange.AddMirrorReplica> wanted = new ArrayList<>();
    for (Mirror mirror :
        Stream.concat(followed(), catalog.mirrors().stream()).distinct().toList()) {
      Store store = layout.store(mirror.store());
      Store host = layout.store(mirror.host());
      if (store != null && host != null) {
        for (Shard shard : layout.shardsOf(store.id())) {
          layout
              .mirroringNodes(shard, host.id())
              .forEach(
                  node ->
                      wanted.add(new LayoutChange.AddMirrorReplica(shard.id(), node, host.id())));
        }
      }
    }
    return wanted;
  }

  /** To be made before a change that may leave a mirror with no follower. */
  public List<Change.NoteMirror> missingNotes() {
    return followed()
        .filter(mirror -> !catalog.mirrors().contains(mirror))
        .map(mirror -> new Change.NoteMirror(mirror, true))
        .toList();
  }

  Optional<LayoutChange.AddMirrorReplica> missing() {
    return wanted().stream().filter(this::lacks).findFirst();
  }

  /** False too if its shard has been split. */
  public boolean lacks(LayoutChange.AddMirrorReplica replica) {
    Shard shard = catalog.layout().shard(replica.shard());
    return !shard.retired() && !shard.nodes().contains(replica.node());
  }

  Optional<LayoutChange.AddMirrorReplica> unwanted() {
    Set<LayoutChange.AddMirrorReplica> wanted = Set.copyOf(wanted());
    return present().filter(replica -> !wanted.contains(replica)).findFirst();
  }

  private Stream<LayoutChange.AddMirrorReplica> present() {
    return catalog.layout().shards().stream()
        .filter(shard -> !shard.retired())
        .flatMap(
            shard ->
                shard.followers().stream()
                    .filter(follower -> follower.hostStore() != shard.store())
                    .map(
                        follower ->
                            new LayoutChange.AddMirrorReplica(
                                shard.id(), follower.node(), follower.hostStore())));
  }

  private Stream<Mirror> followed() {
    Layout layout = catalog.layout();
    return present()
        .map(
            replica ->
                new Mirror(
                    layout.store(layout.shard(replica.shard()).store()).name(),
                    layout.store(replica.hostStore()).name()))
        .distinct();
  }
}
