package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.util.Set;

/**
 * Keeps a standby up with a backup. Each step reads the standby's state, and writes only if that
 * still holds. So a follower may die at any moment, and two may run at once.
 */
final class Follower {
  /** While the primary has no writes, the standby hears so often that it is up to date. */
  private static final long IDLE_MILLIS = 5_000;

  private final GatewayClient client;
  private final StandbyClient standby;
  private final BackupFolder folder;
  private final StandbySteps steps;

  Follower(GatewayClient client, BackupFolder folder) {
    this.client = client;
    this.folder = folder;
    standby = new StandbyClient(client);
    steps = new StandbySteps(standby);
  }

  /** Returns once the standby has been promoted. */
  void follow() throws IOException, InterruptedException {
    attach();
    System.out.println("Following " + folder + ", until 'hindsight promote'.");
    try (Progress progress = new Progress()) {
      Following.run(
          () -> {
            Standby state = catchUp();
            progress.show(() -> "The standby holds " + StandbyClient.holding(state));
            return state.following();
          },
          failure ->
              !(failure instanceof HindsightException known
                  && Set.of(401, 403).contains(known.code().httpStatus())));
    }
    System.out.println("The standby has been promoted.");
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
    if (standby.state() == null) {
      try {
        makeStandby(base);
      } catch (HindsightException failure) {
        // Otherwise another follower was first.
        if (standby.state() == null) {
          throw failure;
        }
      }
    }
    Standby state = state();
    Usage.require(
        state.following(), "this cluster has been promoted; only a new one can be a standby");
    requireSamePrimary(state);
  }

  private void makeStandby(Backup base) throws IOException {
    Restore restore = new Restore(client, null, new Progress());
    restore.requireStores(base);
    StandbySteps.requireEmpty(restore);
    Usage.require(
        !Backup.areOfOneCluster(
            folder.newest().head().eras(), Backup.eras(BaseBackup.listing(client))),
        "a cluster cannot be the standby of itself");
    standby.move(null, new Standby(true, 0, Standby.NOTHING, Standby.NOTHING, 0));
  }

  private void requireSamePrimary(Standby state) throws IOException {
    for (Chain chain : folder.chains()) {
      if (state.version() == Standby.NOTHING
          || (chain.hasHead() && chain.head().eras().containsKey(state.era()))) {
        return;
      }
    }
    throw Usage.error(
        folder + " is a backup of another cluster than this standby's primary, or too old");
  }

  /** Applies all that the backup has now, and gives the standby's state. */
  Standby catchUp() throws IOException {
    Head goal = followed().head();
    for (Standby state = state(); ; state = state()) {
      try {
        if (!state.following() || !step(state, goal)) {
          return state;
        }
      } catch (HindsightException failure) {
        // Otherwise the step has been made after all, or another follower's, or a promotion.
        if (state.equals(state())) {
          throw failure;
        }
      }
    }
  }

  boolean isInLastFile(Damaged damage) throws IOException {
    return damage.intactThrough >= 0 && damage.intactThrough >= folder.newest().head().file();
  }

  private Standby state() throws IOException {
    Standby state = standby.state();
    if (state == null) {
      throw Usage.error("the cluster at this address is no standby");
    }
    return state;
  }

  /** Says whether there was anything to do. */
  private boolean step(Standby state, Head goal) throws IOException {
    if (state.version() >= goal.through()
        && state.keysThrough() == state.version()
        && goal.includes(state.era(), state.version())) {
      if (state.version() == goal.through() && goal.millis() > state.millis() + IDLE_MILLIS) {
        steps.noteTime(state, goal);
      }
      return false;
    }
    for (Chain chain : folder.chains()) {
      if (!chain.hasHead()) {
        continue;
      }
      Head head = chain.head();
      if (head.includes(state.era(), state.version())
          && chain.base().version() <= state.version()
          && state.version() <= head.through()) {
        if (state.keysThrough() != state.version()) {
          steps.addMissingKeys(chain, state);
          return true;
        }
        if (state.version() < head.through() && applyIntact(chain, head, state)) {
          return true;
        }
      }
    }
    requireSamePrimary(state);
    Chain newest = folder.newest();
    Head head = newest.head();
    if (head.includes(state.era(), state.version()) && newest.base().version() <= state.version()) {
      return false;
    }
    if (state.version() != Standby.NOTHING) {
      System.err.printf(
          "The backup has a gap after version %d. The standby is given version %d whole.%n",
          state.version(), newest.base().version());
    }
    steps.giveBase(newest, head, state);
    return true;
  }

  /** Says no if the next write is damaged, and a later base leads past it. */
  private boolean applyIntact(Chain chain, Head head, Standby state) throws IOException {
    try {
      steps.apply(chain, head, state, head.through());
    } catch (Damaged damage) {
      if (damage.intactThrough <= state.version()) {
        if (folder.newest().base().version() > state.version()) {
          return false;
        }
        throw damage;
      }
      steps.apply(chain, head, state, damage.intactThrough);
    }
    return true;
  }
}
