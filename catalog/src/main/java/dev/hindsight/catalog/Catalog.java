package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/** The cluster as of one version. Immutable; successive versions share nearly everything. */
public final class Catalog {
  private final long version;
  private final Layout layout;
  private final long[] lastCommits;
  private final PMap<Term, Integer> homes;
  private final Summary summary;
  private final Statistics statistics;
  private final PMap<String, String> settings;

  private Catalog(
      long version,
      Layout layout,
      long[] lastCommits,
      PMap<Term, Integer> homes,
      Summary summary,
      Statistics statistics,
      PMap<String, String> settings) {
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
            0,
            Layout.EMPTY,
            new long[0],
            HashTreePMap.empty(),
            Summary.EMPTY,
            Statistics.EMPTY,
            TreePMap.empty())
        .relaid(0, layout);
  }

  public long version() {
    return version;
  }

  public Layout layout() {
    return layout;
  }

  /** The last version at or below this one that touched the shard, or 0. */
  public long lastCommit(int shard) {
    return lastCommits[shard];
  }

  /** Whether no write has ever reached a shard, as far as the ledger knows. */
  public boolean isBlank() {
    for (int shard = 0; shard < lastCommits.length; shard++) {
      if (lastCommits[shard] > layout().shard(shard).bornVersion()) {
        return false;
      }
    }
    return true;
  }

  /** The id of the graph's home store, or -1 if it was never written or assigned. */
  public int home(Term graph) {
    Integer store = homes.get(graph);
    return store == null ? -1 : store;
  }

  /** Every graph that has a home, empty or not. The same object until a graph is added. */
  public Map<Term, Integer> graphs() {
    return homes;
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

  /** The same object until a setting changes. */
  public Map<String, String> settings() {
    return settings;
  }

  /** The next version. A change that contradicts this catalog is thrown. */
  public Catalog apply(Change change) {
    return switch (change) {
      case CommitRecord record -> written(record);
      case LayoutChange step ->
          relaid(version + 1, new LayoutEditor(layout, this::lastCommit).apply(step));
      case Change.Setting(String key, String value) ->
          new Catalog(
              version + 1,
              layout,
              lastCommits,
              homes,
              summary,
              statistics,
              value.isEmpty() ? settings.minus(key) : settings.plus(key, value));
    };
  }

  /** This version with a later layout of the same cluster, whose changes have been lost. */
  public Catalog relaid(Layout later) {
    return relaid(version, later);
  }

  /** Skips to a later version, in which the given shards have the given last commits. */
  public Catalog skippedTo(long laterVersion, Map<Integer, Long> lastCommitByShard) {
    long[] newLastCommits = lastCommits.clone();
    lastCommitByShard.forEach((shard, last) -> newLastCommits[shard] = last);
    return new Catalog(laterVersion, layout, newLastCommits, homes, summary, statistics, settings);
  }

  private Catalog written(CommitRecord record) {
    long[] newLastCommits = lastCommits.clone();
    for (int shard : record.shards()) {
      newLastCommits[shard] = version + 1;
    }
    PMap<Term, Integer> newHomes = homes;
    for (CommitRecord.GraphHome home : record.graphs()) {
      newHomes = assigned(newHomes, home.graph(), layout.store(home.store()), layout);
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
        version + 1, layout, newLastCommits, newHomes, newSummary, newStatistics, settings);
  }

  private Catalog relaid(long newVersion, Layout next) {
    long[] newLastCommits = Arrays.copyOf(lastCommits, next.shards().size());
    for (int shard = lastCommits.length; shard < newLastCommits.length; shard++) {
      newLastCommits[shard] = next.shard(shard).bornVersion();
    }
    PMap<Term, Integer> newHomes = homes;
    for (Store store : next.stores()) {
      newHomes = assigned(newHomes, store.graph(), store, next);
    }
    return new Catalog(newVersion, next, newLastCommits, newHomes, summary, statistics, settings);
  }

  private static PMap<Term, Integer> assigned(
      PMap<Term, Integer> homes, Term graph, Store store, Layout layout) {
    Integer home = homes.get(graph);
    if (home == null) {
      return homes.plus(graph, store.id());
    }
    if (home != store.id()) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "graph "
              + graph
              + " lives in store "
              + layout.store(home).name()
              + ", not in "
              + store.name());
    }
    return homes;
  }

  /** Equal catalogs give equal bytes. */
  public void encode(Encoder out) {
    layout.encode(out.number(version));
    Arrays.stream(lastCommits).forEach(out::number);
    out.list(
        new TreeMap<>(homes).entrySet(),
        (_, home) -> out.term(home.getKey()).number(home.getValue()));
    out.list(
        settings.entrySet(),
        (_, setting) -> out.string(setting.getKey()).string(setting.getValue()));
    summary.encode(out);
    statistics.encode(out);
  }

  public static Catalog decode(Decoder in) {
    long version = in.number();
    Layout layout = Layout.decode(in);
    long[] lastCommits = new long[layout.shards().size()];
    Arrays.setAll(lastCommits, _ -> in.number());
    PMap<Term, Integer> homes = HashTreePMap.empty();
    for (int left = in.count(); left > 0; left--) {
      homes = homes.plus(in.term(), in.below(layout.stores().size()));
    }
    PMap<String, String> settings = TreePMap.empty();
    for (int left = in.count(); left > 0; left--) {
      settings = settings.plus(in.string(), in.string());
    }
    return new Catalog(
        version, layout, lastCommits, homes, Summary.decode(in), Statistics.decode(in), settings);
  }
}
