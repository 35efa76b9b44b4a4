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
        for (String graph : homeless) {
          client.json(
              client
                  .request(
                      "/load",
                      "store",
                      store.getKey(),
                      "graph",
                      graph,
                      "format",
                      "nt",
                      "keep-labels",
                      true)
                  .POST(HttpRequest.BodyPublishers.noBody()));
        }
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
}
