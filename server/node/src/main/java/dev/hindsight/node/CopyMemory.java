package dev.hindsight.node;

import dev.hindsight.copy.CopySettings;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.storage.SpareMemory;
import java.util.Set;

/** What a gateway's serving copy may take, unless the operator says. */
final class CopyMemory {
  /** For the system, and for what the JVM takes outside its heap. */
  private static final long RESERVE_BYTES = 512 << 20;

  private static final double RESERVE_SHARE = 0.03;

  /** Of the heap: a cold replica's segments take a quarter as much, and its merges some more. */
  private static final double REPLICA_SHARE = 0.375;

  /** Of the machine. It is all of a local cluster's, where one machine holds every node. */
  private static final double LEAST_SHARE = 0.25;

  private CopyMemory() {}

  /** Whether the node's replica leaves most of its memory to a copy. */
  static boolean coolsReplica(ClusterConfig config, NodeConfig self) {
    return config.tls() && self.has(Role.GATEWAY) && config.settings().copyMemory() == null;
  }

  static CopySettings settings(ClusterConfig config, NodeConfig self) {
    return new CopySettings(limitBytes(config, self), Set.copyOf(config.settings().noCopy()));
  }

  static long limitBytes(ClusterConfig config, NodeConfig self) {
    Long given = config.settings().copyMemory();
    if (given != null) {
      return given;
    }
    long total = SpareMemory.TOTAL_BYTES;
    String host = self.httpAddress().host();
    long gateways =
        config.nodesWith(Role.GATEWAY).stream()
            .filter(node -> node.httpAddress().host().equals(host))
            .count();
    return config.tls() && gateways == 1
        ? leftOf(total, Runtime.getRuntime().maxMemory(), self.has(Role.REPLICA))
        : (long) (LEAST_SHARE * total / gateways);
  }

  /** All that is left of a machine, but for the slack that a copy takes during a load. */
  static long leftOf(long totalBytes, long heapBytes, boolean besideReplica) {
    double left =
        (1 - RESERVE_SHARE) * totalBytes
            - RESERVE_BYTES
            - heapBytes * (besideReplica ? 1 + REPLICA_SHARE : 1);
    return (long)
        Math.max(LEAST_SHARE * totalBytes, left / (1 + 1.0 / CopySettings.LIMIT_PER_SLACK));
  }
}
