package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Nodes of a deployment in {@code out}, each run on its own copy of its files. */
final class Machines implements AutoCloseable {
  private final Path folder;
  private final Path out;
  private final NodeLogs logs;
  private final Map<String, Process> nodes = new ConcurrentHashMap<>();

  Machines(Path folder, Path out) {
    this.folder = folder;
    this.out = out;
    logs = new NodeLogs(folder);
  }

  /** Starts every node, and returns when all are ready. */
  static Machines running(Path folder, Path out) throws IOException {
    Machines machines = new Machines(folder, out);
    try {
      for (String name : LocalCluster.open(out).names()) {
        machines.startOnItsOwnFiles(name);
      }
      machines.awaitReady();
      return machines;
    } catch (IOException | RuntimeException | AssertionError failure) {
      machines.close();
      throw failure;
    }
  }

  Process process(String name) {
    return nodes.get(name);
  }

  void signal(String name, String signal) throws IOException, InterruptedException {
    assertEquals(0, new ProcessBuilder("kill", signal, "" + process(name).pid()).start().waitFor());
  }

  void startOnItsOwnFiles(String name) throws IOException {
    Path machine = Files.createDirectory(folder.resolve(name));
    for (Path file : Folders.list(out.resolve("nodes").resolve(name))) {
      Files.copy(file, machine.resolve(file.getFileName()));
    }
    Files.copy(out.resolve("cluster.json"), machine.resolve("cluster.json"));
    start(name);
  }

  void start(String name) throws IOException {
    Path machine = folder.resolve(name);
    nodes.put(
        name,
        program(
                "node",
                "--config=" + machine.resolve("cluster.json"),
                "--name=" + name,
                "--data=" + machine.resolve("data"),
                "--loops=1")
            .redirectOutput(machine.resolve("log").toFile())
            .start());
  }

  /** The {@code hindsight} command, as a process of its own. */
  static ProcessBuilder program(String... arguments) {
    Tier.assumeFull();
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  void awaitReady() throws IOException {
    await(report -> report.state().isReady());
  }

  void await(Predicate<NodeReport> wanted) throws IOException {
    await(List.copyOf(nodes.keySet()), wanted);
  }

  void await(List<String> names, Predicate<NodeReport> wanted) throws IOException {
    LocalCluster cluster = LocalCluster.open(out);
    List<String> started = cluster.names().stream().filter(names::contains).toList();
    try (AdminClient operator = cluster.connect()) {
      assertTrue(
          Polling.await(
              Duration.ofMinutes(3),
              () -> operator.reports(started).values().stream().allMatch(wanted)),
          () -> operator.reports(started) + "\n" + logs());
    }
  }

  private String logs() {
    return nodes.keySet().stream()
        .map(
            name -> assertDoesNotThrow(() -> Files.readString(folder.resolve(name).resolve("log"))))
        .collect(Collectors.joining("\n"));
  }

  @Override
  public void close() {
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
    nodes.keySet().forEach(name -> logs.keep(name, folder.resolve(name).resolve("log")));
  }
}
