package dev.hindsight.conformance;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Endpoint.Reply;
import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Links;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.node.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster of processes that fail as a test tells them to. Nodes are chosen by how their names
 * begin, such as "ledger", "gateway-2", or "a" for the replicas of that store.
 */
final class FailingCluster implements AutoCloseable {
  private static final Duration LIMIT = Duration.ofSeconds(90);

  private final Cluster cluster;
  private final NodeLogs logs;
  private final List<Links.Rule> cuts = new ArrayList<>();
  private final Thread onExit = new Thread(() -> assertDoesNotThrow(this::stop));
  private Status status = new Status(List.of(), List.of());

  FailingCluster(Path folder) {
    Tier.assumeFull();
    cluster = new Cluster(folder, null, null);
    logs = new NodeLogs(folder);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  void up(String... options) throws IOException, InterruptedException {
    succeeds(Stream.concat(Stream.of("up"), onFreePorts(options)).toArray(String[]::new));
    refresh();
  }

  /** Slower, but its links can be cut. */
  void upBehindProxies(String... options) throws IOException, InterruptedException {
    status = cluster.create(onFreePorts(options).toList(), false);
  }

  private static Stream<String> onFreePorts(String... options) {
    int port = TestCluster.freePorts();
    return Stream.concat(
        Stream.of(options),
        Stream.of("--planners=1", "--port=" + port, "--node-port=" + (port + 3)));
  }

  Endpoint gateway(int number) {
    return new Endpoint(status.gateways().get(number - 1));
  }

  /** Takes note of the nodes that commands have added. */
  Status refresh() throws IOException, InterruptedException {
    status = cluster.status();
    return status;
  }

  List<String> nodes(String... groups) {
    return status.names(
        node -> Stream.of(groups).anyMatch(group -> (node.name() + "-").startsWith(group + "-")));
  }

  void kill(String... groups) throws IOException, InterruptedException {
    cluster.kill(nodes(groups));
  }

  void start(String... groups) throws IOException, InterruptedException {
    nodes(groups).forEach(node -> succeeds("start", node));
    refresh();
  }

  void pause(String group, boolean paused) throws IOException, InterruptedException {
    for (String node : nodes(group)) {
      cluster.pause(node, paused);
    }
  }

  void wipe(String group) throws IOException, InterruptedException {
    for (String node : nodes(group)) {
      cluster.files(node).empty();
    }
  }

  void save(String group) throws IOException, InterruptedException {
    pause(group, true);
    for (String node : nodes(group)) {
      cluster.backup(node).copyFrom(cluster.files(node));
    }
    pause(group, false);
  }

  void putBack(String group) throws IOException, InterruptedException {
    for (String node : nodes(group)) {
      cluster.files(node).copyFrom(cluster.backup(node));
    }
  }

  void deafen(String group, String toGroup) {
    List<String> deaf = nodes(group);
    List<String> unheard = nodes(toGroup);
    cuts.add(Links.Rule.block((from, to) -> unheard.contains(from) && deaf.contains(to)));
    cluster.links().add(cuts.getLast());
  }

  /** Mends the links. What was under way on them never arrives. */
  void reconnect() throws IOException {
    status.names().forEach(cluster.links()::holdOpenConnections);
    cluster.links().resetHeldConnections();
    cuts.forEach(cluster.links()::remove);
  }

  Shell run(String... command) {
    List<Object> all = new ArrayList<>(List.of("cluster"));
    all.addAll(List.of(command));
    all.add("--dir=" + cluster.folder());
    return Shell.run(all.toArray());
  }

  String succeeds(String... command) {
    Shell shell = run(command);
    assertEquals(0, shell.status(), shell::toString);
    return shell.out();
  }

  /** Repeats a request, also while its gateway does not listen, until the reply is as wanted. */
  static Reply await(Supplier<Reply> request, Predicate<Reply> wanted) {
    AtomicReference<Reply> last = new AtomicReference<>();
    boolean came =
        Polling.await(
            LIMIT,
            () -> {
              try {
                last.set(request.get());
                return wanted.test(last.get());
              } catch (UncheckedIOException starting) {
                return false;
              }
            });
    Reply reply = requireNonNull(last.get(), "the gateway never answered");
    assertTrue(came, reply::text);
    return reply;
  }

  static Reply awaitSuccess(Supplier<Reply> request) {
    return await(request, reply -> reply.status() == 200);
  }

  /** The rows of an answer in CSV, sorted, on one line. */
  static String rows(Reply reply) {
    return reply.succeeded().text().lines().skip(1).sorted().collect(Collectors.joining(" "));
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(onExit);
    try {
      IdleGateways.await(cluster.folder());
    } finally {
      stop();
    }
  }

  private void stop() throws IOException {
    cluster.close();
    for (String node : status.names()) {
      logs.keep(node, cluster.folder().resolve("logs").resolve(node + ".log"));
    }
  }
}
