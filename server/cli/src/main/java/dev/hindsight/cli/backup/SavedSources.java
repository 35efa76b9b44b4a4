package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.SourceCommand;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sources that a cluster's stores follow. They name credential files, and hold no secret.
 *
 * @param orders by store, the JSON that sets its source
 */
record SavedSources(Map<String, String> orders) {
  static final SavedSources NONE = new SavedSources(Map.of());

  /** The sources of the stores that the client may read, in a cluster of this level. */
  static SavedSources of(GatewayClient client, int level) {
    if (level < FollowedStores.LEVEL) {
      return NONE;
    }
    Map<String, String> orders = new TreeMap<>();
    try {
      for (JsonNode each : client.json(client.request("/sources"))) {
        orders.put(each.path("store").asText(), each.path("source").toString());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new SavedSources(orders);
  }

  void encode(Encoder out) {
    out.list(orders.entrySet(), (_, each) -> out.string(each.getKey()).string(each.getValue()));
  }

  static SavedSources decode(Decoder in) {
    Map<String, String> orders = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      orders.put(in.string(), in.string());
    }
    return new SavedSources(orders);
  }

  SavedSources within(Collection<String> stores) {
    Map<String, String> kept = new TreeMap<>(orders);
    kept.keySet().retainAll(stores);
    return new SavedSources(kept);
  }

  /**
   * Sets them in a cluster, which has those that are given. One that it refuses, as it does an
   * address that is not allowed there, is only told of: the data matters more.
   */
  void give(GatewayClient client, SavedSources present) throws IOException {
    for (Map.Entry<String, String> each : orders.entrySet()) {
      try {
        if (!each.getValue().equals(present.orders.get(each.getKey()))) {
          client.json(SourceCommand.setting(client, each.getKey(), each.getValue()));
        }
      } catch (HindsightException refusal) {
        if (refusal.code().httpStatus() >= ErrorCode.OVERLOADED.httpStatus()) {
          throw refusal;
        }
        tellLeftOut(each.getKey(), refusal.getMessage());
      }
    }
  }

  /** Leaves a standby with these and no others. They rest until it is promoted. */
  void mirror(GatewayClient client, SavedSources present) throws IOException {
    for (String store : present.orders.keySet()) {
      if (!orders.containsKey(store)) {
        client.json(client.request(SourceCommand.pathOf(store)).DELETE());
      }
    }
    give(client, present);
  }

  void tellLeftOut(String store, String why) {
    System.err.printf(
        "The source of store %s is left out: %s. It was %s; 'hindsight source set' sets it.%n",
        store, why, orders.get(store));
  }
}
