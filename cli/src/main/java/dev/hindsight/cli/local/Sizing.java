package dev.hindsight.cli.local;

import com.sun.management.OperatingSystemMXBean;
import dev.hindsight.cli.config.ClusterConfig;
import dev.hindsight.cli.config.NodeConfig;
import dev.hindsight.cli.config.Role;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Shares one machine's cores and memory among a local cluster's processes. */
record Sizing(ClusterConfig config, int cores, long memoryMib) {
  static Sizing ofThisMachine(ClusterConfig config) {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new Sizing(config, Runtime.getRuntime().availableProcessors(), bytes >> 20);
  }

  private static Role mainRole(NodeConfig node) {
    return Collections.min(node.roles());
  }

  /** Fewer loops mean fuller packets and fewer wake-ups, so there are only enough for the cores. */
  int loops(NodeConfig node) {
    Role role = mainRole(node);
    int peers = config.nodesWith(role).size();
    int suited =
        switch (role) {
          case GATEWAY -> Math.clamp(cores / 2 / peers, 1, 16);
          case REPLICA -> Math.clamp(cores / peers, cores >= 16 ? 2 : 1, 8);
          case LEDGER, PLANNER -> 1;
        };
    return config.settings().loops().getOrDefault(role, suited);
  }

  /** A ceiling, not a reservation. Segments are mapped, so what is not heap caches the data. */
  long heapMib(NodeConfig node) {
    long total = 0;
    for (Role role : node.roles()) {
      long share = memoryMib / config.nodesWith(role).size();
      total +=
          switch (role) {
            case GATEWAY -> Math.clamp(share / 4, 1536, 16 << 10);
            case REPLICA -> Math.clamp(share * 2 / 5, 256, 8 << 10);
            case LEDGER -> Math.clamp(share / 16, 512, 2 << 10);
            case PLANNER -> Math.clamp(share / 32, 256, 1 << 10);
          };
    }
    return total;
  }

  List<String> javaOptions(NodeConfig node) {
    long heapMib = heapMib(node);
    int loops = loops(node);
    List<String> options = new ArrayList<>(List.of("-Xmx" + heapMib + "m"));
    if (node.has(Role.GATEWAY)) {
      options.addAll(
          List.of(
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=15",
              "-XX:ParallelGCThreads=" + Math.min(cores, Math.max(2, loops)),
              "-Xms" + heapMib / 4 + "m"));
    } else {
      // Dozens of processes each sizing their thread pools for the whole machine would swamp it.
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-Xms64m",
              "-Xmn32m",
              "-XX:CICompilerCount=2",
              "-XX:ActiveProcessorCount=" + Math.min(cores, Math.max(2, loops))));
    }
    options.addAll(config.settings().javaOptions().getOrDefault(mainRole(node), List.of()));
    return options;
  }
}
