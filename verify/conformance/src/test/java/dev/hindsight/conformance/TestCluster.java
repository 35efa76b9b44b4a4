package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.cli.Main;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.node.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A real cluster of processes for a test. Closing it kills them, and leaves only their logs. */
public final class TestCluster implements AutoCloseable {
  private static final int FIRST_PORT = Integer.getInteger("firstPort", 26_000);
  private static final int BLOCKS = 280;
  private static final int BLOCK_PORTS = 24;

  /**
   * A block looks free until its nodes have started. So this process listens on its last port for
   * good, which keeps all other tests on the machine away from it.
   */
  private static final List<ServerSocket> RESERVED = new ArrayList<>();

  private final Path folder;
  private final NodeLogs logs;
  private final Thread onExit = new Thread(this::destroy);

  private TestCluster() throws IOException {
    Tier.assumeFull();
    folder = Files.createTempDirectory("hindsight-test-");
    logs = new NodeLogs(folder);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** Runs {@code cluster up} with these options, in a new folder and on free ports. */
  public static TestCluster up(String... options) throws IOException {
    TestCluster cluster = new TestCluster();
    List<String> arguments = new ArrayList<>(List.of("up", "--port", String.valueOf(freePorts())));
    arguments.addAll(List.of(options));
    cluster.command(arguments.toArray(String[]::new));
    return cluster;
  }

  /** Starts a copy of a stopped cluster's folder, with one gateway, on addresses of its own. */
  public static TestCluster reopen(Path archive) throws IOException {
    TestCluster cluster = new TestCluster();
    TestFolders.unzip(archive, cluster.folder);
    Path config = cluster.folder.resolve(ClusterConfig.FILE_NAME);
    Files.writeString(
        config,
        Files.readString(config)
            .replaceAll("127\\.0\\.0\\.1:\\d+", "127.0.0.1:" + freePorts())
            .replace("@hindsight-", "@" + cluster.folder.getFileName()));
    cluster.command("up");
    return cluster;
  }

  /** The first of 23 free ports, below those that the system gives to outgoing connections. */
  public static synchronized int freePorts() {
    for (int block = 0; block < BLOCKS; block++) {
      int first = FIRST_PORT + BLOCK_PORTS * block;
      int last = first + BLOCK_PORTS - 1;
      if (reserve(last) && IntStream.range(first, last).allMatch(TestCluster::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("no ports are free");
  }

  private static boolean reserve(int port) {
    try {
      return RESERVED.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return probe.isBound();
    } catch (IOException taken) {
      return false;
    }
  }

  /** Runs a {@code cluster} command on this cluster, such as {@code "start", "node-1"}. */
  public void command(String... arguments) {
    List<String> all = new ArrayList<>(List.of("cluster"));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--dir", folder.toString()));
    if (Main.run(all.toArray(String[]::new)) != 0) {
      throw new IllegalStateException("failed: hindsight " + String.join(" ", all));
    }
  }

  /** Stops a node, and deletes its folder. */
  public void wipe(String node) throws IOException {
    command("stop", node);
    Folders.delete(local().process(node).folder());
  }

  /** For its configuration, and its nodes' processes and folders. */
  public LocalCluster local() {
    try {
      return LocalCluster.open(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Sends a signal, such as {@code -STOP}, to the nodes whose names begin so. */
  public void signal(String namePrefix, String signal) throws IOException {
    LocalCluster cluster = local();
    List<String> command = new ArrayList<>(List.of("kill", signal));
    cluster.names().stream()
        .filter(name -> name.startsWith(namePrefix))
        .forEach(name -> command.add("" + cluster.process(name).find().orElseThrow().pid()));
    assertEquals(0, new ProcessBuilder(command).start().onExit().join().exitValue());
  }

  /** The first gateway's base address. */
  public URI gateway() {
    return local().config().gateways().getFirst();
  }

  private void destroy() {
    try {
      if (LocalCluster.existsIn(folder)) {
        LocalCluster cluster = local();
        cluster.names().forEach(name -> logs.keep(name, cluster.process(name).log()));
        cluster.destroy();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onExit);
    try {
      IdleGateways.await(folder);
    } finally {
      destroy();
    }
  }
}
