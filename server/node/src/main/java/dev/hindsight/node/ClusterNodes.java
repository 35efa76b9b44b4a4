package dev.hindsight.node;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The nodes that the cluster has now: those of the configuration that this process read as it
 * started, with those that the ledger says have been added or moved, and without those that it says
 * have been removed. For any thread.
 */
public final class ClusterNodes {
  /** So {@code gateway-9} comes before {@code gateway-10}. */
  private static final Comparator<String> BY_NUMBER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /**
   * The nodes at one version. Those that were added or moved come last, so that nodes with
   * configurations of different ages agree on the order.
   */
  public record View(List<NodeRecord> all, List<String> gateways) {
    /** In order, by name. */
    public Map<String, String> gatewayUrls() {
      Map<String, String> urls = new LinkedHashMap<>();
      all.stream().filter(NodeRecord::isGateway).forEach(node -> urls.put(node.name(), node.url()));
      return urls;
    }

    public Map<String, String> zonesOfGateways() {
      return zonesOf(NodeRecord::isGateway);
    }

    public Map<String, String> zonesOfReplicaNodes() {
      return zonesOf(NodeRecord::isReplica);
    }

    private Map<String, String> zonesOf(Predicate<NodeRecord> role) {
      Map<String, String> zones = new LinkedHashMap<>();
      all.stream().filter(role).forEach(node -> zones.put(node.name(), node.zone()));
      return zones;
    }
  }

  private record Known(Map<String, String> settings, long epoch, View view) {}

  private final LedgerClient ledger;
  private final List<NodeRecord> configured;
  private volatile Known known;

  public ClusterNodes(ClusterConfig config, LedgerClient ledger) {
    this.ledger = ledger;
    configured = config.nodes().stream().map(node -> NodeRecord.of(node, config)).toList();
    known = new Known(Map.of(), -1, viewOf(configured));
  }

  private static View viewOf(List<NodeRecord> all) {
    return new View(all, all.stream().filter(NodeRecord::isGateway).map(NodeRecord::name).toList());
  }

  /**
   * By the newest catalog that this process has heard of. It never waits, and is the same object
   * until the nodes change.
   */
  public View latest() {
    Catalog catalog = ledger.latest();
    return catalog == null ? known.view : at(catalog);
  }

  /**
   * For a process that takes few snapshots. Every change of the nodes ends with one of the layout,
   * so it waits for a snapshot only if this layout is news.
   */
  public View asOf(Layout layout) {
    Catalog catalog = ledger.latest();
    return at(
        catalog != null && catalog.layout().epoch() >= layout.epoch()
            ? catalog
            : Fiber.await(ledger.snapshot()));
  }

  @SuppressWarnings("ReferenceEquality") // The settings are one object until one of them changes.
  public View at(Catalog catalog) {
    Known last = known;
    if (last.settings != catalog.settings() || last.epoch != catalog.layout().epoch()) {
      List<NodeRecord> all = allAt(catalog);
      View view = all.equals(last.view.all) ? last.view : viewOf(all);
      last = new Known(catalog.settings(), catalog.layout().epoch(), view);
      known = last;
    }
    return last.view;
  }

  private List<NodeRecord> allAt(Catalog catalog) {
    Map<String, NodeRecord> late = new TreeMap<>(BY_NUMBER);
    for (String name : catalog.layout().addresses().keySet()) {
      // One that an earlier release has added says what it is once it has been upgraded.
      late.put(name, new NodeRecord(name, true, "", ""));
    }
    List<NodeRecord> all = new ArrayList<>();
    for (NodeRecord node : configured) {
      if (late.replace(node.name(), node) == null) {
        all.add(node);
      }
    }
    late.forEach(
        (name, supposed) -> all.add(requireNonNullElse(NodeRecord.in(catalog, name), supposed)));
    ShardingSettings sharding = new ShardingSettings(catalog);
    return all.stream().filter(node -> !sharding.isRemoved(node.name())).toList();
  }
}
