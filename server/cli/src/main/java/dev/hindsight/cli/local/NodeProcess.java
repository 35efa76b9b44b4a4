package dev.hindsight.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.Node;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The process of one local node. Its id and its output are kept outside the node's own folder,
 * which may be emptied or swapped while the node is stopped.
 */
public final class NodeProcess {
  /**
   * Starts a command, with its output added to the file $0, and prints its id. In a process group
   * of its own it outlives the terminal. It must not have a session of its own: Linux shares CPU
   * equally among sessions, which would give a gateway's many loops no more than one replica gets.
   */
  private static final String DETACH =
      "set -m; trap '' HUP; \"$@\" </dev/null >>\"$0\" 2>&1 & echo $!";

  private static final long MAX_LOG_BYTES = 16 << 20;
  private static final List<String> NODE_OPTIONS =
      List.of("-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData", "-XX:MetaspaceSize=128m");

  private final Path cluster;
  private final NodeConfig node;

  NodeProcess(Path cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
  }

  public String name() {
    return node.name();
  }

  /** Everything that the node keeps. */
  public Path folder() {
    return cluster.resolve("nodes").resolve(name());
  }

  public Path log() {
    return cluster.resolve("logs").resolve(name() + ".log");
  }

  private Path pidFile() {
    return cluster.resolve("pids").resolve(name() + ".pid");
  }

  /** On the command line, this tells the node from a later process that was given the same id. */
  private String marker() {
    return "-Dhindsight.node=" + name() + "@" + Integer.toHexString(cluster.hashCode());
  }

  public Optional<ProcessHandle> find() {
    return lastStarted()
        .filter(process -> process.info().commandLine().orElse("").contains(marker()));
  }

  private Optional<ProcessHandle> lastStarted() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()));
    } catch (IOException | NumberFormatException none) {
      return Optional.empty();
    }
  }

  /** A killed process loses its command line at once, but its sockets only after its memory. */
  private void awaitRemains() {
    lastStarted()
        .filter(process -> process.info().commandLine().isEmpty())
        .ifPresent(process -> Polling.await(Duration.ofSeconds(10), () -> hasGone(process)));
  }

  void start(Sizing sizing) throws IOException {
    for (String folder : List.of("logs", "pids")) {
      Files.createDirectories(cluster.resolve(folder));
    }
    Files.createDirectories(folder());
    awaitRemains();
    if (log().toFile().length() > MAX_LOG_BYTES) {
      Files.delete(log());
    }
    List<String> command = new ArrayList<>(List.of("bash", "-c", DETACH, log().toString()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(marker());
    command.addAll(commonOptions());
    command.addAll(NODE_OPTIONS);
    command.addAll(sizing.javaOptions(node));
    command.addAll(
        List.of(
            Node.class.getName(),
            cluster.resolve(ClusterConfig.FILE_NAME).toString(),
            name(),
            folder().toString(),
            String.valueOf(sizing.loops(node))));
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.DISCARD);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    try (InputStream id = builder.start().getInputStream()) {
      Files.write(pidFile(), id.readAllBytes());
    }
  }

  private static List<String> commonOptions() throws IOException {
    try (InputStream file = NodeProcess.class.getResourceAsStream("/jvm.options")) {
      String text = new String(requireNonNull(file).readAllBytes(), UTF_8);
      return text.lines().filter(line -> line.startsWith("-")).toList();
    }
  }

  /** Says why the process ended, from the last line that it wrote. */
  HindsightException exitFailure() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log()), UTF_8).lines().toList();
    String last = lines.isEmpty() ? "no output" : lines.getLast().replace("hindsight: ", "");
    return new HindsightException(
        ErrorCode.NOT_READY, name() + " stopped: " + last.strip() + " (see " + log() + ")");
  }

  /** Whether the process that was last started has ended. Only for just after a start. */
  boolean hasExited() {
    return lastStarted().map(NodeProcess::hasGone).orElse(true);
  }

  /** Ends the process at once, as a crash would, and waits until it has gone. */
  public void kill() {
    find()
        .ifPresent(
            process -> {
              process.destroyForcibly();
              Polling.await(Duration.ofSeconds(60), () -> hasGone(process));
            });
  }

  /** A dead process counts as alive until its parent collects it, which some parents never do. */
  static boolean hasGone(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc", String.valueOf(process.pid()), "status"));
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException noSuchEntry) {
      return !process.isAlive();
    }
  }
}
