package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a standby up with a backup. Each step reads the standby's state, and writes only if that
 * still holds. So a follower may die at any moment, and two may run at once.
 */
final class Follower {
  /** While the primary has no writes, the standby hears so often that it is up to date. */
  private static final long IDLE_MILLIS = 5_000;

  /** How long a failure that waiting does not mend may last, as while a new base is begun. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final GatewayClient client;
  private final StandbyClient standby;
  private final BackupFolder folder;
  private final StandbySteps steps;
  private final StandbySettings settings;
  private @Nullable ChainReader reader;
  private @Nullable List<String> noted;

  /** The standby's version at the last look. */
  private long heldVersion;

  private @Nullable Stall stall;

  /** How far the standby and a new base had come when such a failure was first seen. */
  private record Stall(long version, long baseBytes, long sinceNanos) {}

  Follower(GatewayClient client, BackupFolder folder) {
    this.client = client;
    this.folder = folder;
    standby = new StandbyClient(client);
    steps = new StandbySteps(standby);
    settings = new StandbySettings(standby);
  }

  /** Returns once the standby has been promoted. */
  void follow() throws IOException, InterruptedException {
    Following.run(
        () -> {
          attach();
          return false;
        },
        Transfers::mayPass);
    System.out.println("Following " + folder + ", until 'hindsight promote'.");
    try (Progress progress = new Progress()) {
      Following.run(
          () -> {
            Standby state = catchUp();
            stall = null;
            progress.show(() -> "The standby holds " + StandbyClient.holding(state));
            return state.following();
          },
          this::mayPass);
    }
    System.out.println("The standby has been promoted.");
  }

  /** It waits for a store that the primary has added, since the operator adds it here next. */
  private boolean mayPass(Exception failure) {
    ErrorCode code =
        failure instanceof HindsightException known ? known.code() : ErrorCode.INTERNAL;
    if (Transfers.mayPass(failure) || code == ErrorCode.UNKNOWN_STORE) {
      stall = null;
      return true;
    }
    long baseBytes = Uncheck.get(folder::bytesOfNextBase);
    if (stall == null || stall.version != heldVersion || stall.baseBytes != baseBytes) {
      stall = new Stall(heldVersion, baseBytes, ScaledTime.nanos());
    }
    return !Set.of(401, 403).contains(code.httpStatus())
        && ScaledTime.nanos() - stall.sinceNanos < PATIENCE.toNanos();
  }

  /** The newest chain. One store's would leave the others behind, or empty them. */
  private Chain followed() throws IOException {
    Chain chain = folder.growing();
    Usage.require(
        chain.base().store() == null,
        folder + " is a backup of one store, and a standby needs one of all");
    return chain;
  }

  private void attach() throws IOException {
    Backup base = followed().base();
    if (standby.status().state() == null) {
      try {
        makeStandby(base);
      } catch (HindsightException failure) {
        // Otherwise another follower was first.
        if (standby.status().state() == null) {
          throw failure;
        }
      }
    }
    Standby state = standby.status().required();
    Usage.require(!state.isRetired(), Standby.RETIREMENT + "; only a new one can be a standby");
    Usage.require(
        state.following(), "this cluster has been promoted; only a new one can be a standby");
    requireSamePrimary(state);
  }

  private void makeStandby(Backup base) throws IOException {
    Restore restore = new Restore(client, null, new Progress());
    restore.requireStores(base.graphs().keySet());
    StandbySteps.requireEmpty(restore);
    restore.compareFirstStore(base);
    Usage.require(
        !Backup.areOfOneCluster(
            folder.newest().head().eras(), Backup.eras(BaseBackup.listing(client))),
        "a cluster cannot be the standby of itself");
    standby.move(null, new Standby(true, 0, Standby.NOTHING, Standby.NOTHING, 0));
  }

  private void requireSamePrimary(Standby state) throws IOException {
    for (Chain chain : folder.chains()) {
      if (state.era() == 0 || (chain.hasHead() && chain.head().eras().containsKey(state.era()))) {
        return;
      }
    }
    throw Usage.error(
        folder + " is a backup of another cluster than this standby's primary, or too old");
  }

  /**
   * Whether the standby has had writes straight from the backup's source, in an era that the backup
   * has not seen, as a promotion that was interrupted leaves it.
   */
  boolean isPastBackup(StandbyClient.Status status) throws IOException {
    Head head = followed().head();
    Origin origin = folder.origin();
    Standby state = status.required();
    return origin != null
        && status.primary().contains(origin.url())
        && head.era() < state.era()
        && head.through() <= state.version();
  }

  /**
   * Applies all that the backup has now, and gives the standby's state. It goes no further than the
   * head that it reads first, since the origin may lack the settings of a later one.
   */
  Standby catchUp() throws IOException {
    Chain newest = followed();
    folder.contents().requireNewest();
    Head goal = newest.head();
    Origin origin = folder.origin();
    return standby.advance(
        status -> {
          status.requireAvailable();
          Standby state = status.required();
          heldVersion = state.version();
          SavedSettings wanted =
              origin == null || isPast(goal, state) ? null : origin.settingsAt(goal);
          if (origin != null && wanted != null) {
            if (!goal.eras().containsKey(state.era())) {
              requireSamePrimary(state);
            }
            settings.giveBeforeData(
                wanted.confining(releasedOnTheWay(origin, newest, goal, state)), goal, state);
          }
          if (origin != null && state.era() != 0 && !origin.addresses().equals(noted)) {
            if (!origin.addresses().equals(status.primary())) {
              standby.notePrimary(state, origin.addresses());
            }
            noted = origin.addresses();
          }
          if (wanted != null
              && state.version() == goal.through()
              && goal.includes(state.era(), state.version())) {
            settings.giveAfterData(wanted, goal, state);
          }
          return step(state, newest, goal);
        });
  }

  /** The standby's stores that were {@code --no-copy} in versions which it has yet to pass. */
  private List<String> releasedOnTheWay(Origin origin, Chain newest, Head goal, Standby state)
      throws IOException {
    long from = state.version() == Standby.NOTHING ? newest.base().version() : state.version();
    List<String> released =
        state.version() < goal.through() ? origin.releasedAfter(from) : List.of();
    return released.isEmpty()
        ? released
        : released.stream().filter(Backup.stores(client, null).keySet()::contains).toList();
  }

  /** Whether a standby has later writes than a head, and so settings that are no older. */
  private static boolean isPast(Head head, Standby state) {
    return state.era() > head.era()
        || (state.version() > head.through() && head.includes(state.era(), state.version()));
  }

  private ChainReader readerOf(Chain chain) {
    if (reader == null || !reader.chain.equals(chain)) {
      reader = new ChainReader(chain);
    }
    return reader;
  }

  /** Says whether there was anything to do. */
  private boolean step(Standby state, Chain newest, Head goal) throws IOException {
    if (state.version() >= goal.through()
        && state.keysThrough() == state.version()
        && goal.includes(state.era(), state.version())) {
      if (state.version() == goal.through()
          && Math.abs(goal.millis() - state.millis()) > IDLE_MILLIS) {
        steps.noteTime(state, goal);
      }
      return false;
    }
    for (Chain chain : folder.chainsUpTo(newest)) {
      if (!chain.hasHead()) {
        continue;
      }
      Head head = chain.equals(newest) ? goal : chain.head();
      if (head.includes(state.era(), state.version())
          && chain.base().version() <= state.version()
          && state.version() <= head.through()
          && stepsAlong(chain, head, state)) {
        return true;
      }
    }
    requireSamePrimary(state);
    if (goal.includes(state.era(), state.version()) && newest.base().version() <= state.version()) {
      return false;
    }
    if (state.awaitsRefill()) {
      // Its readers have seen later versions than the base.
      steps.giveWhole(readerOf(newest), goal, state, goal.through(), goal.millis());
      return true;
    }
    if (state.version() != Standby.NOTHING) {
      System.err.printf(
          "The backup has a gap after version %d. The standby is given version %d whole.%n",
          state.version(), newest.base().version());
    }
    steps.giveWhole(readerOf(newest), goal, state, newest.base().version(), newest.base().millis());
    return true;
  }

  /**
   * Says no at the chain's end, or if its next write is of no use and a later base leads past it.
   */
  private boolean stepsAlong(Chain chain, Head head, Standby state) throws IOException {
    try {
      return takesStep(chain, head, state);
    } catch (Damaged | UnknownHome obstacle) {
      if (folder.newest().base().version() > state.version()) {
        return false;
      }
      throw obstacle;
    }
  }

  private boolean takesStep(Chain chain, Head head, Standby state) throws IOException {
    try {
      if (state.keysThrough() != state.version()) {
        steps.finishStep(readerOf(chain), chain.base().version(), state);
      } else if (state.version() < head.through()) {
        steps.apply(readerOf(chain), head, state, head.through());
      } else {
        return false;
      }
    } catch (Damaged damage) {
      if (damage.intactThrough <= state.version()) {
        throw damage;
      }
      steps.apply(readerOf(chain), head, state, damage.intactThrough);
    }
    return true;
  }
}
