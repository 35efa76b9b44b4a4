package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Store;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Options that are saved in the configuration, and that a later start may change. */
final class SettingsOptions {
  @Mixin PolicyOptions policy = new PolicyOptions();

  @Option(
      names = "--balancer",
      paramLabel = "HOST[:PORT]",
      description = "A load balancer's name, to add to gateways' certificates. Repeatable.")
  @Nullable List<String> balancers;

  @Option(
      names = "--graph-base",
      paramLabel = "URL",
      description =
          "The graph at /data/PATH gets the name URL/data/PATH. Default: the cluster's address.")
  @Nullable String graphBase;

  @Option(
      names = "--loops",
      paramLabel = "ROLE=N",
      description = "Event loops in each process of a role. Repeatable.")
  @Nullable Map<Role, Integer> loops;

  @Option(
      names = "--java-options",
      paramLabel = "ROLE=OPTIONS",
      description = "Extra JVM options for a role's local processes. Repeatable.")
  @Nullable Map<Role, String> javaOptions;

  @Option(
      names = "--copy-memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "The memory limit of a gateway's serving copy, such as 512m or 4g; 0 for none. By default, what its machine can spare.")
  @Nullable Long copyMemory;

  @Option(
      names = "--table-memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "The memory limit of the stores' compact tables on a replica node; 0 for none. By default, what its machine can spare.")
  @Nullable Long tableMemory;

  /**
   * Keeps a store's data out of gateways and of the ledger's log. It is off because queries must
   * then ask that store's replicas, and its small writes are staged. Turn it on if the data may not
   * leave the store. See journal/serving-copies.md.
   */
  @Option(
      names = "--no-copy",
      paramLabel = "STORE",
      description = "Never copies this store's data into gateways. Repeatable.")
  @Nullable List<String> noCopy;

  /** For a new cluster. */
  Settings of(Topology topology) {
    checkStores(topology.stores());
    return over(Settings.DEFAULT);
  }

  /** For a cluster that exists. */
  void checkStores(LocalCluster cluster) throws IOException {
    if (noCopy != null) {
      try (AdminClient operator = cluster.connect()) {
        checkStores(operator.lastKnownLayout(Map.of()).stores().stream().map(Store::name).toList());
      }
    }
  }

  /** A misspelt name would leave the store that was meant to be copied. */
  private void checkStores(List<String> stores) {
    for (String name : PolicyOptions.replacing(List.of(), noCopy)) {
      Usage.require(
          stores.contains(name),
          "--no-copy names '%s', but the stores are %s".formatted(name, String.join(", ", stores)));
    }
  }

  /** Refuses an option with which an earlier release could not read the configuration. */
  void requireKnownAt(int level) {
    Usage.require(
        tableMemory == null || level >= Release.THIRD_LEVEL,
        "--table-memory needs level 3, since 0.5.0 could not read it; finish the upgrade with 'hindsight cluster upgrade --finish'");
  }

  Settings over(Settings former) {
    return over(former, policy.over(former.policy()));
  }

  /** Whether they change anything that nodes read only as they start. */
  boolean needRestart(Settings former) {
    return !over(former, former.policy()).equals(former);
  }

  /** Publishes what the ledger keeps, and gives the configuration to save with it. */
  ClusterConfig publishedOver(ClusterConfig present, Reconfiguration reconfiguration)
      throws IOException {
    Settings former = present.settings();
    requireKnownAt(reconfiguration.catalog().level());
    Policy trusted = reconfiguration.publish(policy, former.policy());
    List<String> confined = PolicyOptions.replacing(reconfiguration.confinement().stores(), noCopy);
    if (noCopy != null) {
      // From now on the list is the operator's own, and no primary takes a store off it.
      for (String store : Confinement.inheritedIn(reconfiguration.catalog())) {
        Fiber.await(
            reconfiguration
                .operator()
                .ledger()
                .amend(new Change.Setting(Confinement.inheritedKey(store), "")));
      }
      Fiber.await(reconfiguration.operator().ledger().amend(new Confinement(confined).asSetting()));
      reconfiguration.alertPlanners();
    }
    return present.withSettings(over(former, trusted, confined));
  }

  private Settings over(Settings former, Policy trusted) {
    return over(former, trusted, PolicyOptions.replacing(former.noCopy(), noCopy));
  }

  private Settings over(Settings former, Policy trusted, List<String> confined) {
    Map<Role, List<String>> options = new TreeMap<>();
    if (javaOptions != null) {
      javaOptions.forEach(
          (role, text) ->
              options.put(
                  role, Stream.of(text.split("\\s+")).filter(word -> !word.isEmpty()).toList()));
    }
    return new Settings(
        trusted.allowedOrigins(),
        trusted.allowedAddresses(),
        trusted.trustedProxies(),
        trusted.signOn(),
        PolicyOptions.replacing(former.balancers(), balancers),
        graphBase == null ? former.graphBase() : graphBase,
        loops == null ? former.loops() : loops,
        javaOptions == null ? former.javaOptions() : options,
        copyMemory == null ? former.copyMemory() : copyMemory,
        tableMemory == null ? former.tableMemory() : tableMemory,
        confined,
        trusted.limits());
  }
}
