package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.StoredQuery;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Gives a cluster the settings of a backup that is restored. It keeps those that it has. */
final class RestoredSettings {
  private final SavedSettings saved;
  private final SettingsReader reader;
  private final SettingsClient client;

  RestoredSettings(GatewayClient cluster, SavedSettings saved) {
    this.saved = saved;
    reader = new SettingsReader(cluster);
    client = new SettingsClient(cluster);
  }

  private SavedSettings present() {
    return reader.read().settings();
  }

  /** Before these stores get data. */
  void giveNoCopy(Collection<String> stores) throws IOException {
    client.confine(saved.noCopy().stream().filter(stores::contains).toList(), present());
  }

  void giveGraphBases() throws IOException {
    client.addGraphBases(saved.graphBases(), present());
  }

  /** A query or a schema that the cluster has may be the newer one. */
  void giveQueriesAndSchema() throws IOException {
    SavedSettings present = present();
    Map<String, String> texts =
        present.knownQueries().stream()
            .collect(Collectors.toMap(StoredQuery::name, StoredQuery::text));
    if (saved.queries() == null) {
      System.err.println("The backup has no named queries, since its gateway could not list them.");
    }
    for (StoredQuery query : saved.knownQueries()) {
      String own = texts.get(query.name());
      if (own == null) {
        client.put(query);
      } else if (!own.equals(query.text())) {
        System.err.printf(
            "The cluster keeps its own query %s, which differs from the backup's.%n", query.name());
      }
    }
    if (saved.schema().isEmpty() || saved.schema().equals(present.schema())) {
      return;
    }
    if (present.schema().isEmpty()) {
      client.setSchema(saved.schema());
    } else {
      System.err.println("The cluster keeps its own --schema, which differs from the backup's.");
    }
  }

  /** After the newest data of these stores. */
  void giveSources(Collection<String> stores) throws IOException {
    for (Map.Entry<String, String> source : saved.sources().entrySet()) {
      String store = source.getKey();
      SavedSettings.Refresh last = saved.refreshes().get(store);
      if (stores.contains(store) && client.setSource(store, source.getValue()) && last != null) {
        client.noteRefresh(store, last);
      }
    }
  }

  /** A refresh would at once undo the restore of one store, or of an earlier version. */
  void leaveOutSources(Collection<String> stores) {
    saved
        .sources()
        .forEach(
            (store, order) -> {
              if (stores.contains(store)) {
                SettingsClient.tellSourceLeftOut(
                    store, order, "a refresh would replace what was restored");
              }
            });
  }

  /** The stores that already follow the backup's sources, which may have changed their data. */
  Set<String> followedStores() {
    Map<String, String> present = present().sources();
    return saved.sources().entrySet().stream()
        .filter(source -> source.getValue().equals(present.get(source.getKey())))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
