package dev.hindsight.node;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.Sizes;
import dev.hindsight.copy.parts.StoreTables;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.storage.SpareMemory;
import dev.hindsight.wire.Address;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the stores' tables may take on a replica node. For one thread. */
final class TableMemory implements StoreTables.Memory {
  /** Of a machine that has no gateway. Its heap and its segments seldom take all that they may. */
  private static final double USUAL_SHARE = 0.4;

  /** Where the node cannot tell when they do, and so could not give way in time. */
  private static final double BLIND_SHARE = 0.2;

  /** Of the one machine of a local cluster, whose gateways may take a quarter. */
  private static final double LOCAL_SHARE = 0.125;

  /** Tables give way before the machine has less than this left. */
  private static final long RESERVE_BYTES = 384 << 20;

  /** A gateway's copy may have a successor built beside it. */
  private static final double ROOM_PER_COPIED_BYTE = 2.5;

  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClusterConfig config;
  private final NodeConfig self;
  private long limitBytes;
  private long reviewNanos = Time.nanos();

  TableMemory(ClusterConfig config, NodeConfig self) {
    this.config = config;
    this.self = self;
  }

  @Override
  public long limitBytes(@Nullable Catalog catalog, long usedBytes) {
    if (Time.nanos() - reviewNanos >= 0) {
      reviewNanos = Time.nanos() + REVIEW_NANOS;
      Long given = config.settings().tableMemory();
      OptionalLong available = SpareMemory.availableBytes();
      limitBytes = given != null ? given : usualBytes(catalog, available.isPresent());
      available.ifPresent(
          bytes -> limitBytes = Math.clamp(usedBytes + bytes - RESERVE_BYTES, 0, limitBytes));
    }
    return limitBytes;
  }

  private long usualBytes(@Nullable Catalog catalog, boolean seesShortage) {
    long total = SpareMemory.TOTAL_BYTES;
    if (!config.tls()) {
      return (long) (LOCAL_SHARE * total / Math.max(1, config.nodesWith(Role.REPLICA).size()));
    }
    long neighbours =
        Math.max(
            1,
            config.nodesWith(Role.REPLICA).stream()
                .filter(node -> hostOf(node).equals(hostOf(self)))
                .count());
    long bytes =
        self.has(Role.GATEWAY)
            ? CopyMemory.leftOf(total, Runtime.getRuntime().maxMemory(), true)
                - gatewayBytes(catalog)
            : (long) (total * (seesShortage ? USUAL_SHARE : BLIND_SHARE));
    return Math.max(0, bytes / neighbours);
  }

  /** The gateway's own copy comes first, since a query that it covers sends no request at all. */
  private long gatewayBytes(@Nullable Catalog catalog) {
    CopySettings copies = CopyMemory.settings(config, self);
    if (catalog == null) {
      return copies.limitBytes();
    }
    long copied = new Sizes().bytes(catalog, CopyScope.whole(copies.copiedStores(catalog)));
    return Math.min(copies.limitBytes(), (long) (ROOM_PER_COPIED_BYTE * copied));
  }

  private static String hostOf(NodeConfig node) {
    return Address.parse(node.address()) instanceof Address.Tcp tcp ? tcp.host() : "";
  }
}
