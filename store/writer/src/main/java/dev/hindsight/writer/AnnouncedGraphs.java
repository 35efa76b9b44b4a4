package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The new graphs that do not fit in a load's own record. The ledger is told of them beforehand, and
 * that record adopts them. So a load that fails, or whose gateway dies, gives no graph a home.
 */
final class AnnouncedGraphs {
  private final long load;
  private final Map<Integer, Set<Term>> byStore = new TreeMap<>();

  AnnouncedGraphs(long load) {
    this.load = load;
  }

  /** The records that announce all those of one store. */
  List<Consumer<CommitRecordBuilder>> announce(int store, List<Term> graphs) {
    byStore.put(store, new HashSet<>(graphs));
    return NameBatches.of(graphs, graph -> graph, LoadContents.LISTED_BYTES).stream()
        .<Consumer<CommitRecordBuilder>>map(some -> record -> record.announce(store, load, some))
        .toList();
  }

  boolean isEmpty() {
    return byStore.isEmpty();
  }

  boolean has(int store, Term graph) {
    return byStore.getOrDefault(store, Set.of()).contains(graph);
  }

  void adopt(Catalog catalog, CommitRecordBuilder record) {
    byStore.forEach(
        (store, graphs) -> {
          var adopt = new StoreOperation.Adopt(store, load, graphs.size());
          if (!catalog.allows(adopt)) {
            throw new HindsightException(
                ErrorCode.CONFLICT,
                "other writes have taken the room for the names of the load's graphs; load again");
          }
          record.adopt(adopt);
        });
  }

  void withdraw(CommitRecordBuilder record) {
    byStore.keySet().forEach(store -> record.adopt(new StoreOperation.Adopt(store, load, 0)));
  }
}
