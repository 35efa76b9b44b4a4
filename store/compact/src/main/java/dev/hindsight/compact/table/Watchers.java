package dev.hindsight.compact.table;

import dev.hindsight.text.index.ObjectWatcher;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Those who hear of a table's new keys in some stores, before a reader can see them. */
public final class Watchers {
  private final Sources sources;

  /** By the number of a table, each watcher's mask of stores. */
  private final Map<Integer, Map<ObjectWatcher, Long>> byTable = new ConcurrentHashMap<>();

  Watchers(Sources sources) {
    this.sources = sources;
  }

  public void add(int table, ObjectWatcher watcher, long stores) {
    byTable.computeIfAbsent(table, _ -> new ConcurrentHashMap<>()).put(watcher, stores);
  }

  public void remove(ObjectWatcher watcher) {
    byTable.values().forEach(watchers -> watchers.remove(watcher));
  }

  private Map<ObjectWatcher, Long> of(int table) {
    return byTable.isEmpty() ? Map.of() : byTable.getOrDefault(table, Map.of());
  }

  void written(int table, long pair, int source) {
    of(table)
        .forEach(
            (watcher, stores) -> {
              if (sources.isIn(source, stores)) {
                watcher.written(Pairs.key(pair));
              }
            });
  }

  void staged(int table, Rows rows) {
    of(table)
        .forEach(
            (watcher, stores) ->
                watcher.staged(
                    IntStream.range(0, rows.size)
                        .filter(row -> sources.isIn(rows.tags[row], stores))
                        .map(row -> Pairs.key(rows.pairs[row]))
                        .toArray()));
  }
}
