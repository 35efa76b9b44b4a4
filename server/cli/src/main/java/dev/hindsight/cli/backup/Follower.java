package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
  private @Nullable ChainReader reader;

  Follower(GatewayClient client, BackupFolder folder) {
    this.client = client;
    this.folder = folder;
    standby = new StandbyClient(client);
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

  private void attach() throws IOException {
    Standby state = standby.state();
    if (state != null) {
      Usage.require(
          state.following(), "this cluster has been promoted; only a new one can be a standby");
      requireSamePrimary(state);
      return;
    }
    Backup base = folder.newest().base();
    Usage.require(
        !base.eras().isEmpty(), folder + " is a backup of an earlier release, which cannot grow");
    Restore restore = new Restore(client, null, new Progress());
    restore.requireStores(base);
    requireEmpty(restore);
    Usage.require(
        !Backup.areOfOneCluster(
            folder.newest().head().eras(), Backup.eras(BaseBackup.listing(client))),
        "a cluster cannot be the standby of itself");
    standby.move(null, new Standby(true, 0, Standby.NOTHING, Standby.NOTHING, 0));
  }

  private static void requireEmpty(Restore restore) throws IOException {
    Usage.require(!restore.findsData(), "the cluster is not empty, so it cannot become a standby");
  }

  private void requireSamePrimary(Standby state) throws IOException {
    for (Chain chain : folder.chains()) {
      if (state.version() == Standby.NOTHING || chain.head().eras().containsKey(state.era())) {
        return;
      }
    }
    throw Usage.error(
        folder + " is a backup of another cluster than this standby's primary, or too old");
  }

  /** Applies all that the backup has now, and gives the standby's state. */
  Standby catchUp() throws IOException {
    Head goal = folder.newest().head();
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
        standby.move(state, at(goal, state.version(), state.version(), goal.millis()));
      }
      return false;
    }
    for (Chain chain : folder.chains()) {
      Head head = chain.head();
      if (head.includes(state.era(), state.version())
          && chain.base().version() <= state.version()
          && state.version() <= head.through()) {
        if (state.keysThrough() != state.version()) {
          addKeys(state, missingKeys(chain, state));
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
    replace(
        newest, state, at(head, newest.base().version(), Standby.NOTHING, newest.base().millis()));
    return true;
  }

  private static Standby at(Head head, long version, long keysThrough, long millis) {
    return new Standby(true, head.era(), version, keysThrough, millis);
  }

  private ChainReader readerOf(Chain chain) {
    if (reader == null || !reader.chain.folder().equals(chain.folder())) {
      reader = new ChainReader(chain);
    }
    return reader;
  }

  /** Puts one version in the place of all that the standby holds. */
  private void replace(Chain chain, Standby state, Standby next) throws IOException {
    try (SavedVersion saved = new SavedVersion(chain, next.version(), Instant.MAX);
        Spool spool = new Spool("nq");
        Progress progress = new Progress()) {
      Restore before = new Restore(standby.stepping(state, state), null, progress);
      List<Object> parameters = new ArrayList<>(List.of("restore", true));
      Set<String> stores = before.requireStores(saved.manifest());
      if (state.version() == Standby.NOTHING) {
        // A write may have come just before the cluster began to refuse them.
        requireEmpty(before);
      } else {
        stores.forEach(store -> parameters.addAll(List.of("empty", store)));
      }
      new Restore(standby.stepping(state, next), null, progress)
          .load(before.prepare(saved, spool), parameters);
      addKeys(next, saved.manifest());
    }
  }

  /** Says no if the next write is damaged, and a later base leads past it. */
  private boolean applyIntact(Chain chain, Head head, Standby state) throws IOException {
    try {
      apply(chain, head, state, head.through());
    } catch (Damaged damage) {
      if (damage.intactThrough <= state.version()) {
        if (folder.newest().base().version() > state.version()) {
          return false;
        }
        throw damage;
      }
      apply(chain, head, state, damage.intactThrough);
    }
    return true;
  }

  /** Applies some writes as one patch. */
  private void apply(Chain chain, Head head, Standby state, long through) throws IOException {
    ManifestEditor news = new ManifestEditor(Backup.ofHomes(Map.of()));
    try (Spool patch = new Spool("rdfp");
        Progress progress = new Progress()) {
      long version =
          readerOf(chain)
              .read(
                  state.version(),
                  through,
                  new ChainReader.Visitor() {
                    @Override
                    public boolean takes(Instant time) {
                      return !news.hasFreedNames();
                    }

                    @Override
                    public void line(String line) throws IOException {
                      if (!news.takes(line)) {
                        patch.add(line);
                      }
                    }
                  });
      long millis = version == head.through() ? head.millis() : state.millis();
      if (news.hasFreedNames()) {
        // A store gives up a prefix only by being emptied, which no patch can say.
        replace(chain, state, at(head, version, Standby.NOTHING, millis));
        return;
      }
      Backup manifest = news.at(version);
      if (news.hasChangedHomes()) {
        giveHomes(state, manifest);
      }
      Standby next =
          at(head, version, manifest.keys().length == 0 ? version : state.version(), millis);
      if (patch.isEmpty()) {
        standby.move(state, next);
      } else {
        new Restore(standby.stepping(state, next), null, progress).load(patch.finish(), List.of());
      }
      if (next.keysThrough() != version) {
        addKeys(next, manifest);
      }
    }
  }

  private void giveHomes(Standby state, Backup manifest) throws IOException {
    try (Progress progress = new Progress()) {
      new RestoredHomes(manifest, standby.stepping(state, state), null, progress).give();
    }
  }

  /** For a step whose follower has died between its quads and its keys. */
  private Backup missingKeys(Chain chain, Standby state) throws IOException {
    Backup base = chain.base();
    ManifestEditor keys =
        new ManifestEditor(state.keysThrough() < base.version() ? base : Backup.ofHomes(Map.of()));
    return keys.at(
        readerOf(chain)
            .read(Math.max(state.keysThrough(), base.version()), state.version(), keys::takes));
  }

  private void addKeys(Standby state, Backup manifest) throws IOException {
    if (state.keysThrough() == Standby.NOTHING) {
      // A replacement has given up the prefixes that have no quads.
      giveHomes(state, manifest);
    }
    new Restore(standby.stepping(state, state), null, new Progress()).keys(manifest);
    standby.move(
        state, new Standby(true, state.era(), state.version(), state.version(), state.millis()));
  }
}
