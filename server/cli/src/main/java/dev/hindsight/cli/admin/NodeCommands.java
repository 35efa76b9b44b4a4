package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.NodeRecord;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.deploy.Deployment;
import dev.hindsight.node.deploy.Host;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add, replace, remove and restart nodes. */
final class NodeCommands {
  private NodeCommands() {}

  /** Where a node of a cluster on real machines runs. */
  static final class Machine {
    @Option(names = "--host", paramLabel = "HOST[:PORT]", description = "On real machines: where.")
    @Nullable String host;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Its failure zone.")
    @Nullable String zone;

    @Option(names = "--port", paramLabel = "PORT", description = "A gateway's, for clients.")
    @Nullable Integer port;

    /**
     * Issues the node's files, and tells the cluster where it will be. It is named under the lock.
     *
     * @param naming is given the host, and the names that the ledger has addresses for
     * @param former the node whose place it takes, and so by default its ports and its zone
     */
    void put(
        Reconfiguration reconfiguration,
        BiFunction<String, Set<String>, String> naming,
        List<Role> roles,
        @Nullable NodeConfig former)
        throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      if (host == null) {
        throw Usage.error("give the node's --host");
      }
      reconfiguration.requireChangeable();
      ClusterConfig config = cluster.config();
      NodeConfig model = former == null ? config.nodes().getFirst() : former;
      Address.Tcp usual = (Address.Tcp) Address.parse(model.address());
      // A host that was given no zone is a zone of its own, which its successor is not in.
      boolean inherits = zone == null && former != null && !usual.host().equals(former.zone());
      Host place = Host.of(host, inherits ? model.zone() : zone, usual.port(), List.of());
      int usualHttp =
          model.has(Role.GATEWAY)
              ? model.httpAddress().port()
              : config.gateways().getFirst().getPort();
      int httpPort = port == null ? usualHttp : port;
      Map<String, String> known = reconfiguration.catalog().layout().addresses();
      known.forEach(
          (other, address) ->
              Usage.require(
                  !address.equals(place.address())
                      || (former != null && former.name().equals(other)),
                  "another node already has %s: %s".formatted(address, other)));
      List<String> lacking =
          known.keySet().stream()
              .filter(other -> !cluster.names().contains(other))
              .sorted()
              .toList();
      // The ledger does not know which port a gateway has for clients.
      Usage.require(
          port != null
              || former != null
              || !roles.contains(Role.GATEWAY)
              || lacking.stream()
                  .noneMatch(other -> known.getOrDefault(other, "").startsWith(place.host() + ":")),
          "this folder is an older copy, and lacks a node on "
              + place.host()
              + "; use the newest, or give --port");
      AtomicReference<String> named = new AtomicReference<>("");
      cluster.reconfigure(
          present ->
              Deployment.put(
                  cluster.folder(),
                  present,
                  named.updateAndGet(_ -> naming.apply(place.host(), known.keySet())),
                  roles,
                  place,
                  httpPort));
      String name = requireNonNull(named.get());
      reconfiguration.announce(cluster.config().node(name));
      if (roles.contains(Role.GATEWAY)) {
        RootTokens.withholdIfEnded(reconfiguration, config.gateways(), name);
      }
      System.out.printf(
          "Copy %s and the files in %s to %s, and run there:%n"
              + "  hindsight node --config cluster.json --name %s --data DIR%n",
          cluster.folder().resolve(ClusterConfig.FILE_NAME),
          new Secrets(cluster.folder()).issuedTo(name).folder(),
          host,
          name);
      if (!lacking.isEmpty()) {
        System.err.printf(
            "This folder is an older copy: add %s to its %s first.%n",
            String.join(", ", lacking), ClusterConfig.FILE_NAME);
      }
    }

    void requireUnused() {
      Usage.require(
          host == null && zone == null && port == null,
          "--host, --zone and --port are for a cluster on real machines");
    }
  }

  abstract static class Add extends ChangeCommand {
    @Mixin Machine machine = new Machine();

    void add(Reconfiguration reconfiguration, Role role, String namePrefix) throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      if (cluster.isLocal()) {
        machine.requireUnused();
        reconfiguration.awaitReady(reconfiguration.spawn(namePrefix, role).name(), 0);
      } else {
        machine.put(
            reconfiguration,
            (host, taken) -> cluster.nameOn(host, namePrefix, taken),
            List.of(role),
            null);
      }
    }
  }

  @Command(name = "add-node", description = "Add a replica node that holds nothing yet.")
  static final class AddNode extends Add {
    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      add(reconfiguration, Role.REPLICA, "node-");
    }
  }

  @Command(name = "add-gateway", description = "Add a gateway.")
  static final class AddGateway extends Add {
    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      add(reconfiguration, Role.GATEWAY, "gateway-");
      System.out.println(
          "Its address is " + reconfiguration.cluster().config().gateways().getLast());
    }
  }

  @Command(
      name = "replace",
      description = {
        "Put an empty node in the place of a dead one, of any role. It fills itself from its peers.",
        "It keeps the old node's zone and ports, unless others are given. Locally, its old files are moved to replaced/."
      })
  static final class Replace extends ChangeCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Mixin Machine machine = new Machine();

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      NodeConfig node = cluster.config().node(name);
      // An older copy of the folder has the address from before an earlier replacement.
      String address = reconfiguration.catalog().layout().addresses().get(name);
      if (address != null && !cluster.isLocal()) {
        reconfiguration.operator().network().locate(name, Address.parse(address));
      }
      Usage.require(
          !reconfiguration.operator().report(name).state().answers()
              && cluster.process(name).find().isEmpty(),
          name + " is still running; stop it first");
      try {
        requireSpare(reconfiguration, node);
      } catch (HindsightException refusal) {
        throw new HindsightException(
            refusal.code(),
            "%s. If its disk is gone, start %s on an empty folder, under its old host name"
                .formatted(refusal.getMessage(), name),
            refusal);
      }
      if (cluster.isLocal()) {
        machine.requireUnused();
        Path old = cluster.process(name).folder();
        if (Files.exists(old)) {
          Path kept = Files.createDirectories(cluster.folder().resolve("replaced"));
          moveContents(old, kept.resolve(name + "." + Time.now().toEpochMilli()));
        }
        cluster.start(name);
        reconfiguration.awaitReady(name, 0);
        System.out.println(name + " is ready.");
      } else {
        machine.put(reconfiguration, (_, _) -> name, node.roles(), node);
      }
    }

    /** The folder itself stays, since it may be a mounted disk, whose lost+found is not ours. */
    private static void moveContents(Path folder, Path target) throws IOException {
      try (Stream<Path> entries = Files.list(folder)) {
        for (Path entry : entries.filter(path -> !path.endsWith("lost+found")).toList()) {
          FileUtils.moveToDirectory(entry.toFile(), target.toFile(), true);
        }
      }
    }
  }

  /**
   * Refuses unless every group that the node is in has a ready majority without it. No replica of a
   * waived or fenced store is ready, so there is no service to keep.
   */
  private static void requireSpare(Reconfiguration reconfiguration, NodeConfig node)
      throws IOException {
    List<List<String>> groups = new ArrayList<>();
    groups.add(reconfiguration.cluster().config().namesWith(Role.LEDGER));
    Catalog catalog = Fiber.await(reconfiguration.operator().ledger().snapshot());
    catalog.layout().shardsOn(node.name()).stream()
        .filter(shard -> !shard.retired() && !catalog.outages().covers(shard.store()))
        .forEach(shard -> groups.add(shard.voters()));
    groups.removeIf(group -> !group.contains(node.name()));
    for (List<String> group : groups) {
      List<String> others = group.stream().filter(name -> !name.equals(node.name())).toList();
      // Just after another change, a copy may be catching up for a moment.
      Usage.require(
          Polling.await(
              Reconfiguration.SPARE_LIMIT,
              () ->
                  reconfiguration.operator().reports(others).entrySet().stream()
                          .filter(
                              each ->
                                  reconfiguration
                                      .operator()
                                      .isReady(each.getKey(), each.getValue(), Outages::stores))
                          .count()
                      > group.size() / 2),
          "without %s, too few of %s are ready".formatted(node.name(), String.join(", ", group)));
    }
  }

  /** A cluster's only gateway can be restarted, and so can one that is not serving anyway. */
  private static void requireAnotherGateway(Reconfiguration reconfiguration, NodeConfig node) {
    List<String> others =
        new ArrayList<>(reconfiguration.cluster().config().namesWith(Role.GATEWAY));
    if (others.remove(node.name())
        && !others.isEmpty()
        && reconfiguration.operator().report(node.name()).state().isReady()) {
      Usage.require(
          Polling.await(
              Reconfiguration.SPARE_LIMIT,
              () ->
                  reconfiguration.operator().reports(others).values().stream()
                      .anyMatch(report -> report.state().isReady())),
          "without %s, no other gateway is ready".formatted(node.name()));
    }
  }

  @Command(name = "remove-node", description = "Remove a gateway or a drained replica node.")
  static final class RemoveNode extends ChangeCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      NodeConfig node = cluster.config().node(name);
      Usage.require(
          !node.has(Role.LEDGER) && !node.has(Role.PLANNER),
          "a ledger member or planner can be replaced, but not removed");
      if (node.has(Role.REPLICA)) {
        requireEmpty(reconfiguration);
        reconfiguration.awaitHistory(name);
      }
      cluster.reconfigure(
          present -> {
            requireEmpty(reconfiguration);
            Usage.require(
                !present.namesWith(Role.GATEWAY).equals(List.of(name)),
                name + " is the only gateway");
            reconfiguration.awaitHandover(name);
            reconfiguration.markDrained(name, true);
            // Until then the cluster could give it a shard.
            requireEmpty(reconfiguration);
            Fiber.await(reconfiguration.operator().ledger().amend(ShardingSettings.removed(name)));
            reconfiguration.amend(new LayoutChange.SetAddress(name, ""));
            Fiber.await(reconfiguration.operator().ledger().amend(NodeRecord.removal(name)));
            if (cluster.isLocal()) {
              cluster.stop(List.of(name));
            }
            return present.withNodes(
                present.nodes().stream().filter(other -> !other.name().equals(name)).toList());
          });
      System.out.println(name + " is no longer part of the cluster.");
    }

    private void requireEmpty(Reconfiguration reconfiguration) throws IOException {
      Usage.require(
          reconfiguration.operator().layout().shardsOn(name).stream().allMatch(Shard::retired),
          name + " still holds shards; drain it first");
    }
  }

  @Command(
      name = "restart",
      description = {
        "Restart nodes one at a time, waiting until each is ready. A node that cannot be spared is refused.",
        "A gateway serves on for up to 10 s, and then gives its requests a minute.",
        "On real machines a node exits, and its service manager must start it again."
      })
  static final class Restart extends ChangeCommand {
    @Parameters(paramLabel = "NAME", description = "Default: every node.")
    List<String> names = List.of();

    @Option(
        names = "--pause",
        paramLabel = "TIME",
        description = "Between two gateways, for a balancer to take the first back. Default: 5s.")
    Duration pause = Duration.ofSeconds(5);

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      List<NodeConfig> nodes =
          (names.isEmpty() ? cluster.names() : names).stream().map(cluster.config()::node).toList();
      long nextGatewayNanos = Time.nanos();
      for (NodeConfig node : nodes) {
        if (node.has(Role.GATEWAY)) {
          Fiber.sleepNanos(Math.max(0, nextGatewayNanos - Time.nanos()));
        }
        reconfiguration.awaitHandover(node.name());
        requireSpare(reconfiguration, node);
        requireAnotherGateway(reconfiguration, node);
        long formerLife = 0;
        if (cluster.isLocal()) {
          cluster.stop(List.of(node.name()));
          cluster.start(node.name());
        } else {
          formerLife = reconfiguration.endProcess(node.name());
        }
        reconfiguration.awaitReady(node.name(), formerLife);
        if (node.has(Role.GATEWAY)) {
          nextGatewayNanos = Time.nanos() + pause.toNanos();
        }
        System.out.printf(
            "%s has restarted (%d of %d).%n", node.name(), nodes.indexOf(node) + 1, nodes.size());
      }
    }
  }
}
