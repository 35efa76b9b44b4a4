package dev.hindsight.copy.placement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.Time;
import dev.hindsight.query.HotReads;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** The shapes that a gateway has been asked, and what they need. For any thread. */
public final class Demands {
  /** In items of outlines: about 4,000 ordinary shapes. */
  private static final int MAX_WEIGHT = 40_000;

  /** Shapes that came only once are reported as a sample of this size. */
  private static final int MOST_ONE_OFFS = 48;

  private record Key(String shape, long stores) {}

  private record Entry(ShapeDemand demand, int weight) {}

  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .maximumWeight(MAX_WEIGHT)
          .<Key, Entry>weigher((_, entry) -> entry.weight)
          .executor(Runnable::run)
          .build();

  private final Doorkeeper doorkeeper = new Doorkeeper();
  private final List<CopyScope> oneOffs = new ArrayList<>();
  private long oneOffCount;
  private volatile boolean nearlyFull;
  private volatile long drainedNanos;

  public Demands() {
    this(Time.nanos());
  }

  /** As if a planner had last asked at that time. */
  Demands(long drainedNanos) {
    this.drainedNanos = drainedNanos;
  }

  /** It is kept only from a shape's second sighting, so that most of what is made dies young. */
  public ShapeDemand of(Shape shape, long stores, Catalog catalog) {
    Key key = new Key(shape.id(), stores);
    Entry entry = HotReads.get(entries, key);
    if (entry != null) {
      entry.demand.update(catalog);
      return entry.demand;
    }
    QueryBlocks blocks = QueryBlocks.of(shape);
    boolean recurs = doorkeeper.again(key.hashCode());
    ShapeDemand demand = new ShapeDemand(blocks, stores, catalog, recurs);
    if (recurs) {
      entries.put(key, new Entry(demand, 4 + blocks.items()));
    }
    return demand;
  }

  public void dropShapes() {
    entries.invalidateAll();
  }

  /** Whether queries are counted although the copy holds everything, since it soon may not. */
  public boolean isNearlyFull() {
    return nearlyFull;
  }

  void nearlyFull(boolean nearly) {
    nearlyFull = nearly;
  }

  /** Counts one query. */
  public void count(ShapeDemand demand) {
    if (demand.recurs) {
      demand.queries.increment();
    } else {
      sample(demand.needs());
    }
  }

  private void sample(CopyScope needs) {
    synchronized (oneOffs) {
      long place = ThreadLocalRandom.current().nextLong(++oneOffCount);
      if (oneOffs.size() < MOST_ONE_OFFS) {
        oneOffs.add(needs);
      } else if (place < MOST_ONE_OFFS) {
        oneOffs.set((int) place, needs);
      }
    }
  }

  /** For how long no planner has asked for the traffic. */
  long nanosUndrained() {
    return Time.nanos() - drainedNanos;
  }

  /** What the shapes with the most queries need, the busiest first. */
  List<CopyScope> busiest(int most) {
    return entries.asMap().values().stream()
        .map(entry -> Map.entry(entry.demand.queries.sum(), entry.demand.needs()))
        .sorted(Map.Entry.<Long, CopyScope>comparingByKey().reversed())
        .limit(most)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** The queries since it was last called. */
  synchronized NeedCounts drain() {
    drainedNanos = Time.nanos();
    NeedCounts traffic = new NeedCounts();
    for (Entry entry : entries.asMap().values()) {
      ShapeDemand demand = entry.demand;
      long total = demand.queries.sum();
      if (total > demand.reported) {
        traffic.add(demand.needs(), (double) (total - demand.reported), true);
      }
      demand.reported = total;
    }
    synchronized (oneOffs) {
      oneOffs.forEach(needs -> traffic.add(needs, (double) oneOffCount / oneOffs.size(), false));
      oneOffs.clear();
      oneOffCount = 0;
    }
    return traffic;
  }
}
