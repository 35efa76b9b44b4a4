package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.StoredQuery;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The named queries of a backup's cluster, as of the backup's latest run. */
record SavedQueries(List<StoredQuery> all) {
  static final SavedQueries NONE = new SavedQueries(List.of());

  /** A cluster below level 3 has none, and its gateways may not know the question. */
  static SavedQueries of(GatewayClient client, JsonNode listing) {
    try {
      return takesQueries(listing) ? new SavedQueries(StoredQuery.allOf(client)) : NONE;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static boolean takesQueries(JsonNode listing) {
    return listing.path("level").asInt() >= Release.THIRD_LEVEL;
  }

  static SavedQueries decode(Decoder in) {
    return new SavedQueries(in.list(_ -> new StoredQuery(in.string(), in.string(), in.string())));
  }

  void encode(Encoder out) {
    out.list(
        all, (_, query) -> out.string(query.name()).string(query.text()).string(query.owner()));
  }

  /** Stores those whose names are free. A query that the cluster has may be the newer one. */
  void restore(GatewayClient client) throws IOException {
    Map<String, StoredQuery> present = all.isEmpty() ? null : presentIn(client);
    if (present == null) {
      return;
    }
    for (StoredQuery query : all) {
      StoredQuery own = present.get(query.name());
      if (own == null) {
        query.putInto(client);
      } else if (!own.text().equals(query.text())) {
        System.err.println(
            "The cluster keeps its own query "
                + query.name()
                + ", which differs from the backup's.");
      }
    }
  }

  /** Gives them all to a standby, and removes those that only an earlier list had. */
  void follow(GatewayClient client, SavedQueries earlier) throws IOException {
    Map<String, StoredQuery> present = equals(earlier) ? null : presentIn(client);
    if (present == null) {
      return;
    }
    Set<String> names = all.stream().map(StoredQuery::name).collect(Collectors.toSet());
    for (StoredQuery query : earlier.all) {
      if (!names.contains(query.name()) && present.containsKey(query.name())) {
        query.removeFrom(client);
      }
    }
    for (StoredQuery query : all) {
      if (!query.equals(present.get(query.name()))) {
        query.putInto(client);
      }
    }
  }

  /** By name. It is null, and says so, if the cluster can hold none. */
  private static @Nullable Map<String, StoredQuery> presentIn(GatewayClient client)
      throws IOException {
    if (!takesQueries(BaseBackup.listing(client))) {
      System.err.println(
          "The backup's named queries are left out: they need a cluster of level 3.");
      return null;
    }
    return StoredQuery.allOf(client).stream()
        .collect(Collectors.toMap(StoredQuery::name, query -> query));
  }
}
