package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** The cluster whose place a standby takes, if it still answers. */
final class OldPrimary {
  /** Enough for a gateway's restart, or a cold start of the ledger. */
  private static final Duration PATIENCE = Duration.ofSeconds(12);

  private static final Duration PAUSE = Duration.ofMillis(500);

  private final GatewayClient client;

  OldPrimary(GatewayClient client) {
    this.client = client;
  }

  /**
   * Whether it answers at its address. If not, this says why. It throws if a gateway there refuses
   * or fails, since that one may take writes again at any moment. So may one behind a balancer that
   * finds no gateway ready.
   *
   * @param expected whether to throw if there is no answer at all, too
   */
  boolean answersFor(Standby standby, boolean expected) throws IOException {
    String absence;
    try {
      if (Backup.eras(stores()).containsKey(standby.era())) {
        return true;
      }
      absence = "another cluster has its address";
      Usage.require(!expected, absence);
    } catch (IOException | HindsightException failure) {
      if (expected || !Transfers.mayPass(failure) || failure instanceof HindsightException) {
        throw failure;
      }
      absence = failure.getMessage();
    }
    System.err.printf(
        "The old primary cannot be stopped: %s. If it returns, run this command again.%n", absence);
    return false;
  }

  private JsonNode stores() throws IOException {
    long endNanos = System.nanoTime() + Clock.realNanos(PATIENCE);
    while (true) {
      try {
        return client.json(client.request("/stores"));
      } catch (IOException | HindsightException failure) {
        if (!Transfers.mayPass(failure) || System.nanoTime() - endNanos > 0) {
          throw failure;
        }
        Fiber.sleepNanos(Clock.realNanos(PAUSE));
      }
    }
  }

  /** Makes its ledger refuse all later writes. One that is a standby itself refuses them anyway. */
  void retire(StandbyClient standby) throws IOException {
    if (standby.status().required().following()) {
      Restore.requireAll(
          Backup.stores(client, null).keySet(), Backup.stores(standby.client(), null).keySet());
      Origin.of(client).giveSettings(standby.client());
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
          "It answers queries for some more seconds, while its readers move. Writes to this cluster wait until then. If it has gateways of release 0.4.0, stop them now, since those go on answering.");
    }
  }

  private void giveLastWrites(StandbyClient standby) throws IOException {
    long millis = System.currentTimeMillis();
    JsonNode listing = BaseBackup.listing(client);
    Head head =
        new Head(listing.required("version").asLong(), millis, 0, 0, 0, Backup.eras(listing));
    try {
      standby.advance(status -> step(standby, status.required(), head));
    } catch (HindsightException gap) {
      if (gap.code() != ErrorCode.VERSION_GONE) {
        throw gap;
      }
      handOverWhole(standby);
    }
  }

  /** Says whether there may be more to do. */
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
    steps.apply(source, head, state, Math.max(state.version(), head.through()));
    steps.noteTime(standby.status().required(), head);
    return false;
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
