package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.cli.client.Export;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.cli.client.Upload;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.write.ReturningKeys;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a restore.
 *
 * @param store the one that is replaced, or null for all
 */
record Restore(GatewayClient client, @Nullable String store, Progress progress) {
  /** A packed file to load. */
  record Data(Upload.Part file, long bytes) {}

  /** Gives the names of the cluster's stores. */
  Set<String> requireStores(Collection<String> saved) throws IOException {
    Set<String> present = Backup.stores(client, store).keySet();

    if (store == null) {
      requireAll(saved, present);
    }
    Usage.require(store == null || saved.contains(store), "the backup has no store " + store);
    return present;
  }

  static void requireAll(Collection<String> saved, Collection<String> present) {
    if (!present.containsAll(saved)) {
      throw new HindsightException(
          ErrorCode.UNKNOWN_STORE,
          "the cluster needs the backup's stores: %s; add %s with 'cluster add-store'"
              .formatted(
                  String.join(",", saved),
                  saved.stream()
                      .filter(each -> !present.contains(each))
                      .collect(Collectors.joining(", "))));
    }
  }

  /** The stores may be in any order, but the first one takes the writes that name none. */
  void compareFirstStore(Backup backup) throws IOException {
    String saved = backup.graphs().keySet().iterator().next();
    String present = Backup.stores(client, null).keySet().iterator().next();
    if (backup.store() == null && !saved.equals(present)) {
      System.err.printf(
          "Writes that name no store will go to %s in this cluster. In the backup's they went to %s.%n",
          present, saved);
    }
  }

  boolean findsData() throws IOException {
    try (Export all = Export.forBackup(client, null, null)) {
      return all.read() >= 0;
    }
  }

  /** Checks every quad's graph, gives the graphs their homes, and returns the file to load. */
  Data prepare(SavedVersion saved, Spool spool) throws IOException {
    RestoredHomes homes = new RestoredHomes(saved.manifest(), client, store, progress);
    Path whole = store != null && saved.manifest().graphs().size() > 1 ? null : saved.file();
    saved.quads(
        line -> {
          if (homes.takes(ChangeLine.graphOf(line)) && whole == null) {
            spool.add(line);
          }
        });
    homes.give();
    return whole == null ? spool.finish() : new Data(Upload.Part.of(whole), Files.size(whole));
  }

  /** Loads a file with these further parameters, and gives the number of its quads. */
  long load(Data data, List<?> namesAndValues) throws IOException {
    long bytes = data.bytes();
    AtomicLong sent = new AtomicLong();
    Upload upload =
        new Upload(
            List.of(data.file()),
            more -> {
              long all = sent.addAndGet(more);
              progress.show(() -> "Sent %,.1f of %,.1f MB".formatted(all / 1e6, bytes / 1e6));
            });
    progress.repeat(
        () -> sent.get() < bytes ? null : "Sent everything; the stores are taking it in");
    Object[] parameters =
        Stream.concat(Stream.of("keep-labels", true), namesAndValues.stream()).toArray();
    return client
        .json(upload.into(client.request("/load", parameters)), bytes)
        .path("triples")
        .asLong();
  }

  /** The steps after the load, which may itself have left the gateway overloaded for a moment. */
  void finish(RestoredSettings settings, Backup backup) throws IOException {
    Transfers.withRetries(
        "Trying again",
        failure ->
            failure instanceof HindsightException known && known.code() == ErrorCode.OVERLOADED,
        () -> {
          ifAllowed("graph bases", settings::giveGraphBases);
          keys(backup);
          if (store == null) {
            settings.giveQueriesAndSchema();
          }
          return true;
        });
  }

  /**
   * After the data, since a key without its write would have a repeat acknowledged and not applied.
   */
  void keys(Backup backup) throws IOException {
    ifAllowed("expired idempotency keys", () -> post("/keys/expired", backup.expired()));
    if (store == null) {
      postSalts(backup.salts());
      // All at first, in the order of their age. The key of a write to several stores gets those at
      // once, since its repeat is refused while it has only some.
      post(backup.keys(), List.of());
      for (Map.Entry<List<String>, byte[]> group : backup.sharedKeys().entrySet()) {
        post(group.getValue(), group.getKey());
      }
      for (String each : backup.keysOf().keySet()) {
        post(backup.keys(each), List.of(each));
      }
      return;
    }
    ifAllowed(
        "idempotency keys",
        () -> {
          postSalts(backup.salts());
          post(backup.keys(store), List.of(store));
          post(backup.unplacedKeys(), List.of(store));
        });
  }

  void noCopy(RestoredSettings settings, Backup backup) throws IOException {
    ifAllowed("--no-copy settings", () -> settings.giveNoCopy(storesOf(backup)));
  }

  /** Those that it restores. */
  Set<String> storesOf(Backup backup) {
    return store == null ? backup.graphs().keySet() : Set.of(store);
  }

  /** The owner of one store may restore it, but may change nothing of the whole cluster. */
  private void ifAllowed(String what, IORunnable step) throws IOException {
    try {
      step.run();
    } catch (HindsightException failure) {
      if (store == null || failure.code() != ErrorCode.FORBIDDEN) {
        throw failure;
      }
      System.err.println("The backup's " + what + " are left out: they take admin on '*'.");
    }
  }

  private void postSalts(List<String> salts) throws IOException {
    if (!salts.isEmpty()) {
      client.json(
          client
              .request("/keys/salts")
              .header("Content-Type", "text/plain")
              .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", salts))));
    }
  }

  private void post(byte[] keys, List<String> stores) throws IOException {
    Object[] parameters = stores.stream().flatMap(name -> Stream.of("store", name)).toArray();
    post("/keys", ReturningKeys.inParts(keys), parameters);
  }

  private void post(String path, List<byte[]> parts, Object... parameters) throws IOException {
    for (byte[] part : parts) {
      client.json(
          client
              .request(path, parameters)
              .header("Content-Type", "application/octet-stream")
              .POST(HttpRequest.BodyPublishers.ofByteArray(part)));
    }
  }
}
