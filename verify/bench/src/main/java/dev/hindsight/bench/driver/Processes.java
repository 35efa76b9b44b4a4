package dev.hindsight.bench.driver;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.report.Report;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The server's processes on this machine, and the CPU time that they have used. */
public final class Processes {
  /** A process, with its roles joined by plus signs. */
  public record Node(String name, ProcessHandle process, String role, Set<String> stores) {}

  private final List<Node> nodes = new ArrayList<>();
  private final List<URI> gateways = new ArrayList<>();
  private final Map<Long, Duration> lastSeen = new ConcurrentHashMap<>();

  /** Adds a process, which must be running. */
  public void add(long pid) {
    ProcessHandle process =
        ProcessHandle.of(pid)
            .orElseThrow(() -> new IllegalArgumentException("no process has the id " + pid));
    nodes.add(new Node("process " + pid, process, "server", Set.of()));
  }

  /** Adds the gateways and the running nodes in the output of {@code cluster status --json}. */
  public void addStatus(Path file) throws IOException {
    JsonNode status;
    try {
      status = new ObjectMapper().readTree(Files.readAllBytes(file));
    } catch (JacksonException bad) {
      throw new IOException(file + " is not JSON: " + bad.getOriginalMessage(), bad);
    }
    if (!status.has("nodes")) {
      throw new IOException(file + " is not the output of cluster status --json");
    }
    status.path("gateways").forEach(url -> gateways.add(URI.create(url.asText())));
    for (JsonNode node : status.path("nodes")) {
      String role =
          node.path("roles").valueStream().map(JsonNode::asText).collect(Collectors.joining("+"));
      Set<String> stores = new HashSet<>(node.path("shards").findValuesAsText("store"));
      if (node.path("pid").asLong() > 0) {
        ProcessHandle.of(node.path("pid").asLong())
            .ifPresent(
                process -> nodes.add(new Node(node.path("name").asText(), process, role, stores)));
      }
    }
  }

  public List<Node> nodes() {
    return nodes;
  }

  public List<URI> gateways() {
    return gateways;
  }

  /** The processes that hold a shard of the store. */
  public List<ProcessHandle> holding(String store) {
    return nodes.stream().filter(node -> node.stores.contains(store)).map(Node::process).toList();
  }

  /** The CPU time so far of each role, and of this process as {@link Report#DRIVER}. */
  public Map<String, Double> cpuSecondsByRole() {
    Map<String, Double> used = new TreeMap<>();
    used.put(Report.DRIVER, cpuSeconds(ProcessHandle.current()));
    nodes.forEach(node -> used.merge(node.role, cpuSeconds(node.process), Double::sum));
    return used;
  }

  /** The CPU time so far of all the server's processes. */
  public double cpuSeconds() {
    return nodes.stream().mapToDouble(node -> cpuSeconds(node.process)).sum();
  }

  /** The CPU time so far; for a process that has ended, what it was last seen to have used. */
  public double cpuSeconds(ProcessHandle process) {
    process.info().totalCpuDuration().ifPresent(used -> lastSeen.put(process.pid(), used));
    return lastSeen.getOrDefault(process.pid(), Duration.ZERO).toNanos() / 1e9;
  }
}
