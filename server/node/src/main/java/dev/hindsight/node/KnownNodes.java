package dev.hindsight.node;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.gateway.routes.NodeDirectory;
import dev.hindsight.gateway.routes.ReplicaCensus;
import dev.hindsight.gateway.routes.SpotCheck;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.member.Member;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.wire.Network;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A gateway's view of the cluster. Replica nodes come from the layout, since its configuration may
 * be older than the last change. Where there are relays, they ask the other nodes for it.
 */
record KnownNodes(
    ClusterConfig config,
    ClusterNodes nodes,
    String self,
    List<String> relays,
    Network network,
    LedgerClient ledger,
    SpotCheck spotCheck)
    implements NodeDirectory {
  private static final long TIMEOUT_MILLIS = 1000;

  KnownNodes(
      ClusterConfig config,
      ClusterNodes nodes,
      String self,
      List<String> relays,
      Network network,
      LedgerClient ledger) {
    this(
        config,
        nodes,
        self,
        relays,
        network,
        ledger,
        new SpotCheck(network, config.nodesWith(Role.GATEWAY).size()));
  }

  @Override
  public CompletableFuture<List<Member>> ask() {
    Catalog catalog = ledger.latest();
    Map<String, Set<Role>> roles = roles(config, catalog == null ? Layout.EMPTY : catalog.layout());
    add(roles, List.of(self), Role.GATEWAY);
    return HealthRelay.nodes(network, relays)
        .thenCompose(
            relayed -> {
              Map<String, Member> members = new TreeMap<>();
              relayed.orElse(List.of()).stream()
                  .filter(member -> roles.containsKey(member.name()) && !member.name().equals(self))
                  .forEach(member -> members.put(member.name(), member));
              roles.keySet().removeAll(members.keySet());
              return ask(network, roles)
                  .thenApply(
                      asked -> {
                        asked.forEach(member -> members.put(member.name(), member));
                        return List.copyOf(members.values());
                      });
            });
  }

  @Override
  public CompletableFuture<Optional<ReplicaCensus>> sharedCensus(Layout layout) {
    CompletableFuture<Optional<ReplicaCensus>> told = HealthRelay.replicas(network, relays, layout);
    return relays.isEmpty() ? told : spotCheck.check(layout, told);
  }

  static CompletableFuture<List<Member>> ask(Network network, Map<String, Set<Role>> nodes) {
    List<CompletableFuture<Member>> asked = new ArrayList<>();
    nodes.forEach(
        (name, roles) ->
            asked.add(
                NodeReport.ask(network, name, TIMEOUT_MILLIS)
                    .thenApply(report -> member(name, roles, report))));
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> asked.stream().map(CompletableFuture::join).toList());
  }

  /** All the roles of each node that gateways depend on. */
  static Map<String, Set<Role>> roles(ClusterConfig config, Layout layout) {
    Map<String, Set<Role>> roles = new TreeMap<>();
    for (Role role : List.of(Role.LEDGER, Role.RELAY, Role.PLANNER)) {
      add(roles, config.namesWith(role), role);
    }
    layout.shards().stream()
        .filter(shard -> !shard.retired())
        .forEach(shard -> add(roles, shard.nodes(), Role.REPLICA));
    for (NodeConfig node : config.nodes()) {
      Set<Role> listed = roles.get(node.name());
      if (listed != null) {
        listed.addAll(node.roles());
      }
    }
    return roles;
  }

  private static void add(Map<String, Set<Role>> roles, Iterable<String> nodes, Role role) {
    nodes.forEach(node -> roles.computeIfAbsent(node, _ -> EnumSet.noneOf(Role.class)).add(role));
  }

  private static Member member(String name, Set<Role> roles, NodeReport report) {
    return new Member(
        name,
        roles.stream().map(Role::toString).toList(),
        report.state().answers(),
        report.state().isReady(),
        roles.contains(Role.LEDGER)
            && report.state().answers()
            && !report.waitingFor().contains(Node.LEDGER_WAIT),
        report.diskFreeBytes(),
        report.diskBytes(),
        report.certificateEndSecond(),
        report.historyPercent());
  }

  @Override
  public List<String> gatewayNames() {
    return nodes.latest().gateways();
  }

  @Override
  public List<String> gateways() {
    return List.copyOf(nodes.latest().gatewayUrls().values());
  }

  @Override
  public CompletableFuture<List<String>> answeringGateways() {
    Map<String, String> urls = nodes.latest().gatewayUrls();
    return askGateways(urls.keySet())
        .thenApply(
            up -> up.stream().map(gateway -> requireNonNull(urls.get(gateway.name()))).toList());
  }

  @Override
  public CompletableFuture<Boolean> canSpareThisGateway() {
    return askGateways(gatewayNames()).thenApply(up -> canSpare(self, up));
  }

  static boolean canSpare(String gateway, List<Member> answering) {
    return answering.stream().anyMatch(Member::ready)
        || (answering.size() > 1 && answering.getFirst().name().equals(gateway));
  }

  /** Those that answer, in order. */
  private CompletableFuture<List<Member>> askGateways(Iterable<String> names) {
    Map<String, Set<Role>> gateways = new LinkedHashMap<>();
    add(gateways, names, Role.GATEWAY);
    return ask(network, gateways).thenApply(all -> all.stream().filter(Member::answers).toList());
  }
}
