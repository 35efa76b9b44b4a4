package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.node.config.ClusterConfig.Mirror;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which store mirrors which. The layout knows a mirror only by its followers, and has none while
 * both stores are on the same nodes, so each is also noted in the catalog's settings.
 */
final class Mirrors {
  private static final String PREFIX = "mirror/v1/";

  private Mirrors() {}

  static List<Store> hostedBy(int host, AdminClient operator) {
    Catalog catalog = snapshot(operator);
    List<Mirror> all = Stream.concat(followed(catalog.layout()), noted(catalog)).toList();
    String name = catalog.layout().store(host).name();
    return catalog.layout().liveStores().stream()
        .filter(store -> all.contains(new Mirror(store.name(), name)))
        .toList();
  }

  /** For before a change that may leave a mirror with no follower. */
  static void noteAll(AdminClient operator) {
    Catalog catalog = snapshot(operator);
    followed(catalog.layout())
        .filter(mirror -> !catalog.settings().containsKey(keyOf(mirror)))
        .forEach(mirror -> note(mirror, operator));
  }

  static void note(Mirror mirror, AdminClient operator) {
    Fiber.await(operator.ledger().amend(new Change.Setting(keyOf(mirror), "mirrored")));
  }

  static void forget(Predicate<Mirror> which, AdminClient operator) {
    for (Mirror mirror : noted(snapshot(operator)).filter(which).toList()) {
      Fiber.await(operator.ledger().amend(new Change.Setting(keyOf(mirror), "")));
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

  private static Stream<Mirror> noted(Catalog catalog) {
    return catalog.settings().keySet().stream()
        .filter(key -> key.startsWith(PREFIX))
        .map(key -> Mirror.parse(key.substring(PREFIX.length())));
  }

  private static String keyOf(Mirror mirror) {
    return PREFIX + mirror.store() + "=" + mirror.host();
  }

  private static Catalog snapshot(AdminClient operator) {
    return Fiber.await(operator.ledger().snapshot());
  }
}
