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
 * The copies that a catalog's mirrors take. The layout knows a mirror only by its followers, and
 * has none while both stores are on the same nodes, so each is also noted in the catalog.
 */
public record MirrorCopies(Catalog catalog) {
  /** Those that are there, and those that are missing. */
  public List<LayoutChange.AddMirrorCopy> wanted() {
    Layout layout = catalog.layout();
    List<LayoutChange.AddMirrorCopy> wanted = new ArrayList<>();
    for (Mirror mirror :
        Stream.concat(followed(), catalog.mirrors().stream()).distinct().toList()) {
      Store store = layout.store(mirror.store());
      Store host = layout.store(mirror.host());
      if (store != null && host != null) {
        for (Shard shard : layout.shardsOf(store.id())) {
          layout
              .mirroringNodes(shard, host.id())
              .forEach(
                  node -> wanted.add(new LayoutChange.AddMirrorCopy(shard.id(), node, host.id())));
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

  Optional<LayoutChange.AddMirrorCopy> missing() {
    return wanted().stream().filter(this::lacks).findFirst();
  }

  /** False too if its shard has been split. */
  public boolean lacks(LayoutChange.AddMirrorCopy copy) {
    Shard shard = catalog.layout().shard(copy.shard());
    return !shard.retired() && !shard.nodes().contains(copy.node());
  }

  Optional<LayoutChange.AddMirrorCopy> unwanted() {
    Set<LayoutChange.AddMirrorCopy> wanted = Set.copyOf(wanted());
    return present().filter(copy -> !wanted.contains(copy)).findFirst();
  }

  private Stream<LayoutChange.AddMirrorCopy> present() {
    return catalog.layout().shards().stream()
        .filter(shard -> !shard.retired())
        .flatMap(
            shard ->
                shard.followers().stream()
                    .filter(follower -> follower.hostStore() != shard.store())
                    .map(
                        follower ->
                            new LayoutChange.AddMirrorCopy(
                                shard.id(), follower.node(), follower.hostStore())));
  }

  private Stream<Mirror> followed() {
    Layout layout = catalog.layout();
    return present()
        .map(
            copy ->
                new Mirror(
                    layout.store(layout.shard(copy.shard()).store()).name(),
                    layout.store(copy.hostStore()).name()))
        .distinct();
  }
}
