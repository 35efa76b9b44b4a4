package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which store mirrors which, and the copies that this takes. The layout knows a mirror only by its
 * followers, and has none while both stores are on the same nodes, so each is also noted in the
 * catalog.
 */
final class Mirrors {

  private Mirrors() {}

  /** A node has one copy of a shard, so a mirror may have lost its own with another's. */
  static void complete(Changer changer) throws IOException {
    giveCopies((_, _) -> true, changer);
  }

  /** Gives a voter of a store its part of the mirrors that the store hosts. */
  static void extend(int host, String node, Changer changer) throws IOException {
    giveCopies((store, voter) -> store.id() == host && voter.equals(node), changer);
  }

  /** {@code which} is asked of a host and one of its voters. */
  private static void giveCopies(BiPredicate<Store, String> which, Changer changer)
      throws IOException {
    Catalog catalog = snapshot(changer.operator());
    Layout layout = catalog.layout();
    for (Mirror mirror :
        Stream.concat(followed(layout), catalog.mirrors().stream()).distinct().toList()) {
      Store store = layout.store(mirror.store());
      Store host = layout.store(mirror.host());
      if (store == null || host == null) {
        continue;
      }
      for (Shard shard : layout.shardsOf(store.id())) {
        for (String node : layout.mirroringNodes(shard, host.id())) {
          if (which.test(host, node)) {
            if (!layout.shard(shard.id()).nodes().contains(node)) {
              changer.amend(new LayoutChange.AddMirrorCopy(shard.id(), node, host.id()));
              System.out.println(node + " mirrors " + changer.nameOf(shard) + ".");
              layout = changer.operator().layout();
            }
            if (changer.operator().report(node).state().answers()) {
              changer.awaitCopy(shard, node);
            }
          }
        }
      }
    }
  }

  /** For before a change that may leave a mirror with no follower. */
  static void noteAll(AdminClient operator) {
    Catalog catalog = snapshot(operator);
    followed(catalog.layout())
        .filter(mirror -> !catalog.mirrors().contains(mirror))
        .forEach(mirror -> note(mirror, operator));
  }

  static void note(Mirror mirror, AdminClient operator) {
    Fiber.await(operator.ledger().amend(new Change.NoteMirror(mirror, true)));
  }

  static void forget(Predicate<Mirror> which, AdminClient operator) {
    for (Mirror mirror : snapshot(operator).mirrors().stream().filter(which).toList()) {
      Fiber.await(operator.ledger().amend(new Change.NoteMirror(mirror, false)));
    }
  }

  private static Stream<Mirror> followed(Layout layout) {
    return layout.shards().stream()
        .filter(shard -> !shard.retired())
        .flatMap(
            shard ->
                shard.followers().stream()
                    .filter(follower -> follower.hostStore() != shard.store())
                    .map(
                        follower ->
                            new Mirror(
                                layout.store(shard.store()).name(),
                                layout.store(follower.hostStore()).name())))
        .distinct();
  }

  private static Catalog snapshot(AdminClient operator) {
    return Fiber.await(operator.ledger().snapshot());
  }
}
