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
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sees to it that each graph of a restore gets the store that it has in the backup. */
final class RestoredHomes {
  private static final int UPDATE_CHARACTERS = 128 << 10;
  private static final int TAKEN_AT_ONCE = 256;

  private final Backup backup;
  private final GatewayClient client;
  private final @Nullable String only;
  private final Progress progress;

  private final Homes savedHomes;
  private final Homes presentHomes;

  /** By store, the names that must be given their home before the data is loaded. */
  private final Map<String, Set<String>> toPlace = new LinkedHashMap<>();

  /** The graphs of the one store that is restored whose names are now of another. */
  private final Set<String> toTake = new LinkedHashSet<>();

  /** The last graph that was asked about, and the answer. */
  private String lastGraph = "";

  private boolean lastTaken;

  /**
   * @param only the one store that is restored, or null for all
   */
  RestoredHomes(Backup backup, GatewayClient client, @Nullable String only, Progress progress)
      throws IOException {
    this.backup = backup;
    this.client = client;
    this.only = only;
    this.progress = progress;

    savedHomes = backup.homes();
    presentHomes = listHomes(client);
  }

  /** The cluster's own. */
  static Homes listHomes(GatewayClient client) throws IOException {
    return Backup.ofHomes(Backup.readable(Backup.listing(client))).homes();
  }

  /** Whether a graph of the data is restored. It refuses one that would get another home. */
  boolean takes(String graph) {
    if (!graph.equals(lastGraph)) {
      lastTaken = decide(graph);
      lastGraph = graph;
    }
    return lastTaken;
  }

  private boolean decide(String graph) {
    String home = savedHomes.storeOf(graph);
    if (home == null) {
      home = unsavedHome(graph);
    }
    boolean taken = only == null || only.equals(home);
    String other = presentHomes.storeOf(graph);
    if (home.equals(only)
        && other != null
        && !other.equals(home)
        && (savedHomes.lists(graph) || presentHomes.lists(graph))) {
      toTake.add(graph);
      return true;
    }
    // One that is left out must not be of the replaced store, where it would be deleted.
    if (taken || Objects.equals(only, presentHomes.storeOf(graph))) {
      requireNotElsewhere(graph, home);
    }
    return taken;
  }

  /** Backups of earlier releases may hold graphs that their manifest lacks. */
  private String unsavedHome(String graph) {
    if (only != null && backup.graphs().size() == 1) {
      return only;
    }
    String home = presentHomes.storeOf(graph);
    if (home == null) {
      throw new UnknownHome(
          graph,
          "give it one by CREATE GRAPH with store=NAME, or claim its prefix, and restore again");
    }
    return home;
  }

  private void requireNotElsewhere(String graph, String home) {
    String other = presentHomes.storeOf(graph);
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
                    .filter(
                        start ->
                            (only == null || only.equals(store))
                                && !presentHomes.hasClaimed(start, store))
                    .forEach(start -> claims.add(Map.entry(store, start))));
    if (only == null) {
      Restore.requireAll(savedHomes.stores(), presentHomes.stores());
      backup.graphs().forEach((store, graphs) -> graphs.forEach(graph -> want(graph, store)));
    } else {
      wantNamesFor(only, claims.stream().map(Map.Entry::getValue).toList());
      takeNames(only);
    }
    try {
      for (Map.Entry<String, Set<String>> each : toPlace.entrySet()) {
        placeAll(each.getKey(), each.getValue());
      }
      for (Map.Entry<String, String> claim : claims) {
        claim(client, claim.getKey(), claim.getValue());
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

  static void claim(GatewayClient client, String store, String prefix) throws IOException {
    client.json(
        client
            .request("/claim", "store", store, "prefix", prefix)
            .POST(HttpRequest.BodyPublishers.noBody()));
  }

  /** Its own, and those of other stores that the prefixes which it is to claim must not take in. */
  private void wantNamesFor(String restored, List<String> prefixes) {
    Homes claimed = Homes.of(Map.of(restored, List.of()), Map.of(restored, prefixes));
    backup
        .graphs()
        .forEach(
            (store, graphs) ->
                wantIfFree(
                    store,
                    graphs.stream()
                        .filter(
                            graph ->
                                (store.equals(restored) && !graph.startsWith("_:"))
                                    || claimed.storeOf(graph) != null)));
    backup.othersUnder().forEach((store, graphs) -> wantIfFree(store, graphs.stream()));
  }

  private void wantIfFree(String store, Stream<String> graphs) {
    if (presentHomes.stores().contains(store)) {
      graphs
          .filter(graph -> presentHomes.storeOf(graph) == null)
          .forEach(graph -> want(graph, store));
    }
  }

  /** The gateway refuses a name under which its present store has triples. */
  private void takeNames(String store) throws IOException {
    for (List<String> names :
        toTake.stream().gather(Gatherers.windowFixed(TAKEN_AT_ONCE)).toList()) {
      client.json(
          client
              .request("/claim", "store", store, "take", true)
              .header("Content-Type", "text/plain")
              .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", names))));
      System.err.printf(
          "Store %s has taken the names of %,d empty graphs from other stores, such as %s.%n",
          store, names.size(), names.getFirst());
    }
  }

  private void want(String graph, String store) {
    requireNotElsewhere(graph, store);
    if (presentHomes.storeOf(graph) == null) {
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
        Homes homes = listHomes(client);
        if (!graphs.removeIf(graph -> store.equals(homes.storeOf(graph)))) {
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
