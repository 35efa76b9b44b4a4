package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The cluster as of one version. Immutable; successive versions share nearly everything. */
public final class Catalog {

  private static final String ORIGIN = "history/v1";
  private static final String EMPTIED = "emptied/v1/";
  private static final String TIDY = "tidy/v1/";

  private final int level;
  private final long version;
  private final Layout layout;
  private final long[] lastCommits;
  private final GraphHomes homes;
  private final Summary summary;
  private final Statistics statistics;
  private final TreePMap<String, String> settings;
  private final History history;
  private final Outages outages;

  private Catalog(
      int level,
      long version,
      Layout layout,
      long[] lastCommits,
      GraphHomes homes,
      Summary summary,
      Statistics statistics,
      TreePMap<String, String> settings,
      History history,
      Outages outages) {
    this.level = level;
    this.history = history;
    this.outages = outages;
    this.version = version;
    this.layout = layout;
    this.lastCommits = lastCommits;
    this.homes = homes;
    this.summary = summary;
    this.statistics = statistics;
    this.settings = settings;
  }

  /** Version 0: a cluster with no data. */
  public static Catalog of(Layout layout) {
    return new Catalog(
            Release.FIRST_LEVEL,
            0,
            Layout.EMPTY,
            new long[0],
            GraphHomes.EMPTY,
            Summary.EMPTY,
            Statistics.EMPTY,
            TreePMap.empty(),
            History.NONE,
            Outages.NONE)
        .relaid(0, layout);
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
    return new Catalog(
        Math.max(level, least),
        version,
        layout,
        lastCommits,
        homes,
        summary,
        statistics,
        settings,
        history,
        outages);
  }

  public Layout layout() {
    return layout;
  }

  /** The last version at or below this one that touched the shard, or 0. */
  public long lastCommit(int shard) {
    return lastCommits[shard];
  }

  /** The id of the graph's home store, or -1 if it has none, and so no quad. */
  public int home(Term graph) {
    return homes.home(graph);
  }

  /** The same object until a graph is listed, or a prefix claimed or given up. */
  public GraphHomes homes() {
    return homes;
  }

  /** The last version that emptied a store without naming its graphs, or 0. */
  public long emptiedVersion(int store) {
    return Long.parseLong(settings.getOrDefault(EMPTIED + store, "0"));
  }

  /** Whether any store has been emptied so since a version. Graphs may then have other homes. */
  public boolean wasEmptiedAfter(long earlier) {
    return layout.stores().stream().anyMatch(store -> emptiedVersion(store.id()) > earlier);
  }

  /** Whether release 0.2.0 emptied a store, which could leave it quads of graphs with no home. */
  public boolean mayHoldStrays(int store) {
    return emptiedVersion(store) > 0 && !settings.containsKey(TIDY + store);
  }

  /** Whether a record relies on a claim, home or drop that has ended since its write began. */
  public boolean hasWithdrawn(CommitRecord record) {
    for (CommitRecord.GraphHome home : record.graphs()) {
      if (home.isClaim() || home.graph().equals(CommitRecord.GraphHome.RELIED_ON)) {
        if (emptiedVersion(home.store()) > record.id().begin()) {
          return true;
        }
      } else if (home.graph().equals(CommitRecord.GraphHome.DROPPED)
          && layout.shards().stream()
              .anyMatch(shard -> shard.store() == home.store() && !shard.retired())) {
        return true;
      }
    }
    return false;
  }

  /** No less than its graphs, summaries and counts take when encoded. */
  public long contentBytes() {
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
    return statistics.counts(store, predicate);
  }

  /** Changes only on a bulk load, or when a count has drifted by over a quarter. */
  public long statisticsEpoch() {
    return statistics.epoch();
  }

  /** True only if the loads and drifts between two catalogs were all of other predicates. */
  public boolean hasSameCounts(Catalog other, Term predicate) {
    for (long rest = summary.stores(predicate); rest != 0; rest &= rest - 1) {
      if (!statistics.agreesWith(other.statistics, Long.numberOfTrailingZeros(rest), predicate)) {
        return false;
      }
    }
    return summary.agreesWith(other.summary, predicate);
  }

  /** The same object until a setting changes. */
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
    return settings.get(ORIGIN);
  }

  public History history() {
    return history;
  }

  public Outages outages() {
    return outages;
  }

  /** This version after another cold start. */
  public Catalog with(History longer) {
    return new Catalog(
        level, version, layout, lastCommits, homes, summary, statistics, settings, longer, outages);
  }

  public Catalog with(Outages others) {
    return new Catalog(
        level, version, layout, lastCommits, homes, summary, statistics, settings, history, others);
  }

  /** Whether a setting is one that writes make, and not an operator. */
  public static boolean describesData(String key) {
    return Stream.of(EMPTIED, TIDY, ReleasedPrefixes.KEY).anyMatch(key::startsWith);
  }

  /** The next version. A change that contradicts this catalog is thrown. */
  public Catalog apply(Change change) {
    return switch (change) {
      case CommitRecord record -> written(record);
      case Change.RaiseLevel(int least) -> atLevel(least).skippedTo(version + 1, Map.of());
      case LayoutChange step ->
          relaid(version + 1, new LayoutEditor(layout, this::lastCommit).apply(step));
      case Change.Setting(String key, String value) ->
          new Catalog(
              level,
              version + 1,
              layout,
              lastCommits,
              homes,
              summary,
              statistics,
              value.isEmpty() ? settings.minus(key) : settings.plus(key, value),
              history,
              outages);
    };
  }

  /** This version with a later layout of the same cluster. */
  public Catalog relaid(Layout later) {
    return relaid(version, later);
  }

  /** This version with these settings and no others. */
  public Catalog withOnly(List<Change.Setting> others) {
    TreePMap<String, String> only = TreePMap.empty();
    for (Change.Setting setting : others) {
      only = only.plus(setting.key(), setting.value());
    }
    return new Catalog(
        level, version, layout, lastCommits, homes, summary, statistics, only, history, outages);
  }

  /** Skips to a later version, in which the given shards have the given last commits. */
  public Catalog skippedTo(long laterVersion, Map<Integer, Long> lastCommitByShard) {
    long[] newLastCommits = lastCommits.clone();
    lastCommitByShard.forEach((shard, last) -> newLastCommits[shard] = last);
    return new Catalog(
        level,
        laterVersion,
        layout,
        newLastCommits,
        homes,
        summary,
        statistics,
        settings,
        history,
        outages);
  }

  private Catalog written(CommitRecord record) {
    long[] newLastCommits = lastCommits.clone();
    for (int shard : record.shards()) {
      newLastCommits[shard] = version + 1;
    }
    GraphHomes newHomes = homes.after(record, layout);
    TreePMap<String, String> newSettings = settings;
    for (CommitRecord.GraphHome home : record.graphs()) {
      if (home.graph().equals(CommitRecord.GraphHome.EMPTIED)) {
        newSettings = newSettings.plus(EMPTIED + home.store(), Long.toString(version + 1));
      } else if (home.graph().equals(CommitRecord.GraphHome.TIDY)) {
        newSettings = newSettings.plus(TIDY + home.store(), "true");
        newSettings = ReleasedPrefixes.noting(newSettings, homes, newHomes, version + 1);
      }
    }
    Summary newSummary = summary;
    Statistics newStatistics = statistics;
    for (CommitRecord.Effect effect : record.effects()) {
      newSummary =
          newSummary.widened(
              effect.store(), effect.predicate(), effect.subjects(), effect.objects());
      newStatistics = newStatistics.after(effect);
    }
    return new Catalog(
        level,
        version + 1,
        layout,
        newLastCommits,
        newHomes,
        newSummary,
        newStatistics,
        record.carried().length == 0 || settings.containsKey(ORIGIN)
            ? newSettings
            : newSettings.plus(ORIGIN, record.id().toString()),
        history,
        outages);
  }

  private Catalog relaid(long newVersion, Layout next) {
    long[] newLastCommits = Arrays.copyOf(lastCommits, next.shards().size());
    for (int shard = lastCommits.length; shard < newLastCommits.length; shard++) {
      newLastCommits[shard] = next.shard(shard).bornVersion();
    }
    for (Shard shard : layout.shards()) {
      if (!shard.isDropped() && next.shard(shard.id()).isDropped()) {
        newLastCommits[shard.id()] = newVersion;
      }
    }
    return new Catalog(
        level,
        newVersion,
        next,
        newLastCommits,
        homes.in(next),
        summary,
        statistics,
        settings,
        history,
        outages);
  }

  /** Equal catalogs give equal bytes. */
  public void encode(Encoder out) {
    layout.encode(out.number(level).number(version));
    Arrays.stream(lastCommits).forEach(out::number);
    homes.encode(out);
    out.list(
        settings.entrySet(),
        (_, setting) -> out.string(setting.getKey()).string(setting.getValue()));
    summary.encode(out);
    statistics.encode(out);
    history.encode(out).number(outages.waived()).number(outages.fenced());
  }

  public static Catalog decode(Decoder in) {
    int level = in.natural();
    Release.OWN.requireKnownLevel("this node", level);
    return decodeWithoutHistory(in)
        .atLevel(level)
        .with(History.decode(in))
        .with(new Outages(in.number(), in.number()));
  }

  /** As ledger formats up to 6 have it. */
  public static Catalog decodeWithoutHistory(Decoder in) {
    long version = in.number();
    Layout layout = Layout.decode(in);
    long[] lastCommits = new long[layout.shards().size()];
    Arrays.setAll(lastCommits, _ -> in.number());
    GraphHomes homes = GraphHomes.decode(in, layout.stores().size());
    TreePMap<String, String> settings = TreePMap.empty();
    for (int left = in.count(); left > 0; left--) {
      settings = settings.plus(in.string(), in.string());
    }
    return new Catalog(
        Release.FIRST_LEVEL,
        version,
        layout,
        lastCommits,
        homes,
        Summary.decode(in),
        Statistics.decode(in),
        settings,
        History.NONE,
        Outages.NONE);
  }
}
