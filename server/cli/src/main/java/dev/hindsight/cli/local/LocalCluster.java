package dev.hindsight.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hindsight.catalog.Outages;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.RolePlacement;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.deploy.Deployment;
import dev.hindsight.wire.Address;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A cluster whose nodes are processes on this machine. It holds no resources: everything that it
 * knows is in its folder, so any process can pick the cluster up.
 */
public final class LocalCluster {
  private static final String LOCK_FILE = "cluster.lock";
  private static final String LOOPBACK = "127.0.0.1:";
  private static final Duration START_LIMIT = Duration.ofMinutes(10);
  private static final Duration DOWN_LIMIT = Duration.ofSeconds(20);

  /** A gateway that stops alone has time to drain. */
  private static final Duration STOP_LIMIT = Duration.ofSeconds(90);

  private final Path folder;
  private ClusterConfig config;

  private LocalCluster(Path folder, ClusterConfig config) throws IOException {
    this.folder = folder.toRealPath();
    this.config = config;
  }

  public static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(ClusterConfig.FILE_NAME));
  }

  public static LocalCluster open(Path folder) throws IOException {
    Usage.require(existsIn(folder), "there is no cluster in " + folder);
    return new LocalCluster(folder, ClusterConfig.read(folder.resolve(ClusterConfig.FILE_NAME)));
  }

  /**
   * Writes a new cluster's configuration, and starts nothing.
   *
   * @param processes how many processes to pack the roles into, or 0 for one each
   * @param port the first gateway's
   * @param nodePort the first TCP port between nodes, or 0 for Unix sockets where there are any
   */
  public static LocalCluster create(
      Path folder, Topology topology, Settings settings, int processes, int port, int nodePort)
      throws IOException {
    List<RolePlacement.Site> sites =
        IntStream.rangeClosed(1, processes)
            .mapToObj(number -> new RolePlacement.Site("node-" + number, ""))
            .toList();
    int firstTcpPort = (nodePort == 0 && !Address.Unix.isSupported()) ? port + 100 : nodePort;
    ClusterConfig config =
        RolePlacement.place(
            topology,
            sites,
            false,
            settings,
            (index, name, roles) ->
                new NodeConfig(
                    name,
                    roles,
                    firstTcpPort == 0 ? unixAddress() : loopback(firstTcpPort + index),
                    null,
                    null,
                    Map.of()));
    config = withGatewaysFrom(config, port);
    config.write(folder.resolve(ClusterConfig.FILE_NAME));
    return new LocalCluster(folder, config);
  }

  private static String unixAddress() {
    return "@hindsight-" + UUID.randomUUID();
  }

  private static String loopback(int port) {
    return LOOPBACK + Usage.port(port);
  }

  public static ClusterConfig withGatewaysFrom(ClusterConfig config, int port) {
    List<NodeConfig> gateways = config.nodesWith(Role.GATEWAY);
    return config.withNodes(
        config.nodes().stream()
            .map(
                node ->
                    node.has(Role.GATEWAY)
                        ? node.withHttp(loopback(port + gateways.indexOf(node)))
                        : node)
            .toList());
  }

  public ClusterConfig config() {
    return config;
  }

  /** False for the folder of a cluster on real machines, whose processes are not ours to run. */
  public boolean isLocal() {
    return !config.tls();
  }

  public void requireLocal() {
    Usage.require(
        isLocal(),
        "this cluster's nodes are started and stopped on their own machines; 'cluster set' changes its settings");
  }

  public Path folder() {
    return folder;
  }

  /** A change of the configuration. */
  public interface Edit {
    ClusterConfig of(ClusterConfig present) throws IOException;
  }

  /**
   * Changes the configuration as it is now, since other commands may have run beside this one.
   * Nodes read it when they start.
   */
  public void reconfigure(Edit edit) throws IOException {
    Path file = folder.resolve(ClusterConfig.FILE_NAME);
    try (FileChannel lock = FileChannel.open(folder.resolve(LOCK_FILE), CREATE, WRITE);
        FileLock _ = lock.lock()) {
      config = ClusterConfig.read(file);
      ClusterConfig edited = edit.of(config);
      Usage.require(!edited.namesWith(Role.GATEWAY).isEmpty(), "the only gateway must stay");
      ClusterConfig next = edited.keepingGraphBaseOf(config);
      next.write(file);
      config = next;
    }
  }

  /**
   * A name for a new node on a host: that of the host, as for the first nodes, if it is free.
   *
   * @param taken the names that the ledger knows. An older copy of the folder lacks some
   */
  public String nameOn(String host, String prefix, Set<String> taken) {
    return Deployment.canName(host) && !names().contains(host) && !taken.contains(host)
        ? host
        : freeName(prefix, taken);
  }

  /** The prefix with the first number that no node has, or has left a folder under. */
  private String freeName(String prefix, Set<String> taken) {
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(name -> !names().contains(name) && !taken.contains(name))
        .filter(name -> !Files.exists(folder.resolve("nodes").resolve(name)))
        .findFirst()
        .orElseThrow();
  }

  /** Adds a node, on the next free addresses, to the configuration. */
  public NodeConfig addNode(String namePrefix, Role role) throws IOException {
    reconfigure(present -> present.withNode(nextNode(namePrefix, role)));
    return config.nodes().getLast();
  }

  private NodeConfig nextNode(String namePrefix, Role role) {
    String name = freeName(namePrefix, Set.of());
    String address =
        Address.parse(config.nodes().getLast().address()) instanceof Address.Tcp last
            ? loopback(last.port() + 1)
            : unixAddress();
    String http = role == Role.GATEWAY ? loopback(config.gateways().getLast().getPort() + 1) : null;
    return new NodeConfig(name, List.of(role), address, http, null, Map.of());
  }

  public NodeProcess process(String name) {
    return new NodeProcess(folder, config.node(name));
  }

  public List<String> names() {
    return config.nodes().stream().map(NodeConfig::name).toList();
  }

  public AdminClient connect() {
    return new AdminClient(config, folder);
  }

  /**
   * Starts every stopped node, and returns once all are ready, but for fenced stores. If one cannot
   * start, those that this call started are stopped again.
   *
   * @param progress hears the number of nodes that are ready
   */
  public void up(IntConsumer progress) throws IOException {
    List<NodeProcess> started = new ArrayList<>();
    try (AdminClient operator = connect()) {
      for (String name : names()) {
        if (process(name).find().isEmpty()) {
          started.add(launch(name));
        }
      }
      // A waived store rejoins once all its nodes run.
      await(
          operator,
          names(),
          started,
          (node, report) -> operator.isReady(node, report, Outages::fenced),
          progress);
      operator.printOutages();
    } catch (IOException | RuntimeException failure) {
      started.forEach(NodeProcess::kill);
      throw failure;
    }
  }

  /**
   * Starts one node. It returns once the node listens, which may be long before it has caught up.
   */
  public void start(String name) throws IOException {
    Usage.require(process(name).find().isEmpty(), name + " is already running");
    List<NodeProcess> started = List.of(launch(name));
    try (AdminClient operator = connect()) {
      await(operator, List.of(name), started, (_, report) -> report.state().answers(), _ -> {});
    }
  }

  private NodeProcess launch(String name) throws IOException {
    requireLocal();
    NodeProcess process = process(name);
    process.start(Sizing.ofThisMachine(config));
    return process;
  }

  private void await(
      AdminClient operator,
      List<String> nodes,
      List<NodeProcess> started,
      BiPredicate<String, NodeReport> goal,
      IntConsumer progress)
      throws IOException {
    List<String> waiting = new ArrayList<>(nodes);
    List<String> ready = new ArrayList<>();
    Polling.await(
        START_LIMIT,
        () -> {
          operator
              .reports(waiting)
              .forEach(
                  (name, report) -> {
                    if (goal.test(name, report)) {
                      waiting.remove(name);
                      if (report.state().isReady()) {
                        ready.add(name);
                      }
                    }
                  });
          progress.accept(ready.size());
          return waiting.isEmpty() || started.stream().anyMatch(NodeProcess::hasExited);
        });
    Optional<NodeProcess> dead = started.stream().filter(NodeProcess::hasExited).findFirst();
    if (dead.isPresent()) {
      throw dead.get().exitFailure();
    }
    if (!waiting.isEmpty()) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "not ready after %d minutes: %s (see %s)"
              .formatted(
                  START_LIMIT.toMinutes(), String.join(", ", waiting), folder.resolve("logs")));
    }
  }

  /** Stops all nodes: gateways first, so that what they have learned reaches the planners. */
  public void down() {
    stop(config.namesWith(Role.GATEWAY), DOWN_LIMIT);
    stop(names(), DOWN_LIMIT);
  }

  /** Kills every node and deletes the folder. */
  public void destroy() throws IOException {
    names().forEach(name -> process(name).kill());
    Folders.delete(folder);
  }

  /** Asks nodes to stop, and kills those that do not. */
  public void stop(List<String> nodes) {
    stop(nodes, STOP_LIMIT);
  }

  private void stop(List<String> nodes, Duration limit) {
    requireLocal();
    List<ProcessHandle> running =
        nodes.stream().flatMap(name -> process(name).find().stream()).toList();
    running.forEach(ProcessHandle::destroy);
    Polling.await(limit, () -> running.stream().allMatch(NodeProcess::hasGone));
    nodes.forEach(name -> process(name).kill());
  }
}
