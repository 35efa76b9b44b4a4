package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.cli.client.ChangesAnswer;
import dev.hindsight.cli.client.Export;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves one whole version.
 *
 * @param store the only one, or null for all
 * @param eras those of the cluster that is meant
 */
record BaseBackup(
    GatewayClient client, SettingsReader settings, @Nullable String store, Map<Long, Long> eras) {
  /** A base, and the settings at its version. */
  record Taken(Backup manifest, SettingsReader.Snapshot settings) {}

  /** The settings changed as the export began, so it is not known which are of its version. */
  private static final class SettingsChanged extends HindsightException {
    SettingsChanged() {
      super(ErrorCode.NOT_READY, "the settings changed as the backup began");
    }
  }

  static JsonNode listing(GatewayClient client) {
    return Transfers.remote(() -> Backup.listing(client));
  }

  /**
   * The caller finishes it by {@link Backup#write}. Replicas give rows in different orders, so
   * nothing of a broken export can be used again.
   */
  Taken takeInto(Path folder) throws IOException {
    Path data = Folders.create(folder).resolve(Backup.DATA);
    try {
      return save(data);
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(data);
      if (failure instanceof HindsightException known && known.code() == ErrorCode.VERSION_GONE) {
        // Another try is of a later version.
        throw new HindsightException(ErrorCode.NOT_READY, known.getMessage(), known);
      }
      throw failure;
    }
  }

  /** An export of the newest version is the cheaper, so it is tried first. */
  private Taken save(Path data) throws IOException {
    try {
      return save(data, false);
    } catch (SettingsChanged _) {
      return save(data, true);
    }
  }

  private Taken save(Path data, boolean atVersionOfSettings) throws IOException {
    JsonNode before = listing(client);
    long askedMillis = Time.epochMillis();
    SettingsReader.Snapshot saved = settings.read();
    Long last = atVersionOfSettings || before.path("retired").asBoolean() ? saved.version() : null;
    Backup manifest;
    // The file comes first, so that a disk which refuses it costs the cluster no export.
    try (OutputStream out =
            new Gzip(Channels.newOutputStream(BackupFolder.openPrivate(data).truncate(0)));
        Export export = Transfers.remote(() -> Export.forBackup(client, store, last));
        Progress progress = new Progress()) {
      // Beside the data, which may take hours, while the cluster still knows all about the version.
      FutureTask<Backup> description =
          new FutureTask<>(() -> describe(export, before, saved, askedMillis));
      Thread.startVirtualThread(description);
      try {
        byte[] buffer = new byte[Gzip.BUFFER_BYTES];
        IOSupplier<Integer> read =
            () -> description.state() == Future.State.FAILED ? -1 : export.read(buffer);
        for (int count = Transfers.remote(read); count >= 0; count = Transfers.remote(read)) {
          out.write(buffer, 0, count);
          progress.show(() -> "Saved %,.1f MB".formatted(data.toFile().length() / 1e6));
        }
        manifest = resultOf(description);
      } finally {
        description.cancel(true);
      }
    }
    return new Taken(manifest.asBase(manifest.millis(), manifest.eras(), Files.size(data)), saved);
  }

  private static Backup resultOf(Future<Backup> description) throws IOException {
    try {
      return description.get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException broken) {
        throw broken;
      }
      throw HindsightException.of(requireNonNull(failure.getCause()));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", interrupted);
    }
  }

  private Backup describe(
      Export export, JsonNode before, SettingsReader.Snapshot saved, long askedMillis)
      throws IOException {
    long answeredMillis = Time.epochMillis();
    long version = export.version();
    if (version != saved.version()
        && !Transfers.withRetries("Asking again", settings::read)
            .settings()
            .equals(saved.settings())) {
      throw new SettingsChanged();
    }
    JsonNode keys =
        Transfers.withRetries(
            "Asking again",
            () -> client.json(client.request("/keys", "version", version, "store", store)));
    JsonNode listing = Transfers.withRetries("Asking again", () -> listing(client));
    Map<Long, Long> present = Backup.eras(listing);
    Usage.require(
        Backup.areOfOneCluster(eras, present)
            && export.era().stream().allMatch(present::containsKey),
        "another cluster has taken the address during the backup");
    if (listing.path("lastDrop").asLong() > version) {
      throw new HindsightException(ErrorCode.NOT_READY, "a store was dropped during the backup");
    }
    long millis =
        listing.path("version").asLong() == version
            ? answeredMillis
            : Math.max(askedMillis, Math.min(answeredMillis, lastMillisOf(version)));
    Backup later = Backup.of(version, millis, store, listing, keys);
    // A later list covers every graph in the data, unless a store has given up its prefixes.
    return Backup.stores(listing, store).values().stream()
            .anyMatch(each -> each.path("emptied").asLong() > version)
        ? later.at(version, homesAt(version, before), later.keys(), later.keysOf(), later.expired())
        : later;
  }

  /** The last time of day at which no write had followed a version, or 0 if that is not known. */
  private long lastMillisOf(long version) throws IOException {
    try (ChangesAnswer stream = new ChangesAnswer(client, "since", version, "store", store)) {
      for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
        if (line.kind() == ChangeLine.Kind.TIME) {
          return line.time().toEpochMilli() - 1;
        }
      }
      return stream.askedMillis();
    } catch (HindsightException _) {
      // A cluster that cannot give its changes must still be backed up.
      return 0;
    }
  }

  /** From an earlier listing, and the writes since. */
  private Homes homesAt(long version, JsonNode earlier) throws IOException {
    ManifestEditor editor = new ManifestEditor(Backup.ofHomes(Backup.stores(earlier, store)));
    new ClusterSource(client, store).read(earlier.path("version").asLong(), version, editor::take);
    return editor.homes();
  }
}
