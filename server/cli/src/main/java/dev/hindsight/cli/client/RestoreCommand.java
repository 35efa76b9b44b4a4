package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.node.config.Usage;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight restore}. */
@Command(
    name = "restore",
    description =
        "Load a backup, whole or not at all, into an empty cluster that has its stores, or in place of one store.")
public final class RestoreCommand implements Callable<Integer> {
  private static final int KEY_BYTES_AT_ONCE = 16_384 * KeyTable.BARE_KEY_BYTES;
  private static final String HAS_DATA = "ASK { ?s ?p ?o }";

  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(paramLabel = "DIR", description = "The backup's folder.")
  Path folder = Path.of("");

  @Option(
      names = "--store",
      paramLabel = "S",
      description = "Only this store. What it holds now is replaced.")
  @Nullable String store;

  @Override
  public Integer call() throws IOException {
    Backup backup = Backup.read(folder);
    try (GatewayClient client = gateway.connect();
        Progress progress = new Progress()) {
      Map<String, JsonNode> present = Backup.stores(client, store);
      if (store == null) {
        Usage.require(
            present.keySet().containsAll(backup.graphs().keySet()),
            "the cluster needs the backup's stores: " + String.join(",", backup.graphs().keySet()));
        if (client
            .json(client.request("/sparql", "query", HAS_DATA))
            .required("boolean")
            .asBoolean()) {
          Usage.require(
              UnfinishedRestore.isIn(client, backup, folder),
              "the cluster is not empty; --store replaces one store");
          restoreKeys(client, backup);
          System.out.printf(
              "The quads of version %d were in place. Restored their keys.%n", backup.version());
          return 0;
        }
      } else {
        Usage.require(backup.graphs().containsKey(store), "the backup has no store " + store);
      }
      RestoredHomes homes = new RestoredHomes(backup, client, store, progress);
      Path data = select(homes, store != null && backup.graphs().size() > 1);
      homes.give();
      long bytes = Files.size(data);
      AtomicLong sent = new AtomicLong();
      Upload upload =
          new Upload(
              List.of(data),
              more -> {
                long all = sent.addAndGet(more);
                progress.show(() -> "Sent %,.1f of %,.1f MB".formatted(all / 1e6, bytes / 1e6));
              });
      progress.repeat(
          () -> sent.get() < bytes ? null : "Sent everything; the stores are taking it in");
      long quads =
          client
              .json(
                  upload.into(
                      client.request(
                          "/load",
                          "keep-labels",
                          true,
                          "store",
                          store,
                          "replace",
                          store == null ? null : true,
                          "restore",
                          true)))
              .path("triples")
              .asLong();
      restoreKeys(client, backup);
      progress.close();
      System.out.printf("Restored the %,d quads of version %d.%n", quads, backup.version());
    }
    return 0;
  }

  /**
   * Reads the name of every quad's graph, and gives the file to load.
   *
   * @param some whether that is a temporary one, with only the quads that are restored
   */
  private Path select(RestoredHomes homes, boolean some) throws IOException {
    Path whole = folder.resolve(Backup.DATA);
    Path file = some ? Files.createTempFile("hindsight-", "-" + Backup.DATA) : whole;
    if (some) {
      file.toFile().deleteOnExit();
    }
    try (BufferedReader in =
            new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(whole)), UTF_8));
        Writer out =
            some
                ? new BufferedWriter(
                    new OutputStreamWriter(
                        new GZIPOutputStream(Files.newOutputStream(file)), UTF_8))
                : Writer.nullWriter()) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        // A backup's lines end in their graph, and no graph's name holds a space.
        int end = line.length() - " .".length();
        String graph = line.substring(line.lastIndexOf(' ', end - 1) + 1, end);
        if (homes.takes(graph.startsWith("<") ? graph.substring(1, graph.length() - 1) : graph)) {
          out.append(line).append('\n');
        }
      }
    }
    return file;
  }

  /**
   * After the data, since a key without its write would have a repeat acknowledged and not applied.
   */
  private void restoreKeys(GatewayClient client, Backup backup) throws IOException {
    if (store == null) {
      postSalts(client, backup.salts());
      post(client, backup.keys(), null);
      for (String each : backup.keysOf().keySet()) {
        post(client, backup.keys(each), each);
      }
      return;
    }
    try {
      postSalts(client, backup.salts());
      post(client, backup.keys(store), store);
      post(client, backup.unplacedKeys(), store);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.FORBIDDEN) {
        throw failure;
      }
      System.err.println("The backup's idempotency keys are left out: they take admin on '*'.");
    }
  }

  private static void postSalts(GatewayClient client, List<String> salts) throws IOException {
    if (!salts.isEmpty()) {
      client.json(
          client
              .request("/keys/salts")
              .header("Content-Type", "text/plain")
              .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", salts))));
    }
  }

  private static void post(GatewayClient client, byte[] keys, @Nullable String store)
      throws IOException {
    for (int from = 0; from < keys.length; from += KEY_BYTES_AT_ONCE) {
      client.json(
          client
              .request("/keys", "store", store)
              .header("Content-Type", "application/octet-stream")
              .POST(
                  HttpRequest.BodyPublishers.ofByteArray(
                      keys, from, Math.min(KEY_BYTES_AT_ONCE, keys.length - from))));
    }
  }
}
