package dev.hindsight.copy.placement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.query.plan.Outline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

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

  public ShapeDemand of(Shape shape, long stores, Catalog catalog) {
    Key key = new Key(shape.id(), stores);
    Entry entry = entries.getIfPresent(key);
    if (entry == null) {
      Outline outline = Outline.of(shape);
      entry = new Entry(new ShapeDemand(outline, stores, catalog), 4 + outline.items());
      entries.put(key, entry);
    }
    entry.demand.update(catalog);
    return entry.demand;
  }

  /** The queries since it was last called. */
  synchronized NeedCounts drain() {
    NeedCounts traffic = new NeedCounts();
    List<ShapeDemand> oneOffs = new ArrayList<>();
    for (Entry entry : entries.asMap().values()) {
      ShapeDemand demand = entry.demand;
      long total = demand.queries.sum();
      long fresh = total - demand.reported;
      demand.reported = total;
      if (fresh > 0 && total == 1) {
        oneOffs.add(demand);
      } else if (fresh > 0) {
        traffic.add(demand.needs(), (double) fresh, true);
      }
    }
    Collections.shuffle(oneOffs);
    double standsFor = Math.max(1, (double) oneOffs.size() / MOST_ONE_OFFS);
    oneOffs.stream()
        .limit(MOST_ONE_OFFS)
        .forEach(demand -> traffic.add(demand.needs(), standsFor, false));
    return traffic;
  }
}
