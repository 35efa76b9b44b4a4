package dev.hindsight.node;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What other nodes need to know of one. The ledger has it for each node that was added or moved,
 * since the others' configurations may be older. It outlives a forced start.
 *
 * @param url where clients reach its gateway, or empty if it has none
 * @param zone empty if it has none
 */
public record NodeRecord(String name, boolean isReplica, String url, String zone) {
  private static final String PREFIX = ShardingSettings.PREFIX + "node/";
  private static final String REPLICA = "replica";

  public static NodeRecord of(NodeConfig node, ClusterConfig config) {
    return new NodeRecord(
        node.name(),
        node.has(Role.REPLICA),
        node.has(Role.GATEWAY) ? config.urlOf(node).toString() : "",
        Objects.toString(node.zone(), ""));
  }

  /** Null if the ledger has none of this node. */
  static @Nullable NodeRecord in(Catalog catalog, String name) {
    String stored = catalog.settings().get(PREFIX + name);
    if (stored == null) {
      return null;
    }
    String[] lines = stored.split("\n", 3);
    return new NodeRecord(name, lines[0].equals(REPLICA), lines[1], lines[2]);
  }

  boolean isGateway() {
    return !url.isEmpty();
  }

  public Change.Setting asSetting() {
    return new Change.Setting(PREFIX + name, (isReplica ? REPLICA : "") + "\n" + url + "\n" + zone);
  }

  public static Change.Setting removal(String name) {
    return new Change.Setting(PREFIX + name, "");
  }
}
