package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.catalog.Shard;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.node.sharding.MirrorCopies;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Gives mirrors the copies that {@link MirrorCopies} wants, and keeps the catalog's notes of them.
 */
final class Mirrors {

  private Mirrors() {}

  /** A node has one copy of a shard, so a mirror may have lost its own with another's. */
  static void complete(Changer changer) throws IOException {
    giveCopies(_ -> true, changer);
  }

  static void complete(Shard shard, Changer changer) throws IOException {
    giveCopies(copy -> copy.shard() == shard.id(), changer);
  }

  /** Gives a voter of a store its part of the mirrors that the store hosts. */
  static void extend(int host, String node, Changer changer) throws IOException {
    giveCopies(copy -> copy.hostStore() == host && copy.node().equals(node), changer);
  }

  private static void giveCopies(Predicate<LayoutChange.AddMirrorCopy> which, Changer changer)
      throws IOException {
    for (var copy : new MirrorCopies(changer.catalog()).wanted()) {
      if (which.test(copy)) {
        Shard shard = changer.catalog().layout().shard(copy.shard());
        // A planner may be adding it too.
        if (changer.amend(
            now ->
                Optional.of(copy)
                    .filter(new MirrorCopies(now)::lacks)
                    .map(LayoutChange.class::cast))) {
          System.out.println(copy.node() + " mirrors " + changer.nameOf(shard) + ".");
        }
        if (changer.operator().report(copy.node()).state().answers()) {
          changer.awaitCopy(shard, copy.node());
        }
      }
    }
  }

  /** For before a change that may leave a mirror with no follower. */
  static void noteAll(AdminClient operator) {
    new MirrorCopies(snapshot(operator))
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
