package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.ChangeLine;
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
  /** Between them, they cover the names of all graphs. */
  private static final List<String> SHORTEST_PREFIXES = List.of("", "_:");

  private final StandbyClient standby;

  /** The standby's homes after the last step, so that the next need not ask for them all. */
  private @Nullable Known known;

  private record Known(long era, long version, Homes homes) {}

  StandbySteps(StandbyClient standby) {
    this.standby = standby;
  }

  static void requireEmpty(Restore restore) throws IOException {
    Usage.require(!restore.findsData(), "the cluster is not empty, so it cannot become a standby");
  }

  /** For a standby that has all the writes of a head. */
  void noteTime(Standby state, Head head) throws IOException {
    standby.move(state, at(head, state.version(), state.keysThrough(), head.millis()));
  }

  /** Gives it a version, and that one's keys alone, whatever history it has followed. */
  void giveWhole(Source source, Head head, Standby state, long version, long millis)
      throws IOException {
    replace(source, state, at(head, version, Standby.NOTHING, millis));
  }

  private static Standby at(Head head, long version, long keysThrough, long millis) {
    return new Standby(true, head.era(), version, keysThrough, millis);
  }

  private Restore stepping(Standby from, Standby to, Progress progress) {
    return new Restore(standby.stepping(from, to), null, progress);
  }

  /** Puts one version in the place of all that the standby holds. */
  private void replace(Source source, Standby state, Standby wanted) throws IOException {
    known = null;
    try (SavedVersion saved = source.whole(wanted.version());
        Spool spool = new Spool("nq");
        Progress progress = new Progress()) {
      Homes homes = saved.manifest().homes();
      Restore before = stepping(state, state, progress);
      Set<String> stores = before.requireStores(homes.stores());
      boolean first = state.version() == Standby.NOTHING && !state.awaitsRefill();
      if (first) {
        // A write may have come just before the cluster began to refuse them.
        requireEmpty(before);
      }
      Standby from = state;
      Standby next = wanted;
      if (!RestoredHomes.listHomes(standby.client()).canBecome(homes)) {
        from = forgetHomes(state, stores, progress);
        next = new Standby(true, wanted.era(), wanted.version(), Standby.NOTHING, wanted.millis());
      }
      stepping(from, next, progress)
          .load(
              stepping(from, from, progress).prepare(saved, spool),
              emptying(first ? Set.of() : stores));
      giveHomesAndKeys(next, saved.manifest());
    }
  }

  private static List<Object> emptying(Set<String> stores) {
    List<Object> parameters = new ArrayList<>(List.of("restore", true));
    stores.forEach(store -> parameters.addAll(List.of("empty", store)));
    return parameters;
  }

  /**
   * Frees every name, and gives the state then. A load sends each graph to the home that it had
   * before, so this cannot be part of one. A name leaves its store only as it did on the primary: a
   * prefix takes its place, and is released when the store is emptied.
   */
  private Standby forgetHomes(Standby held, Set<String> stores, Progress progress)
      throws IOException {
    System.err.println(
        "Names of graphs have left their stores. The standby is emptied, and then filled again.");
    Standby state = empty(held, stores, progress);
    for (Map.Entry<String, List<String>> store :
        RestoredHomes.listHomes(standby.client()).graphs().entrySet()) {
      if (store.getValue().size() > 1) {
        for (String prefix : SHORTEST_PREFIXES) {
          RestoredHomes.claim(standby.stepping(state, state), store.getKey(), prefix);
        }
        state = empty(state, Set.of(store.getKey()), progress);
      }
    }
    return state;
  }

  private Standby empty(Standby state, Set<String> stores, Progress progress) throws IOException {
    try (Spool nothing = new Spool("nq")) {
      stepping(state, state.emptied(), progress).load(nothing.finish(), emptying(stores));
    }
    return state.emptied();
  }

  private Homes homesAt(Standby state) throws IOException {
    return known != null && known.era == state.era() && known.version == state.version()
        ? known.homes
        : RestoredHomes.listHomes(standby.client());
  }

  /** Applies some writes as one patch, or up to the first that frees a name. */
  void apply(Source source, Head head, Standby state, long through) throws IOException {
    Homes present = homesAt(state);
    ManifestEditor news = new ManifestEditor(present);
    try (Spool patch = new Spool("rdfp");
        Progress progress = new Progress()) {
      long version =
          source.read(
              state.version(),
              through,
              new Source.Visitor() {
                @Override
                public boolean takes(long next, Instant time) {
                  return news.beforeFreeing() == null;
                }

                @Override
                public void line(ChangeLine line) throws IOException {
                  news.take(line);
                  if (line.isQuad()) {
                    patch.add(line.text());
                  }
                }
              });
      long millis = version == head.through() ? head.millis() : state.millis();
      // With no keys, it is next given those that still hold.
      long keysThrough = news.hasRewound() ? Standby.NOTHING : state.version();
      Homes beforeFreeing = news.beforeFreeing();
      if (beforeFreeing != null) {
        // A claim frees the names under it when it is released, so it must have been made.
        giveHomes(state, new ManifestEditor(beforeFreeing).at(version));
        // A store gives up a prefix only by being emptied, which no patch can say.
        replace(source, state, at(head, version, keysThrough, millis));
        return;
      }
      news.homeless()
          .ifPresent(
              graph -> {
                throw new UnknownHome(graph, "begin a new folder");
              });
      if (!news.homes().equals(present)) {
        giveHomes(state, news.at(version));
      }
      Standby next =
          at(head, version, news.hasKeys() || news.hasRewound() ? keysThrough : version, millis);
      if (patch.isEmpty()) {
        standby.move(state, next);
      } else {
        stepping(state, next, progress).load(patch.finish(), List.of());
      }
      known = new Known(next.era(), version, news.homes());
      if (news.hasRewound()) {
        finishWhole(source, next);
      } else if (news.hasKeys()) {
        giveKeys(next, news.keysAt(version));
      }
    }
  }

  private void giveHomes(Standby state, Backup manifest) throws IOException {
    try (Progress progress = new Progress()) {
      new RestoredHomes(manifest, standby.stepping(state, state), null, progress).give();
    }
  }

  /**
   * For a step whose follower has died between its quads and its keys.
   *
   * @param first the earliest version that the source can be read from
   */
  void finishStep(Source source, long first, Standby state) throws IOException {
    if (state.keysThrough() >= first) {
      ManifestEditor step = new ManifestEditor(Backup.ofHomes(Map.of()));
      source.read(state.keysThrough(), state.version(), step::take);
      if (step.beforeFreeing() == null) {
        giveKeys(state, step.keysAt(state.version()));
        return;
      }
    }
    finishWhole(source, state);
  }

  private void finishWhole(Source source, Standby state) throws IOException {
    try (SavedVersion saved = source.whole(state.version())) {
      giveHomesAndKeys(state, saved.manifest());
    }
  }

  /** A replacement has given up the prefixes that have no quads. */
  private void giveHomesAndKeys(Standby state, Backup manifest) throws IOException {
    giveHomes(state, manifest);
    giveKeys(state, manifest);
  }

  private void giveKeys(Standby state, Backup manifest) throws IOException {
    stepping(state, state, new Progress()).keys(manifest);
    standby.move(
        state, new Standby(true, state.era(), state.version(), state.version(), state.millis()));
  }
}
