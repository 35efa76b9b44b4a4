package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.catalog.Shard;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.node.sharding.MirrorReplicas;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Gives mirrors the replicas that {@link MirrorReplicas} wants, and keeps the catalog's notes of
 * them.
 */
final class Mirrors {

  private Mirrors() {}

  /** A node has one replica of a shard, so a mirror may have lost its own with another's. */
  static void complete(Reconfiguration reconfiguration) throws IOException {
    giveReplicas(_ -> true, reconfiguration);
  }

  static void complete(Shard shard, Reconfiguration reconfiguration) throws IOException {
    giveReplicas(replica -> replica.shard() == shard.id(), reconfiguration);
  }

  /** Gives a voter of a store its part of the mirrors that the store hosts. */
  static void extend(int host, String node, Reconfiguration reconfiguration) throws IOException {
    giveReplicas(
        replica -> replica.hostStore() == host && replica.node().equals(node), reconfiguration);
  }

  private static void giveReplicas(
      Predicate<LayoutChange.AddMirrorReplica> which, Reconfiguration reconfiguration)
      throws IOException {
    for (var replica : new MirrorReplicas(reconfiguration.catalog()).wanted()) {
      if (which.test(replica)) {
        Shard shard = reconfiguration.catalog().layout().shard(replica.shard());
        // A planner may be adding it too.
        if (reconfiguration.amend(
            now ->
                Optional.of(replica)
                    .filter(new MirrorReplicas(now)::lacks)
                    .map(LayoutChange.class::cast))) {
          System.out.println(replica.node() + " mirrors " + reconfiguration.nameOf(shard) + ".");
        }
        if (reconfiguration.operator().report(replica.node()).state().answers()) {
          reconfiguration.awaitReplica(shard, replica.node());
        }
      }
    }
  }

  /** For before a change that may leave a mirror with no follower. */
  static void noteAll(AdminClient operator) {
    new MirrorReplicas(snapshot(operator))
        .missingNotes()
        .forEach(note -> Fiber.await(operator.ledger().amend(note)));
  }

  static void note(Mirror mirror, AdminClient operator) {
    Fiber.await(operator.ledger().amend(new Change.NoteMirror(mirror, true)));
  }

  static void forget(Predicate<Mirror> which, AdminClient operator) {
    for (Mirror mirror : snapshot(operator).mirrors().stream().filter(which).toList()) {
      Fiber.await(operator.ledger().amend(new Change.NoteMirror(mirror, false)));
    }
  }

  private static Catalog snapshot(AdminClient operator) {
    return Fiber.await(operator.ledger().snapshot());
  }
}
