package dev.hindsight.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.cli.config.ClusterConfig;
import dev.hindsight.cli.config.NodeConfig;
import dev.hindsight.cli.node.Node;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.File;
import java.io.IOException;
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
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final long MAX_LOG_BYTES = 16 << 20;
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-XX:MetaspaceSize=128m",
          "-Dio.netty.leakDetection.level=disabled");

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
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(marker()));
    } catch (IOException | NumberFormatException none) {
      return Optional.empty();
    }
  }

  Process start(Sizing sizing) throws IOException {
    for (String folder : List.of("logs", "pids")) {
      Files.createDirectories(cluster.resolve(folder));
    }
    Files.createDirectories(folder());
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      // In a session of its own, the node outlives the terminal that started it.
      command.add(SETSID.toString());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(marker());
    command.addAll(COMMON_OPTIONS);
    command.addAll(sizing.javaOptions(node));
    command.addAll(
        List.of(
            Node.class.getName(),
            cluster.resolve(ClusterConfig.FILE_NAME).toString(),
            name(),
            folder().toString(),
            String.valueOf(sizing.loops(node))));
    File log = log().toFile();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(
                log.length() > MAX_LOG_BYTES ? Redirect.to(log) : Redirect.appendTo(log))
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process;
  }

  /** Says why the process ended, from the last line that it wrote. */
  HindsightException exitFailure() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log()), UTF_8).lines().toList();
    String last = lines.isEmpty() ? "no output" : lines.getLast().replace("hindsight: ", "");
    return new HindsightException(
        ErrorCode.NOT_READY, name() + " stopped: " + last.strip() + " (see " + log() + ")");
  }

  /** Ends the process at once, as a crash would, and waits until it has gone. */
  public void kill() {
    find()
        .ifPresent(
            process -> {
              process.destroyForcibly();
              Patience.await(Duration.ofSeconds(60), () -> hasGone(process));
            });
  }

  /** A dead process counts as alive until its parent collects it, which some parents never do. */
  static boolean hasGone(ProcessHandle process) {
    String[] threads = new File("/proc/" + process.pid() + "/task").list();
    return !process.isAlive()
        || (process.info().command().isEmpty() && (threads == null || threads.length <= 1));
  }
}
