package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes that take a standby from one state to the next. A {@link Follower} chooses them. */
final class StandbySteps {
  private final StandbyClient standby;
  private @Nullable ChainReader reader;

  StandbySteps(StandbyClient standby) {
    this.standby = standby;
  }

  static void requireEmpty(Restore restore) throws IOException {
    Usage.require(!restore.findsData(), "the cluster is not empty, so it cannot become a standby");
  }

  /** For a standby that has all the writes of a head. */
  void noteTime(Standby state, Head head) throws IOException {
    standby.move(state, at(head, state.version(), state.version(), head.millis()));
  }

  void giveBase(Chain chain, Head head, Standby state) throws IOException {
    replace(chain, state, at(head, chain.base().version(), Standby.NOTHING, chain.base().millis()));
  }

  private static Standby at(Head head, long version, long keysThrough, long millis) {
    return new Standby(true, head.era(), version, keysThrough, millis);
  }

  private ChainReader readerOf(Chain chain) {
    if (reader == null || !reader.chain.equals(chain)) {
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

  /** Applies some writes as one patch. */
  void apply(Chain chain, Head head, Standby state, long through) throws IOException {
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
  void addMissingKeys(Chain chain, Standby state) throws IOException {
    Backup base = chain.base();
    ManifestEditor keys =
        new ManifestEditor(state.keysThrough() < base.version() ? base : Backup.ofHomes(Map.of()));
    addKeys(
        state,
        keys.at(
            readerOf(chain)
                .read(
                    Math.max(state.keysThrough(), base.version()), state.version(), keys::takes)));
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
