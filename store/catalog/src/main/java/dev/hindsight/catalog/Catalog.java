package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The cluster as of one version. Immutable; successive versions share nearly everything. */
public final class Catalog {
  /** The limit of {@link #contentBytes}. A catalog must fit in one message. */
  public static final long MAX_CONTENT_BYTES = 40 << 20;

  /** With a store's id, the setting that has its last version that forgot predicates. */
  static final String NARROWED = "narrowed/";

  private static final String BELOW_LEVEL = "below-level/v1/";

  private final int level;
  private final long version;
  private final Layout layout;
  private final Longs lastCommits;
  private final GraphHomes homes;
  private final Announcements announced;
  private final long unplaced;
  private final Summary summary;
  private final Statistics statistics;
  private final TreePMap<String, String> settings;
  private final Timeline timeline;
  private final Outages outages;
  private final @Nullable String origin;
  private final StoreTruncations storeTruncations;
  private final List<Mirror> mirrors;
  private final List<List<LegacyGap>> gaps;

  Catalog(CatalogDraft draft) {
    level = draft.level;
    version = draft.version;
    layout = draft.layout;
    lastCommits = draft.lastCommits;
    homes = draft.homes;
    announced = draft.announced;
    unplaced = draft.unplaced;
    summary = draft.summary;
    statistics = draft.statistics;
    settings = draft.settings;
    timeline = draft.timeline;
    outages = draft.outages;
    origin = draft.origin;
    storeTruncations = draft.storeTruncations;
    mirrors = draft.mirrors;
    gaps = draft.gaps;
  }

  Catalog edited(Consumer<CatalogDraft> edit) {
    CatalogDraft draft = draft();
    edit.accept(draft);
    return new Catalog(draft);
  }

  private CatalogDraft draft() {
    CatalogDraft draft = new CatalogDraft();
    draft.level = level;
    draft.version = version;
    draft.layout = layout;
    draft.lastCommits = lastCommits;
    draft.homes = homes;
    draft.announced = announced;
    draft.unplaced = unplaced;
    draft.summary = summary;
    draft.statistics = statistics;
    draft.settings = settings;
    draft.timeline = timeline;
    draft.outages = outages;
    draft.origin = origin;
    draft.storeTruncations = storeTruncations;
    draft.mirrors = mirrors;
    draft.gaps = gaps;
    return draft;
  }

  /** Version 0: a cluster with no data. */
  public static Catalog of(Layout layout) {
    return new Catalog(new CatalogDraft()).relaid(layout);
  }

  public long version() {
    return version;
  }

  /**
   * The cluster's level, which alone decides what rules the ledger applies. See {@link Release}.
   */
  public int level() {
    return level;
  }

  /** This version at that level, unless it is past it. */
  public Catalog atLevel(int least) {
    return edited(draft -> draft.level = Math.max(level, least));
  }

  /** The writes up to this version may have been made by releases that lack a level. */
  public long lastVersionBelow(int wanted) {
    return level < wanted
        ? version
        : Long.parseLong(settings.getOrDefault(BELOW_LEVEL + wanted, "0"));
  }

  private Catalog raisedTo(int least) {
    return atLevel(least)
        .edited(
            draft -> {
              draft.version++;
              boolean written =
                  layout.shards().stream().anyMatch(shard -> lastCommit(shard.id()) > 0);
              for (int next = level + 1; written && next <= least; next++) {
                draft.settings = draft.settings.plus(BELOW_LEVEL + next, Long.toString(version));
              }
            });
  }

  public Layout layout() {
    return layout;
  }

  /** The last version at or below this one that touched the shard, or 0. */
  public long lastCommit(int shard) {
    return lastCommits.get(Objects.checkIndex(shard, layout.shards().size()));
  }

  /** The id of the graph's home store, or -1 if it has none, and so no quad. */
  public int home(Term graph) {
    return homes.home(graph);
  }

  /** The mask of the stores that may hold a graph's quads. */
  public long holders(Term graph) {
    int home = home(graph);
    return (unplaced == 0 || GraphHomes.isOwn(graph) ? 0 : unplaced)
        | (home == GraphHomes.NONE ? 0 : 1L << home);
  }

  /** The mask of the stores that may hold any graph. Only {@link #widenedFor} gives any. */
  public long unplaced() {
    return unplaced;
  }

  /** It stays the same object until a graph is listed, or a prefix claimed or given up. */
  public GraphHomes homes() {
    return homes;
  }

  /** The graphs that the next record lists, and those that it adopts. */
  public List<CommitRecord.GraphHome> graphsOf(CommitRecord record) {
    List<CommitRecord.GraphHome> graphs = record.graphs();
    for (StoreOperation operation : record.operations()) {
      if (operation instanceof StoreOperation.Adopt adopt) {
        graphs = Stream.concat(graphs.stream(), announced.takenBy(adopt)).toList();
      }
    }
    return graphs;
  }

  /** Whether it still has all the graphs that a load has announced. */
  public boolean allows(StoreOperation.Adopt adopt) {
    return announced.takenBy(adopt).count() == adopt.graphs();
  }

  /** The last version that emptied a store without naming its graphs, or 0. */
  public long emptiedVersion(int store) {
    return storeTruncations.version(store);
  }

  StoreTruncations storeTruncations() {
    return storeTruncations;
  }

  /** The prefixes that a store has given up since a version, as far as they are remembered. */
  public List<GraphHomes.Claim> releasedAfter(int store, long earlier) {
    return storeTruncations.released().stream()
        .filter(each -> each.claim().store() == store && each.version() > earlier)
        .map(StoreTruncations.Released::claim)
        .sorted(Comparator.comparing(claim -> claim.prefix().toString()))
        .toList();
  }

  /** Whether release 0.2.0 emptied a store, which could leave it quads of graphs with no home. */
  public boolean mayHoldStrays(int store) {
    return emptiedVersion(store) > 0 && !storeTruncations.isTidy(store);
  }

  /** Those of some stores that have had predicates forgotten since a version. */
  public long narrowedAfter(long earlier, long stores) {
    return among(
        stores, store -> Long.parseLong(settings.getOrDefault(NARROWED + store, "0")) > earlier);
  }

  private long among(long stores, IntPredicate test) {
    return Store.maskOf(Store.idsIn(stores & layout.allStores()).filter(test).boxed().toList());
  }

  /**
   * This version, but ruling out nothing that any store may have held at an earlier one. That
   * includes stores which the reader may not see, since their rows must be filtered from a copy.
   */
  public Catalog widenedFor(long earlier) {
    long stores = layout.allStores();
    return edited(
        draft -> {
          draft.summary = summary.opened(narrowedAfter(earlier, stores));
          draft.unplaced = among(stores, store -> emptiedVersion(store) > earlier);
        });
  }

  /**
   * Whether a record relies on a claim, home or drop that has ended since its write began. A vague
   * one also relies on the predicates that the summary had then.
   */
  public boolean hasWithdrawn(CommitRecord record) {
    if (record.wholeStores() != 0
        && narrowedAfter(record.id().begin(), record.wholeStores()) != 0) {
      return true;
    }
    return record.operations().stream()
        .anyMatch(
            operation ->
                switch (operation) {
                  case GraphHomes.Claim _, StoreOperation.RelyOnHomes _ ->
                      emptiedVersion(operation.store()) > record.id().begin();
                  case StoreOperation.RelyOnDrop(int store) ->
                      layout.shards().stream()
                          .anyMatch(shard -> shard.store() == store && !shard.retired());
                  case StoreOperation.Adopt adopt -> !allows(adopt);
                  case StoreOperation.Empty _,
                      StoreOperation.Announce _,
                      StoreOperation.Tidy _,
                      StoreOperation.Survey _,
                      StoreOperation.Rewind _,
                      StoreOperation.Repair _,
                      StoreOperation.Forget _,
                      Standby.Step _ ->
                      false;
                });
  }

  /** No less than its graphs, summaries and counts take when encoded. */
  public long contentBytes() {
    return contentBytes(homes, summary, statistics);
  }

  static long contentBytes(GraphHomes homes, Summary summary, Statistics statistics) {
    return homes.bytes() + summary.bytes() + statistics.bytes();
  }

  /** A term with its length, and a store or a mask of stores. */
  public static long bytes(Term term) {
    return term.bytes().length + 14L;
  }

  public Summary summary() {
    return summary;
  }

  /** Exact after a first bulk load, approximate after further writes. */
  public Counts counts(int store, Term predicate) {
    return statistics.counts(store, asCounted(store, predicate));
  }

  /** About how many triples all stores have of a predicate. */
  public long triples(Term predicate) {
    return layout().liveStores().stream()
        .mapToLong(store -> counts(store.id(), predicate).triples())
        .sum();
  }

  private Term asCounted(int store, Term predicate) {
    return (summary.concealed() >>> store & 1) == 0 || summary.lists(store, predicate)
        ? predicate
        : Digests.shortOf(predicate);
  }

  /** Changes only on a bulk load, or when a count has drifted by over a quarter. */
  public long statisticsEpoch() {
    return statistics.epoch();
  }

  /** True only if the loads and drifts between two catalogs were all of other predicates. */
  public boolean hasSameCounts(Catalog other, Term predicate) {
    for (long rest = summary.stores(predicate); rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      if (!statistics.agreesWith(other.statistics, store, asCounted(store, predicate))) {
        return false;
      }
    }
    return summary.agreesWith(other.summary, predicate);
  }

  /** It stays the same object until a setting changes. */
  public Map<String, String> settings() {
    return settings;
  }

  boolean hasSettingsUnder(String prefix) {
    String next = settings.ceilingKey(prefix);
    return next != null && next.startsWith(prefix);
  }

  /**
   * Tells this cluster's commits from those of one that was emptied and filled again, which has the
   * same versions. It is taken from the first commit that carried its data, and is null until then.
   */
  public @Nullable String origin() {
    return origin;
  }

  /**
   * The mirrors that were noted. The layout has no trace of one whose stores are on the same nodes.
   */
  public List<Mirror> mirrors() {
    return mirrors;
  }

  /** The gaps of a shard that hold a version. Only an upgrade makes any. */
  public List<LegacyGap> gapsAround(int shard, long commit) {
    return shard < gaps.size()
        ? gaps.get(shard).stream().filter(gap -> gap.holds(commit)).toList()
        : List.of();
  }

  public Timeline timeline() {
    return timeline;
  }

  public Outages outages() {
    return outages;
  }

  /** This version after another cold start. */
  public Catalog with(Timeline longer) {
    return edited(draft -> draft.timeline = longer);
  }

  public Catalog with(Outages others) {
    return edited(draft -> draft.outages = others);
  }

  /** The next version. A change that contradicts this catalog is thrown. */
  public Catalog apply(Change change) {
    return switch (change) {
      case CommitRecord record -> edited(draft -> draft.write(record, this));
      case Change.RaiseLevel(int least) -> raisedTo(least);
      case LayoutChange step ->
          relaid(
                  version + 1,
                  new LayoutEditor(layout, this::lastCommit).apply(step),
                  step instanceof LayoutChange.Guarded guarded ? guarded.moves() : Moves.of(this))
              .after(step);
      case Change.Setting(String key, String value) ->
          edited(
              draft -> {
                draft.version++;
                draft.settings = value.isEmpty() ? settings.minus(key) : settings.plus(key, value);
              });
      case Change.GuardedSetting(List<ReadSet.Setting> expected, Change.Setting setting) -> {
        if (!expected.stream().allMatch(read -> read.holdsIn(this))) {
          throw new HindsightException(ErrorCode.CONFLICT, Change.GuardedSetting.OUTDATED);
        }
        yield apply(setting);
      }
      case Change.NoteMirror(Mirror mirror, boolean wanted) ->
          edited(
              draft -> {
                draft.version++;
                draft.mirrors =
                    Stream.concat(mirrors.stream(), Stream.of(mirror))
                        .distinct()
                        .filter(each -> wanted || !each.equals(mirror))
                        .toList();
              });
    };
  }

  /** This version with a later layout of the same cluster. */
  public Catalog relaid(Layout later) {
    return relaid(version, later, Moves.of(this));
  }

  /** A standby that has lost a store no longer holds any version of its primary. */
  private Catalog after(LayoutChange change) {
    if (change instanceof LayoutChange.DropStore(String name)
        && settings.containsKey(FollowedStores.PREFIX + name)) {
      // A later store of that name must not begin to follow its source.
      return edited(draft -> draft.settings = settings.minus(FollowedStores.PREFIX + name))
          .after(change);
    }
    Standby standby = change instanceof LayoutChange.DropStore ? Standby.of(this) : null;
    return standby == null || !standby.following() || standby.isRetired()
        ? this
        : edited(
            draft ->
                draft.settings = settings.plus(Standby.SETTING, Standby.text(standby.emptied())));
  }

  /** This version with these settings and no others. */
  public Catalog withOnly(List<Change.Setting> others) {
    return edited(draft -> draft.settings = CatalogDraft.mapOf(others));
  }

  /** Skips to a later version, in which the given shards have the given last commits. */
  public Catalog skippedTo(long laterVersion, Map<Integer, Long> lastCommitByShard) {
    return edited(
        draft -> {
          draft.version = laterVersion;
          lastCommitByShard.forEach(
              (shard, last) -> draft.lastCommits = draft.lastCommits.with(shard, last));
        });
  }

  private Catalog relaid(long newVersion, Layout next, Moves moves) {
    Moves left = moves.in(next);
    return edited(
        draft -> {
          for (Shard shard : next.shards()) {
            if (shard.id() >= layout.shards().size()) {
              draft.lastCommits = draft.lastCommits.with(shard.id(), shard.bornVersion());
            } else if (shard.isDropped() && !layout.shard(shard.id()).isDropped()) {
              draft.lastCommits = draft.lastCommits.with(shard.id(), newVersion);
            }
          }
          draft.version = newVersion;
          draft.layout = next;
          draft.homes = homes.in(next);
          long droppedOrAdded = liveStores(layout) ^ liveStores(next);
          if (level >= Release.SECOND_LEVEL && droppedOrAdded != 0) {
            draft.statistics = statistics.emptied(droppedOrAdded);
          }
          if (!left.equals(Moves.of(this))) {
            draft.settings = settings.plus(Moves.SETTING, left.asSetting());
          }
        });
  }

  private static long liveStores(Layout layout) {
    return Store.maskOf(layout.liveStores().stream().map(Store::id).toList());
  }

  /** Equal catalogs give equal bytes. */
  public void encode(Encoder out) {
    draft().encode(out);
  }

  public static Catalog decode(Decoder in) {
    return new Catalog(CatalogDraft.decode(in));
  }
}
