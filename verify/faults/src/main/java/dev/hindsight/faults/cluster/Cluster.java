package dev.hindsight.faults.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster of real processes, known only through its command line and its manual. */
public final class Cluster implements AutoCloseable {
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  private static final Pattern LEADER = Pattern.compile("(?m)^(\\S+)[ 0-9]+leader$");
  private static final int LEADER_TRIES = 10;

  private final Path folder;
  private final Clocks clocks;
  private final @Nullable Path oldRelease;
  private final Set<String> oldNodes = new ConcurrentSkipListSet<>();
  private final Links links = new Links();
  private final Map<String, LoopDisk> disks = new ConcurrentHashMap<>();
  private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();
  private final Map<String, ProcessHandle> startedHere = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /**
   * Starts nothing yet.
   *
   * @param faketime the library that gives nodes wrong clocks
   * @param oldRelease the program that starts nodes until they are {@linkplain #upgrade upgraded}
   */
  public Cluster(Path folder, @Nullable Path faketime, @Nullable Path oldRelease) {
    this.oldRelease = oldRelease;
    this.folder = folder.toAbsolutePath();
    clocks = new Clocks(this.folder, faketime);
  }

  /** Has {@code cluster up} lay the cluster out, then starts it afresh behind the proxies. */
  public Status create(List<String> options, boolean loopDisks)
      throws IOException, InterruptedException {
    commandOf(
        oldRelease,
        Map.of(),
        Stream.concat(Stream.of("up"), options.stream()).toArray(String[]::new));
    Status status = status();
    kill(status.names());
    if (oldRelease != null) {
      oldNodes.addAll(status.names());
    }
    File file = folder.resolve("cluster.json").toFile();
    JsonNode config = JSON.readTree(file);
    for (JsonNode node : config.path("nodes")) {
      String name = node.path("name").asText();
      ObjectNode peers = ((ObjectNode) node).putObject("peers");
      for (Status.Node peer : status.nodes()) {
        if (!peer.name().equals(name)) {
          int port = URI.create("tcp://" + peer.address()).getPort();
          peers.put(peer.name(), links.open(name, peer.name(), port));
        }
      }
      files(name).empty();
      clocks.setOffset(name, 0);
      if (loopDisks) {
        disks.put(name, new LoopDisk(folder.resolve(name + ".img"), files(name).path()));
      }
    }
    JSON.writerWithDefaultPrettyPrinter().writeValue(file, config);
    start(status.names());
    command("up");
    return status();
  }

  /** Runs {@code hindsight cluster} with these arguments. */
  public String command(String... arguments) throws IOException, InterruptedException {
    return commandOf(null, Map.of(), arguments);
  }

  private String commandOf(
      @Nullable Path release, Map<String, String> environment, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", folder.toString()));
    // A restart takes its time over each node that it names.
    int steps = arguments[0].equals("restart") ? arguments.length - 1 : 1;
    try {
      return Programs.run(
          environment,
          Programs.LIMIT.multipliedBy(steps),
          release == null
              ? Programs.own(command)
              : Stream.concat(Stream.of(release.toString()), command.stream()).toList());
    } catch (IOException failure) {
      throw new IOException(
          "cluster " + arguments[0] + " failed: " + failure.getMessage(), failure);
    }
  }

  /** Those that still start with the old release. */
  public List<String> oldNodes() {
    return List.copyOf(oldNodes);
  }

  /** Has a node start with this build from now on. */
  public void upgrade(String node) {
    oldNodes.remove(node);
  }

  /** Asks for the status, and notes each node's process. */
  public Status status() throws IOException, InterruptedException {
    Status status = JSON.readValue(command("status", "--json"), Status.class);
    for (Status.Node node : status.nodes()) {
      if (!node.state().equals("stopped")) {
        ProcessHandle.of(node.pid()).ifPresent(process -> processes.put(node.name(), process));
      }
    }
    return status;
  }

  /** The member that says that it leads. It waits out an election. */
  public String ledgerLeader() throws IOException, InterruptedException {
    for (int tries = 0; tries < LEADER_TRIES; tries++) {
      Matcher leader = LEADER.matcher(command("ledger-status"));
      if (leader.find()) {
        return leader.group(1);
      }
      Thread.sleep(500);
    }
    throw new IOException("the ledger has no leader");
  }

  /** A process that has ended has no command, even before its parent collects it. */
  public boolean isRunning(String node) {
    ProcessHandle process = processes.get(node);
    return process != null && process.isAlive() && process.info().command().isPresent();
  }

  /** Starts those of the nodes that are not running, all at once. */
  public void start(Collection<String> nodes) throws IOException, InterruptedException {
    List<String> stopped = nodes.stream().filter(node -> !isRunning(node) && !closed).toList();
    if (stopped.isEmpty()) {
      return;
    }
    List<Callable<String>> starts = new ArrayList<>();
    stopped.forEach(
        node ->
            starts.add(
                () ->
                    commandOf(
                        oldNodes.contains(node) ? oldRelease : null,
                        clocks.environment(node),
                        "start",
                        node)));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> results = threads.invokeAll(starts);
      status();
      for (Future<String> result : results) {
        result.get();
      }
      stopped.forEach(node -> startedHere.put(node, requireNonNull(processes.get(node))));
    } catch (ExecutionException failure) {
      throw new IOException(requireNonNull(failure.getCause()).getMessage(), failure);
    }
  }

  /** Kills the nodes at the same moment, and waits until their files and sockets are closed. */
  public void kill(Collection<String> nodes) throws IOException, InterruptedException {
    List<ProcessHandle> victims =
        nodes.stream().filter(this::isRunning).map(n -> requireNonNull(processes.get(n))).toList();
    victims.forEach(ProcessHandle::destroyForcibly);
    for (String node : nodes) {
      if (disks.containsKey(node)) {
        disk(node).freeze(false);
      }
    }
    for (ProcessHandle victim : victims) {
      while (victim.isAlive() && (victim.info().command().isPresent() || isExiting(victim))) {
        Thread.sleep(10);
      }
    }
  }

  /** Linux closes a process's files after it has lost its command, and before it is a zombie. */
  private static boolean isExiting(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !status.contains("State:\tZ") || !status.contains("Threads:\t1\n");
    } catch (IOException gone) {
      return false;
    }
  }

  public void pause(String node, boolean paused) throws IOException, InterruptedException {
    if (isRunning(node)) {
      Programs.run("sh", "-c", "kill -" + (paused ? "STOP " : "CONT ") + pid(node));
    }
  }

  long pid(String node) {
    return requireNonNull(processes.get(node)).pid();
  }

  /** A node that {@code cluster replace} or {@code restart} started keeps the true time. */
  public boolean canSetClock(String node) {
    return Objects.equals(startedHere.get(node), processes.get(node));
  }

  public Clocks clocks() {
    return clocks;
  }

  public Path folder() {
    return folder;
  }

  public Links links() {
    return links;
  }

  public LoopDisk disk(String node) {
    return requireNonNull(disks.get(node));
  }

  public NodeFolder files(String node) {
    return new NodeFolder(folder.resolve("nodes").resolve(node));
  }

  /** Where an old copy of a node's files is kept. */
  public NodeFolder backup(String node) {
    return new NodeFolder(folder.resolve("backups").resolve(node));
  }

  /** Deletes the nodes' data, after {@link #close}. Their logs stay. */
  public void deleteData() throws IOException, InterruptedException {
    for (String node : processes.keySet()) {
      Programs.run("rm", "-rf", files(node).path(), clocks.file(node));
      Files.deleteIfExists(folder.resolve(node + ".img"));
    }
    Programs.run(
        "rm",
        "-rf",
        folder.resolve("backups"),
        folder.resolve("replaced"),
        folder.resolve("saved"));
  }

  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    try (links) {
      kill(processes.keySet());
      if (Files.exists(folder.resolve("cluster.json"))) {
        command("down");
      }
      for (LoopDisk disk : disks.values()) {
        disk.unmount();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while stopping the cluster in " + folder, interrupted);
    }
  }
}
