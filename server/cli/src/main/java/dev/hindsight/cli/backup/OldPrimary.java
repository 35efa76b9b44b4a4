package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/** The cluster whose place a standby takes, if it still answers. */
final class OldPrimary {
  private final GatewayClient client;

  OldPrimary(GatewayClient client) {
    this.client = client;
  }

  /**
   * Whether all its gateways stop answering after a handover. Those of release 0.4.0 take it for a
   * plain standby, and any cluster below {@link Standby#LEVEL} may have some. A gateway of 0.5.0
   * does not give its cluster's level.
   */
  boolean fallsSilent() {
    return isRecent(BaseBackup.listing(client));
  }

  /**
   * Whether a cluster with this era is seen here that takes no writes, and will not {@linkplain
   * #fallsSilent fall silent}.
   */
  boolean answersInRetirement(long era) {
    try {
      JsonNode listing = client.json(client.request("/stores"));
      if (isRecent(listing) || !Backup.eras(listing).containsKey(era)) {
        return false;
      }
      Standby state = new StandbyClient(client).status().state();
      return state != null && state.following();
    } catch (IOException | HindsightException noAnswer) {
      return false;
    }
  }

  private static boolean isRecent(JsonNode listing) {
    return listing.path("level").asInt() >= Standby.LEVEL;
  }

  /** Makes its ledger refuse all later writes. One that is a standby itself refuses them anyway. */
  void retire(StandbyClient standby) throws IOException {
    if (standby.status().required().following()) {
      Restore.requireAll(
          Backup.stores(client, null).keySet(), Backup.stores(standby.client(), null).keySet());
    }
    StandbyClient own = new StandbyClient(client);
    Standby state = own.status().state();
    if (state == null || !state.following()) {
      own.move(state, Standby.RETIRED);
    }
    System.err.println(
        "The old primary at "
            + client.url()
            + " takes no more writes. 'hindsight promote --force' there undoes that.");
  }

  /** Gives the standby all that it lacks of the retired primary, and ends that one's service. */
  void handOver(StandbyClient standby) throws IOException {
    AtomicBoolean leased = new AtomicBoolean();
    if (standby.status().required().following()) {
      giveLastWrites(standby);
      standby.advance(
          status -> {
            leased.set(standby.lease(status.required()));
            return false;
          });
    }
    // Not before, since this client may reach it through a balancer.
    StandbyClient own = new StandbyClient(client);
    if (Standby.RETIRED.equals(own.status().state())) {
      own.move(Standby.RETIRED, leased.get() ? Standby.LEASED : Standby.HANDED_OVER);
    }
    if (leased.get()) {
      System.err.println(
          "It answers queries for some more seconds, while its readers move. Writes to this cluster wait until then.");
    }
  }

  private void giveLastWrites(StandbyClient standby) throws IOException {
    long millis = Time.epochMillis();
    JsonNode listing = BaseBackup.listing(client);
    Head head =
        new Head(listing.required("version").asLong(), millis, 0, 0, 0, Backup.eras(listing));
    SavedSettings wanted = new SettingsReader(client).read().settings();
    StandbySettings settings = new StandbySettings(standby);
    try {
      standby.advance(
          status -> {
            Standby state = status.required();
            settings.giveBeforeData(wanted, head, state);
            if (step(standby, state, head)) {
              return true;
            }
            settings.giveAfterData(wanted, head, state);
            new StandbySteps(standby).noteTime(state, head);
            return false;
          });
    } catch (HindsightException gap) {
      if (gap.code() != ErrorCode.VERSION_GONE) {
        throw gap;
      }
      handOverWhole(standby);
    }
  }

  /** Says whether there was anything to do. */
  private boolean step(StandbyClient standby, Standby state, Head head) throws IOException {
    if (state.version() == Standby.NOTHING || !head.includes(state.era(), state.version())) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE, "the standby holds no version of the primary's history");
    }
    StandbySteps steps = new StandbySteps(standby);
    Source source = new ClusterSource(client, null);
    if (state.keysThrough() != state.version()) {
      steps.finishStep(source, 0, state);
      return true;
    }
    if (state.version() >= head.through()) {
      return false;
    }
    steps.apply(source, head, state, head.through());
    return true;
  }

  private void handOverWhole(StandbyClient standby) throws IOException {
    Path path = Files.createTempDirectory("hindsight-");
    BackupFolder folder = new BackupFolder(path);
    try (Saver saver = new Saver(client, folder, null)) {
      saver.saveOnce();
      new Follower(standby.client(), folder).catchUp();
    } finally {
      Folders.delete(path);
    }
  }
}
