package dev.hindsight.query;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.KeyRange;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stands in for the holders of parts: it makes compact tables of shards as they are asked for. */
final class TestTables implements ShardViews, AutoCloseable {
  private record Key(int number, long version) {}

  private final ShardViews shards;
  private final Supplier<Layout> layout;
  private final Map<Key, CompactStore> built = new ConcurrentHashMap<>();
  private final AtomicLong served = new AtomicLong();
  private final AtomicLong asked = new AtomicLong();

  /** Gives the failure of each request for a part, by their count so far, or null to serve it. */
  volatile LongFunction<@Nullable ErrorCode> refusals = _ -> null;

  TestTables(ShardViews shards, Supplier<Layout> layout) {
    this.shards = shards;
    this.layout = layout;
  }

  /**
   * A catalog's version with tables on the nodes "s0-t1", "s0-t2" and so on. Of a store with over
   * two shards, the last is a part of its own.
   */
  static Catalog placedIn(Catalog catalog) {
    List<Change.Setting> settings = new ArrayList<>();
    catalog.settings().forEach((key, value) -> settings.add(new Change.Setting(key, value)));
    for (Store store : catalog.layout().liveStores()) {
      List<Shard> all = catalog.layout().shardsOf(store.id());
      int cut = all.size() > 2 ? all.size() - 1 : all.size();
      List<String> holders = List.of(store.name() + "-t1", store.name() + "-t2");
      settings.add(
          PartPlacement.setting(
              store.id(),
              Stream.of(all.subList(0, cut), all.subList(cut, all.size()))
                  .filter(run -> !run.isEmpty())
                  .map(
                      run ->
                          new StorePart(
                              store.id(), KeyRange.spanning(run.getFirst(), run.getLast())))
                  .map(part -> new PartPlacement(part, holders, List.of()))
                  .toList()));
    }
    return catalog.withOnly(settings);
  }

  long served() {
    return served.get();
  }

  @Override
  public CompletableFuture<? extends ShardView> open(
      int number, long history, long version, long lastCommit) {
    if (!StorePart.isNumber(number)) {
      return shards.open(number, history, version, lastCommit);
    }
    ErrorCode refusal = refusals.apply(asked.incrementAndGet());
    if (refusal != null) {
      return CompletableFuture.failedFuture(new HindsightException(refusal, "the test says so"));
    }
    served.incrementAndGet();
    CompactStore tables =
        built.computeIfAbsent(new Key(number, version), key -> build(key, history));
    return CompletableFuture.completedFuture(
        requireNonNull(tables.view(tables.appliedVersion(), -1L)));
  }

  private CompactStore build(Key key, long history) {
    StorePart part = requireNonNull(StorePart.of(key.number, layout.get()));
    List<Quad> quads = new ArrayList<>();
    for (Shard shard : part.shards(layout.get())) {
      try (ShardView view = shards.open(shard.id(), history, key.version, 0).join()) {
        ShardView.Cursor cursor = view.cursor();
        cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
        for (int[][] row = new int[4][1];
            cursor.next(row[0], row[1], row[2], row[3], 0, 1) == 1; ) {
          quads.add(
              new Quad(
                  term(view, row[0]), term(view, row[1]), term(view, row[2]), term(view, row[3])));
        }
      }
    }
    CompactStore tables = CompactStore.build(List.of(), Workers.CALLER);
    tables.apply(part.store(), ShardChange.of(List.of(), List.of(), quads), null);
    if (quads.size() % 3 > 0) {
      tables.settle();
    }
    return tables;
  }

  private static Term term(ShardView view, int[] id) {
    Slice slice = new Slice();
    view.read(id[0], slice);
    return slice.toTerm();
  }

  @Override
  public void close() {
    built.values().forEach(CompactStore::close);
  }
}
