package dev.hindsight.cli.client;

import static java.util.Objects.requireNonNull;

import dev.hindsight.cli.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hindsight restore}. */
@Command(
    name = "restore",
    description = "Load a backup, whole or not at all, into an empty cluster that has its stores.")
public final class RestoreCommand implements Callable<Integer> {
  private static final int UPDATE_CHARACTERS = 128 << 10;
  private static final String HAS_DATA = "ASK { ?s ?p ?o }";

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(paramLabel = "DIR", description = "The backup's folder.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    Backup backup = Backup.read(folder);
    try (GatewayClient client = gateway.connect();
        Progress progress = new Progress()) {
      Map<String, List<String>> present = Backup.graphsOf(client);
      Usage.require(
          present.keySet().containsAll(backup.graphs().keySet()),
          "the cluster needs the backup's stores: " + String.join(",", backup.graphs().keySet()));
      Usage.require(
          !client
              .json(client.request("/sparql", "query", HAS_DATA))
              .required("boolean")
              .asBoolean(),
          "the cluster is not empty");
      for (Map.Entry<String, List<String>> store : backup.graphs().entrySet()) {
        Set<String> homeless = new LinkedHashSet<>(store.getValue());
        requireNonNull(present.get(store.getKey())).forEach(homeless::remove);
        place(client, store.getKey(), homeless, progress);
      }

      AtomicLong sent = new AtomicLong();
      Upload upload =
          new Upload(
              List.of(folder.resolve(Backup.DATA)),
              bytes -> {
                long all = sent.addAndGet(bytes);
                progress.show(
                    () -> "Sent %,.1f of %,.1f MB".formatted(all / 1e6, backup.bytes() / 1e6));
              });
      progress.repeat(
          () ->
              sent.get() < backup.bytes() ? null : "Sent everything; the stores are taking it in");
      long quads =
          client
              .json(upload.into(client.request("/load", "keep-labels", true)))
              .path("triples")
              .asLong();
      progress.close();
      System.out.printf("Restored the %,d quads of version %d.%n", quads, backup.version());
    }
    return 0;
  }

  /** Gives graphs their home, many in each request. */
  private static void place(
      GatewayClient client, String store, Set<String> graphs, Progress progress)
      throws IOException {
    StringBuilder update = new StringBuilder();
    int placed = 0;
    for (String graph : graphs) {
      if (graph.startsWith("_:")) {
        client.json(
            client
                .request(
                    "/load", "store", store, "graph", graph, "format", "nt", "keep-labels", true)
                .POST(HttpRequest.BodyPublishers.noBody()));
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
