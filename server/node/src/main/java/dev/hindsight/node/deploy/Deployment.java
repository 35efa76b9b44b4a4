package dev.hindsight.node.deploy;

import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.RolePlacement;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The operator's folder of a cluster on real machines: the configuration, the authority, the first
 * token, and under {@code nodes/NAME} the files that each node needs beside its configuration.
 */
public final class Deployment {
  private Deployment() {}

  public static ClusterConfig create(
      Path folder, Topology topology, Settings settings, List<Host> hosts, int httpPort)
      throws IOException {
    return create(folder, topology, settings, hosts, httpPort, index -> nameOf(index, hosts));
  }

  /** Creates the folder, with a name for the node on each host. */
  public static ClusterConfig create(
      Path folder,
      Topology topology,
      Settings settings,
      List<Host> hosts,
      int httpPort,
      IntFunction<String> names)
      throws IOException {
    Usage.require(
        !Files.exists(folder.resolve(ClusterConfig.FILE_NAME)),
        folder + " already holds a cluster; 'cluster add-node' adds to it");
    List<RolePlacement.Site> sites =
        IntStream.range(0, hosts.size())
            .mapToObj(
                index ->
                    new RolePlacement.Site(
                        names.apply(index), hosts.get(index).zone(), hosts.get(index).cores()))
            .toList();
    Set<String> taken = new HashSet<>(hosts.stream().map(Host::address).toList());
    ClusterConfig config =
        RolePlacement.place(
            topology,
            sites,
            true,
            settings,
            (index, name, roles) -> node(name, roles, hosts.get(index), httpPort, taken));
    Secrets secrets = new Secrets(folder);
    Authority authority = Authority.create(secrets);
    authority.issue(Secrets.OPERATOR, List.of(), secrets);
    TextFiles.writePrivate(secrets.adminToken(), GatewaySettings.newToken() + "\n");
    for (NodeConfig node : config.nodes()) {
      equip(node, settings, authority, secrets);
    }
    config.write(folder.resolve(ClusterConfig.FILE_NAME));
    return config;
  }

  /** A node is called after its host where that is a plain name that no other node shares. */
  private static String nameOf(int index, List<Host> hosts) {
    String host = hosts.get(index).host();
    boolean usable =
        canName(host) && hosts.stream().filter(other -> other.host().equals(host)).count() == 1;
    return usable ? host : "node-" + (index + 1);
  }

  /** Whether a node can be called after this host. */
  public static boolean canName(String host) {
    return host.matches("[a-z]([a-z0-9-]{0,61}[a-z0-9])?")
        && !host.matches("node-[0-9]+|localhost|" + Secrets.OPERATOR);
  }

  /**
   * Describes a node. A gateway takes the first port from {@code httpPort} that its host has free.
   */
  private static NodeConfig node(
      String name, List<Role> roles, Host host, int httpPort, Set<String> taken) {
    String http = null;
    for (int port = httpPort; roles.contains(Role.GATEWAY) && http == null; port++) {
      String address = host.host() + ":" + Usage.port(port);
      http = taken.add(address) ? address : null;
    }
    return new NodeConfig(name, roles, host.address(), http, host.zone(), Map.of());
  }

  /** Adds a node, or moves one of that name, and returns the configuration to write. */
  public static ClusterConfig put(
      Path folder, ClusterConfig config, String name, List<Role> roles, Host host, int httpPort)
      throws IOException {
    Usage.require(
        name.matches("[a-z]([a-z0-9-]{0,61}[a-z0-9])?") && !name.equals(Secrets.OPERATOR),
        "a node's name is lower-case letters, digits and '-', not '" + name + "'");
    Set<String> taken = new HashSet<>();
    config.nodes().stream()
        .filter(other -> !other.name().equals(name))
        .flatMap(other -> Stream.of(other.address(), other.http()))
        .filter(Objects::nonNull)
        .forEach(taken::add);
    Usage.require(taken.add(host.address()), "another node already has " + host.address());
    NodeConfig node = node(name, roles, host, httpPort, taken);
    Secrets secrets = new Secrets(folder);
    equip(node, config.settings(), Authority.read(secrets), secrets);
    return config.withNode(node);
  }

  /**
   * Writes new keys and certificates for these nodes and the operator, and prolongs the authority.
   */
  public static void renew(Path folder, ClusterConfig config, List<String> names)
      throws IOException {
    Secrets secrets = new Secrets(folder);
    Authority authority = Authority.read(secrets).renewed(secrets);
    authority.issue(Secrets.OPERATOR, List.of(), secrets);
    for (NodeConfig node : names.stream().map(config::node).toList()) {
      certify(node, config.settings(), authority, secrets.issuedTo(node.name()));
    }
  }

  private static void certify(NodeConfig node, Settings settings, Authority authority, Secrets own)
      throws IOException {
    List<String> hosts = new ArrayList<>();
    hosts.add(((Address.Tcp) Address.parse(node.address())).host());
    if (node.has(Role.GATEWAY)) {
      settings.balancers().forEach(name -> hosts.add(name.replaceFirst(":\\d+$", "")));
    }
    authority.issue(node.name(), hosts, own);
  }

  private static void equip(
      NodeConfig node, Settings settings, Authority authority, Secrets operator)
      throws IOException {
    Secrets own = operator.issuedTo(node.name());
    certify(node, settings, authority, own);
    TextFiles.writePrivate(
        own.folder().resolve("node.env"), "HINDSIGHT_NODE=" + node.name() + "\n");
    if (node.has(Role.GATEWAY)) {
      TextFiles.writePrivate(own.adminToken(), TextFiles.read(operator.adminToken()));
    }
  }
}
