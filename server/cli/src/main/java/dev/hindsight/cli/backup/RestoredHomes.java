package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sees to it that each graph of a restore gets the store that it has in the backup. */
final class RestoredHomes {
  private static final int UPDATE_CHARACTERS = 128 << 10;

  private final Backup backup;
  private final GatewayClient client;
  private final @Nullable String only;
  private final Progress progress;

  /** The cluster's own list of homes. */
  private final Backup present;

  private final Function<String, @Nullable String> savedHomes;
  private final Function<String, @Nullable String> presentHomes;

  /** By store, the names that must be given their home before the data is loaded. */
  private final Map<String, Set<String>> toPlace = new LinkedHashMap<>();

  /**
   * @param only the one store that is restored, or null for all
   */
  RestoredHomes(Backup backup, GatewayClient client, @Nullable String only, Progress progress)
      throws IOException {
    this.backup = backup;
    this.client = client;
    this.only = only;
    this.progress = progress;
    present = listHomes(client);
    savedHomes = backup.homes();
    presentHomes = present.homes();
  }

  private static Backup listHomes(GatewayClient client) throws IOException {
    return Backup.ofHomes(Backup.readable(client.json(client.request("/stores"))));
  }

  /** Whether a graph of the data is restored. It refuses one that would get another home. */
  boolean takes(String graph) {
    String home = savedHomes.apply(graph);
    if (home == null) {
      home = unsavedHome(graph);
    }
    boolean taken = only == null || only.equals(home);
    // One that is left out must not be of the replaced store, where it would be deleted.
    if (taken || Objects.equals(only, presentHomes.apply(graph))) {
      requireNotElsewhere(graph, home);
    }
    return taken;
  }

  /** Backups of earlier releases may hold graphs that their manifest lacks. */
  private String unsavedHome(String graph) {
    if (only != null && backup.graphs().size() == 1) {
      return only;
    }
    String home = presentHomes.apply(graph);
    if (home == null) {
      throw Usage.error(
          ("the backup does not say in which store the graph %s lives; give it one by CREATE GRAPH"
                  + " with store=NAME, or claim its prefix, and restore again")
              .formatted(graph));
    }
    return home;
  }

  private void requireNotElsewhere(String graph, String home) {
    String other = presentHomes.apply(graph);
    if (other != null && !other.equals(home)) {
      throw Usage.error(
          "the graph %s is of store %s in the backup, and in this cluster its name is of store %s"
              .formatted(graph, home, other));
    }
  }

  /** Lists the backup's names and claims its prefixes, where the cluster has not. */
  void give() throws IOException {
    List<Map.Entry<String, String>> claims = new ArrayList<>();
    backup
        .prefixes()
        .forEach(
            (store, prefixes) ->
                prefixes.stream()
                    .filter(_ -> only == null || only.equals(store))
                    .filter(
                        start -> !present.prefixes().getOrDefault(store, List.of()).contains(start))
                    .forEach(start -> claims.add(Map.entry(store, start))));
    backup
        .graphs()
        .forEach(
            (store, graphs) ->
                graphs.stream()
                    // A prefix must not take in the names that other stores have under it.
                    .filter(
                        graph ->
                            only == null
                                || (only.equals(store)
                                    && !graph.startsWith("_:")
                                    && presentHomes.apply(graph) == null)
                                || (present.graphs().containsKey(store)
                                    && presentHomes.apply(graph) == null
                                    && claims.stream()
                                        .anyMatch(claim -> Backup.covers(claim.getValue(), graph))))
                    .forEach(graph -> want(graph, store)));
    backup
        .othersUnder()
        .forEach(
            (store, graphs) ->
                graphs.stream()
                    .filter(_ -> present.graphs().containsKey(store))
                    .filter(graph -> presentHomes.apply(graph) == null)
                    .forEach(graph -> want(graph, store)));
    try {
      for (Map.Entry<String, Set<String>> each : toPlace.entrySet()) {
        placeAll(each.getKey(), each.getValue());
      }
      for (Map.Entry<String, String> claim : claims) {
        client.json(
            client
                .request("/claim", "store", claim.getKey(), "prefix", claim.getValue())
                .POST(HttpRequest.BodyPublishers.noBody()));
      }
    } catch (HindsightException refusal) {
      if (only == null || refusal.code() != ErrorCode.FORBIDDEN) {
        throw refusal;
      }
      System.err.printf(
          "Only an administrator of every store can claim the backup's prefixes: %s%n",
          claims.stream().map(Map.Entry::getValue).toList());
    }
  }

  private void want(String graph, String store) {
    requireNotElsewhere(graph, store);
    if (presentHomes.apply(graph) == null) {
      toPlace.computeIfAbsent(store, _ -> new LinkedHashSet<>()).add(graph);
    }
  }

  /**
   * A store that is down cannot confirm its names, though they are in force. That is enough for a
   * store that is not restored: the one that is notes them with its claim.
   */
  private void placeAll(String store, Set<String> graphs) throws IOException {
    while (!graphs.isEmpty()) {
      try {
        place(store, graphs);
        return;
      } catch (HindsightException failure) {
        if (only == null
            || only.equals(store)
            || failure.code() != ErrorCode.WRITE_OUTCOME_UNKNOWN) {
          throw failure;
        }
        Function<String, @Nullable String> homes = listHomes(client).homes();
        if (!graphs.removeIf(graph -> store.equals(homes.apply(graph)))) {
          throw failure;
        }
      }
    }
  }

  /** Gives graphs their home, many in each request. */
  private void place(String store, Set<String> graphs) throws IOException {
    StringBuilder update = new StringBuilder();
    int placed = 0;
    for (String graph : graphs) {
      if (graph.startsWith("_:")) {
        client.json(
            client
                .request("/claim", "store", store)
                .header("Content-Type", "text/plain")
                .POST(HttpRequest.BodyPublishers.ofString(graph)));
      } else {
        update.append("CREATE SILENT GRAPH <").append(graph).append(">;\n");
      }
      int done = ++placed;
      if (update.length() >= UPDATE_CHARACTERS || (done == graphs.size() && !update.isEmpty())) {
        client.json(
            client
                .request("/update", "store", store)
                .header("Content-Type", "application/sparql-update")
                .POST(HttpRequest.BodyPublishers.ofString(update.toString())));
        update.setLength(0);
      }
      progress.show(
          () -> "Placed %,d of the %,d graphs of %s".formatted(done, graphs.size(), store));
    }
  }
}
