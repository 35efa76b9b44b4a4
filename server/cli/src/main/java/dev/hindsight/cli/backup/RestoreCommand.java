package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.gateway.write.Rewinds;
import dev.hindsight.node.config.Usage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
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
  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Parameters(paramLabel = "DIR", description = "The backup's folder.")
  Path path = Path.of("");

  @Option(
      names = "--store",
      paramLabel = "S",
      description = "Only this store. What it holds now is replaced.")
  @Nullable String store;

  @Option(
      names = "--to",
      paramLabel = "VERSION|TIME",
      description = "A version, or a time such as 2027-01-06T10:12:00Z. Default: the newest.")
  @Nullable String to;

  @Option(
      names = "--follow",
      description = "Make the cluster a standby, and keep it up with the backup as that grows.")
  boolean follow;

  @Option(
      names = "--list",
      description = "Only print the versions and times that the backup spans.")
  boolean list;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Usage.require(
        !follow || (store == null && to == null), "--follow goes with neither --store nor --to");
    BackupFolder folder = new BackupFolder(path);
    if (list) {
      try (Closeable _ = folder.readers().share()) {
        folder.spans().forEach(System.out::println);
      }
      return folder.newest().hasHead() ? 0 : 1;
    }
    try (GatewayClient client = gateway.connect()) {
      if (follow) {
        new Follower(client.givingUpAfter(StandbyClient.FIRST_SILENCE), folder).follow();
      } else {
        try (Closeable _ = folder.readers().share();
            Chosen chosen = choose(folder);
            Progress progress = new Progress()) {
          SavedVersion saved = chosen.data;
          requireStoreIn(saved.manifest(), folder);
          JsonNode listing = BaseBackup.listing(client);
          Usage.require(
              listing.has("graphBases"),
              "the gateway is of a release before 0.5.0, and nothing was changed; restore with its own command, or upgrade it");
          long shared = saved.lastVersionSharedWith(Backup.eras(listing));
          Restore restore = new Restore(rewinding(client, shared), store, progress);
          RestoredSettings settings = new RestoredSettings(client, chosen.settings);
          restore(restore, saved, settings);
          folder.tellIfWithoutOrigin();
          if (store == null && to == null) {
            settings.giveSources(restore.storesOf(saved.manifest()));
          } else {
            settings.leaveOutSources(restore.storesOf(saved.manifest()));
          }
        }
      }
    }
    return 0;
  }

  private record Chosen(SavedSettings settings, SavedVersion data) implements AutoCloseable {
    @Override
    public void close() {
      data.close();
    }
  }

  /** The settings are read after the head, so they are no older than the data. */
  private Chosen choose(BackupFolder folder) throws IOException {
    if (to == null) {
      Chain newest = folder.newest();
      folder.contents().requireNewest();
      Head head = newest.head();
      Origin origin = folder.origin();
      return new Chosen(
          origin == null ? SavedSettings.NONE : origin.settingsAt(head),
          new SavedVersion(newest, head.through(), Instant.MAX));
    }
    Origin origin = folder.origin();
    SavedVersion saved = earlierVersion(folder, to);
    return new Chosen(
        origin == null
            ? SavedSettings.NONE
            : origin.settings().confining(origin.releasedAfter(saved.manifest().version())),
        saved);
  }

  static SavedVersion earlierVersion(BackupFolder folder, String to) throws IOException {
    Instant time = to.matches("\\d{1,18}") ? null : timeOf(to);
    for (Chain chain : folder.chains()) {
      if (time == null && chain.mayHave(Long.parseLong(to))) {
        return new SavedVersion(chain, Long.parseLong(to), Instant.MAX);
      }
      if (time != null
          && chain.hasHead()
          && !time.isBefore(Instant.ofEpochMilli(chain.base().millis()))
          && !time.isAfter(Instant.ofEpochMilli(chain.head().millis()))) {
        return new SavedVersion(chain, chain.head().through(), time);
      }
    }
    throw Usage.error(
        "the backup does not span %s; it has %s"
            .formatted(to, String.join(", and ", folder.spans())));
  }

  /** A store that was dropped is still in the versions before that. */
  private void requireStoreIn(Backup chosen, BackupFolder folder) throws IOException {
    if (store == null || chosen.graphs().containsKey(store)) {
      return;
    }
    Long last = folder.lastVersionWith(store);
    if (last != null) {
      throw Usage.error(
          "version %d of the backup has no store %s; the last that has it is %d, so give --to %d"
              .formatted(chosen.version(), store, last, last));
    }
  }

  private static Instant timeOf(String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException _) {
      throw Usage.error(
          "--to takes a version, or a time with its zone, such as 2027-01-06T10:12:00Z");
    }
  }

  private void restore(Restore restore, SavedVersion saved, RestoredSettings settings)
      throws IOException {
    Backup backup = saved.manifest();
    restore.requireStores(backup.graphs().keySet());
    boolean begun = store == null && restore.findsData();
    Set<String> followed = settings.followedStores();
    Usage.require(
        !begun || UnfinishedRestore.isIn(restore.client(), saved, followed),
        "the cluster is not empty; --store replaces one store");
    restore.noCopy(settings, backup);
    if (begun) {
      if (followed.isEmpty()) {
        // Otherwise that was done, since sources are set last.
        new RestoredHomes(backup, restore.client(), null, restore.progress()).give();
      }
      restore.finish(settings, backup);
      System.out.printf(
          "The quads of version %d were in place. Restored their keys.%n", backup.version());
      return;
    }
    try (Spool spool = new Spool("nq")) {
      long quads =
          restore.load(
              restore.prepare(saved, spool),
              store == null
                  ? List.of("restore", true)
                  : List.of("restore", true, "store", store, "replace", true));
      restore.finish(settings, backup);
      restore.progress().close();
      if (store == null) {
        restore.compareFirstStore(backup);
      }
      System.out.printf("Restored the %,d quads of version %d.%n", quads, backup.version());
    }
  }

  /** A client whose requests say which version of the cluster's own they bring back. */
  private static GatewayClient rewinding(GatewayClient client, long shared) {
    return client.with(Map.of(Rewinds.RESTORES.toString(), Long.toString(shared)));
  }
}
