package dev.hindsight.cli.local;

import com.sun.management.OperatingSystemMXBean;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Shares one machine's cores and memory among a local cluster's processes. */
record Sizing(ClusterConfig config, int cores, long memoryMib) {
  private static final long SMALLEST_HEAP_MIB = 256;
  private static final int FEW_CORES = 8;

  /**
   * Six times the default counts. On few cores, a new cluster's compilers would take what its first
   * requests need. On many, waiting only keeps it slow for longer.
   */
  private static final List<String> OPTIMIZE_LATE =
      List.of(
          "-XX:Tier4InvocationThreshold=30000",
          "-XX:Tier4MinInvocationThreshold=4000",
          "-XX:Tier4CompileThreshold=100000",
          "-XX:Tier4BackEdgeThreshold=300000");

  /**
   * A fifth of the default counts. The code for an entry of the ledger runs about a hundred times a
   * second, and takes twice as long until it is optimized. See journal/cost-of-an-entry.md.
   */
  private static final List<String> OPTIMIZE_EARLY =
      List.of("-XX:Tier4InvocationThreshold=1000", "-XX:Tier4MinInvocationThreshold=200");

  /** The JVM's own limits, which {@code jvm.options} lowers. Many loops repay the compiling. */
  private static final List<String> INLINE_FULLY =
      List.of(
          "-XX:FreqInlineSize=325",
          "-XX:InlineSmallCode=2500",
          "-XX:MaxInlineLevel=15",
          "-XX:LoopUnrollLimit=60");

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
          case GATEWAY -> Math.clamp(Math.round(cores * gatewayShare() / peers), 1, 16);
          case REPLICA -> Math.clamp(cores / peers, 1, 8);
          case LEDGER, RELAY, PLANNER -> 1;
        };
    return config.settings().loops().getOrDefault(role, suited);
  }

  /** With serving copies, the gateways do the replicas' work too. The rest is for clients. */
  private float gatewayShare() {
    return Objects.equals(config.settings().copyMemory(), 0L) ? 0.44f : 0.7f;
  }

  /** A ceiling, not a reservation. A replica may take as much again, outside it, for its data. */
  long heapMib(NodeConfig node) {
    long largest = node.roles().stream().mapToLong(this::heapMib).max().orElseThrow();
    return largest + SMALLEST_HEAP_MIB * (node.roles().size() - 1);
  }

  private long heapMib(Role role) {
    long share = memoryMib / config.nodesWith(role).size();
    return switch (role) {
      case GATEWAY -> Math.clamp(share / 4, 1536, 16 << 10);
      case REPLICA -> Math.clamp(share * 2 / 5, SMALLEST_HEAP_MIB, 8 << 10);
      case LEDGER, RELAY -> Math.clamp(share / 16, 512, 2 << 10);
      case PLANNER -> Math.clamp(share / 32, SMALLEST_HEAP_MIB, 1 << 10);
    };
  }

  List<String> javaOptions(NodeConfig node) {
    long heapMib = heapMib(node);
    List<String> extra = config.settings().javaOptions().getOrDefault(mainRole(node), List.of());
    List<String> options = new ArrayList<>(List.of("-Xmx" + heapMib + "m"));
    // The JVM refuses to start with two collectors, or with bounds that contradict each other.
    if (extra.stream().noneMatch(option -> option.matches("-Xm[sxn].*|-XX:\\+Use\\w+GC"))) {
      options.addAll(heapShape(node, heapMib));
    }
    if (extra.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(collector(node));
    }
    if (!node.has(Role.GATEWAY)) {
      // Dozens of processes each sizing their thread pools for the whole machine would swamp it.
      options.add("-XX:ActiveProcessorCount=" + Math.min(cores, Math.max(2, loops(node))));
    }
    if (System.getProperty("os.name").equals("Linux") && heapsFitInHugePages()) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (cores <= FEW_CORES) {
      options.addAll(OPTIMIZE_LATE);
    } else if (!node.has(Role.GATEWAY) && (node.has(Role.LEDGER) || node.has(Role.REPLICA))) {
      options.addAll(OPTIMIZE_EARLY);
    }
    if (loops(node) > FEW_CORES) {
      options.addAll(INLINE_FULLY);
    }
    options.addAll(extra);
    return options;
  }

  /** Huge pages spare each wake-up many TLB misses, but a process then holds more memory. */
  private boolean heapsFitInHugePages() {
    return memoryMib / config.nodes().size() >= 512;
  }

  /** A paused replica's queries go to its peers, but every query waits for a paused ledger. */
  private boolean mustNotPause(NodeConfig node) {
    return node.has(Role.LEDGER) || node.has(Role.RELAY);
  }

  /** A gateway's collector has the cores of the loops that it has stopped. */
  private List<String> collector(NodeConfig node) {
    if (mustNotPause(node)) {
      return List.of("-XX:+UseZGC");
    }
    return node.has(Role.GATEWAY)
        ? List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=10",
            "-XX:MaxTenuringThreshold=1",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:G1NewSizePercent=40",
            "-XX:G1HeapRegionSize=8m",
            "-XX:-G1UseAdaptiveIHOP",
            "-XX:-ClassUnloadingWithConcurrentMark",
            "-XX:ParallelGCThreads=" + loops(node))
        : List.of("-XX:+UseSerialGC");
  }

  /** The size follows the loops, which make the garbage. ZGC would fill all that it is given. */
  private List<String> heapShape(NodeConfig node, long heapMib) {
    if (mustNotPause(node)) {
      return List.of(
          "-XX:SoftMaxHeapSize=" + Math.min(heapMib / 2, 256 + 640L * loops(node)) + "m");
    }
    return node.has(Role.GATEWAY)
        ? List.of("-Xms" + Math.min(heapMib / 3, 448L * loops(node)) + "m")
        : List.of("-Xms" + SMALLEST_HEAP_MIB + "m", "-Xmn32m");
  }
}
