package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Layout;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** It asks the replicas themselves, since a ledger whose disks are full takes no commands. */
@Command(
    name = "drop-history",
    description = {
      "Free disk space by deleting stores' old changes and rollback states, for good.",
      "A backup or reader that is further behind must start again from a new base or export."
    })
final class DropHistoryCommand extends ChangeCommand {
  private static final long TIMEOUT_MILLIS = 60_000;

  @Parameters(arity = "1..*", paramLabel = "STORE")
  List<String> stores = List.of();

  @Option(
      names = "--before",
      required = true,
      paramLabel = "VERSION",
      description = "The oldest version from which to read changes, or to roll back to.")
  long before;

  @Override
  void change(Changer changer) throws IOException {
    Usage.require(before >= 0, "--before is a version");
    ClusterConfig config = changer.cluster().config();
    AdminClient operator = changer.operator();
    Layout layout = operator.lastKnownLayout(operator.reports(config.namesWith(Role.LEDGER)));
    // A misspelt name must stop it before anything is deleted.
    stores.forEach(store -> Changer.shardsOf(store, layout));
    int level = operator.network().level();
    Usage.require(
        level == 0 || level >= Release.SECOND_LEVEL, "run 'cluster upgrade --finish' first");
    List<String> failures = new ArrayList<>();
    for (String store : stores) {
      byte[] request = new ReplicaRequest.DropHistory(store, before).encode(0);
      // The layout may be old, so every node is asked.
      Map<String, CompletableFuture<byte[]>> asked = new TreeMap<>();
      List<String> holders =
          Changer.shardsOf(store, layout).stream()
              .flatMap(shard -> shard.nodes().stream())
              .toList();
      Stream.concat(holders.stream(), config.namesWith(Role.REPLICA).stream())
          .distinct()
          .forEach(
              node ->
                  asked.put(
                      node,
                      operator.network().call(node, Service.REPLICA, request, TIMEOUT_MILLIS)));
      asked.forEach(
          (node, reply) -> {
            try {
              Fiber.await(reply);
            } catch (HindsightException failure) {
              if (holders.contains(node)) {
                failures.add("%s on %s (%s)".formatted(store, node, failure.getMessage()));
              }
            }
          });
    }
    Usage.require(
        failures.isEmpty(),
        "these replicas still have it, so run this again once they answer: "
            + String.join("; ", failures));
    System.out.printf(
        "The history of %s before version %d is deleted.%n", String.join(", ", stores), before);
  }
}
