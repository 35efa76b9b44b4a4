package dev.hindsight.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.core.Release;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * The file {@code cluster.json}. Stores and mirrors are those that the cluster was born with: from
 * then on the ledger has the layout.
 *
 * @param id tells this cluster's nodes from any other's
 * @param tls whether nodes use the credentials that lie beside the file
 * @param cells groups of nodes whose gateways ask their own replicas first
 */
public record ClusterConfig(
    int format,
    @JsonProperty(required = true) String id,
    boolean tls,
    @JsonProperty(required = true) Settings settings,
    List<StoreConfig> stores,
    List<Mirror> mirrors,
    List<NodeConfig> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<List<String>> cells) {
  public static final String FILE_NAME = "cluster.json";

  /** Format 1 lacks some settings. It is read with their defaults, and written back as this one. */
  static final int FORMAT = 2;

  /** A store, with the voters of each of its shards, and the followers of each if there are any. */
  public record StoreConfig(
      @JsonProperty(required = true) String name,
      List<List<String>> shards,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<List<String>> followers) {}

  public static ClusterConfig read(Path file) throws IOException {
    try {
      JsonNode tree = ConfigJson.MAPPER.readTree(TextFiles.read(file));
      int format = tree.path("format").asInt();
      Release.requireKnownFormat(file, format, FORMAT);
      Usage.require(format >= 1, file + " is not a cluster configuration of format 1 to " + FORMAT);
      return ConfigJson.MAPPER.treeToValue(
          ((ObjectNode) tree).put("format", FORMAT), ClusterConfig.class);
    } catch (JsonProcessingException failure) {
      throw Usage.error(file + " is malformed: " + failure.getOriginalMessage());
    }
  }

  public void write(Path file) throws IOException {
    TextFiles.writePrivate(file, ConfigJson.pretty(this) + "\n");
  }

  /** Settles the graph base before gateways change, unless it has been set. */
  public ClusterConfig keepingGraphBaseOf(ClusterConfig former) {
    return settings.graphBase() == null
        ? withSettings(settings.withGraphBase(former.graphBase()))
        : this;
  }

  /** As set, or else the first balancer's address, or the first gateway's. */
  public String graphBase() {
    return Objects.requireNonNullElseGet(
        settings.graphBase(),
        () ->
            settings.balancers().isEmpty()
                ? gateways().getFirst().toString()
                : "https://" + settings.balancers().getFirst());
  }

  public NodeConfig node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow(() -> Usage.error("the cluster has no node called " + name));
  }

  public List<NodeConfig> nodesWith(Role role) {
    return nodes.stream().filter(node -> node.has(role)).toList();
  }

  public List<String> namesWith(Role role) {
    return nodesWith(role).stream().map(NodeConfig::name).toList();
  }

  /** From a node of a cell, 0 to that cell, 1 to the rest of its zone, and otherwise 2. */
  public ToIntFunction<String> distancesFrom(String name) {
    Map<String, Integer> near = new HashMap<>();
    for (List<String> cell : cells) {
      if (cell.contains(name)) {
        String zone = node(name).zone();
        nodes.stream()
            .filter(node -> Objects.equals(zone, node.zone()))
            .forEach(node -> near.put(node.name(), 1));
        cell.forEach(member -> near.put(member, 0));
      }
    }
    return other -> near.getOrDefault(other, 2);
  }

  /**
   * A zone's gateways are dealt out over its relays, or over all if it has none. Those of one relay
   * have different second choices. So are its other nodes, which have far less to send. A node uses
   * only its first three, so the third is in another zone.
   */
  public List<String> relaysOf(NodeConfig client) {
    List<String> all = relays();
    if (all.isEmpty()) {
      return List.of();
    }
    Predicate<String> inZone = name -> Objects.equals(client.zone(), node(name).zone());
    Predicate<String> near = all.stream().anyMatch(inZone) ? inZone : _ -> true;
    List<NodeConfig> alike = client.has(Role.GATEWAY) ? nodesWith(Role.GATEWAY) : nodes();
    int place = alike.stream().map(NodeConfig::name).filter(near).toList().indexOf(client.name());
    List<String> relays = new ArrayList<>(all.stream().filter(near).toList());
    Collections.rotate(relays, place);
    Collections.rotate(relays.subList(1, relays.size()), place / relays.size());
    List<String> far = new ArrayList<>(all.stream().filter(near.negate()).toList());
    Collections.rotate(far, place);
    relays.addAll(Math.min(2, relays.size()), far);
    return relays;
  }

  /** Each zone's first relay, then each zone's second, and so on. */
  private List<String> relays() {
    List<NodeConfig> relays = nodesWith(Role.RELAY);
    ToLongFunction<NodeConfig> rank =
        relay ->
            relays.stream()
                .takeWhile(other -> !other.equals(relay))
                .filter(other -> Objects.equals(other.zone(), relay.zone()))
                .count();
    return relays.stream().sorted(Comparator.comparingLong(rank)).map(NodeConfig::name).toList();
  }

  public List<URI> gateways() {
    return nodesWith(Role.GATEWAY).stream().map(this::urlOf).toList();
  }

  public URI urlOf(NodeConfig gateway) {
    return URI.create((tls ? "https://" : "http://") + gateway.httpAddress());
  }

  public Layout firstLayout() {
    Layout layout = Layout.EMPTY;
    for (StoreConfig store : stores) {
      layout = layout.with(new LayoutChange.AddStore(store.name(), store.shards()));
      Usage.require(
          store.followers().size() <= store.shards().size(),
          "store " + store.name() + " lists followers for more shards than it has");
      int first = layout.shards().size() - store.shards().size();
      for (int shard = 0; shard < store.followers().size(); shard++) {
        for (String node : store.followers().get(shard)) {
          layout = layout.with(new LayoutChange.AddFollower(first + shard, node));
        }
      }
    }
    for (Mirror mirror : mirrors) {
      layout = layout.with(new LayoutChange.AddMirror(mirror.store(), mirror.host()));
    }
    return layout;
  }

  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(format, id, tls, settings, stores, mirrors, newNodes, cells);
  }

  /** Adds the node, or puts it in the place of its namesake. */
  public ClusterConfig withNode(NodeConfig node) {
    Map<String, NodeConfig> byName = new LinkedHashMap<>();
    nodes.forEach(old -> byName.put(old.name(), old));
    byName.put(node.name(), node);
    return withNodes(List.copyOf(byName.values()));
  }

  public ClusterConfig withSettings(Settings newSettings) {
    return new ClusterConfig(format, id, tls, newSettings, stores, mirrors, nodes, cells);
  }
}
