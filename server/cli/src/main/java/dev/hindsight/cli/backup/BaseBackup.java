package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.Export;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves one whole version.
 *
 * @param store the only one, or null for all
 * @param eras those of the cluster that is meant
 */
record BaseBackup(GatewayClient client, @Nullable String store, Map<Long, Long> eras) {
  static JsonNode listing(GatewayClient client) {
    return Transfers.remote(() -> client.json(client.request("/stores")));
  }

  /** Replicas give rows in different orders, so nothing of a broken export can be used again. */
  Backup takeInto(Path folder) throws IOException {
    Path data = Folders.create(folder).resolve(Backup.DATA);
    Backup backup;
    try {
      backup = save(data);
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(data);
      throw failure;
    }
    backup.write(folder);
    return backup;
  }

  private Backup save(Path data) throws IOException {
    long millis;
    long version;
    // The file comes first, so that a disk which refuses it costs the cluster no export.
    try (OutputStream out =
            new Gzip(Channels.newOutputStream(BackupFolder.openPrivate(data).truncate(0)));
        Export export = Transfers.remote(() -> new Export(client, store));
        Progress progress = new Progress()) {
      millis = System.currentTimeMillis();
      version = export.version();
      byte[] buffer = new byte[Gzip.BUFFER_BYTES];
      IOSupplier<Integer> read = () -> export.read(buffer);
      for (int count = Transfers.remote(read); count >= 0; count = Transfers.remote(read)) {
        out.write(buffer, 0, count);
        progress.show(() -> "Saved %,.1f MB".formatted(data.toFile().length() / 1e6));
      }
    }
    JsonNode keys =
        Transfers.withRetries(
            "Asking again",
            () ->
                Transfers.remote(
                    () ->
                        client.json(client.request("/keys", "version", version, "store", store))));
    // A later list covers every graph in the data, unless a store has left it or given up its
    // prefixes.
    JsonNode listing = Transfers.withRetries("Asking again", () -> listing(client));
    Usage.require(
        Backup.areOfOneCluster(eras, Backup.eras(listing)),
        "another cluster has taken the address during the backup");
    if (store == null && listing.path("lastDrop").asLong() > version) {
      throw new HindsightException(ErrorCode.NOT_READY, "a store was dropped during the backup");
    }
    if (Backup.stores(listing, store).values().stream()
        .anyMatch(each -> each.path("emptied").asLong() > version)) {
      throw new HindsightException(ErrorCode.NOT_READY, "a store was emptied during the backup");
    }
    return Backup.of(version, millis, Files.size(data), store, listing, keys);
  }
}
