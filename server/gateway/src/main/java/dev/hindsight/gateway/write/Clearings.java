package dev.hindsight.gateway.write;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a write clears, as far as that decides whether it is a bulk write. The replicas are
 * asked, since the catalog's counts are estimates. A count that is too low for that is a read like
 * any other: the write commits only if too little has been added since to make up for that.
 *
 * <p>A store of one shard is left out. Its replicas count as they apply the write, so no other
 * write can be in its way.
 */
final class Clearings {
  /** As the stores of a read, it lets deletions pass, which cannot make a count too low. */
  private static final long NO_DELETIONS = 0;

  private final Call call;

  Clearings(Call call) {
    this.call = call;
  }

  /**
   * @param large the mask of the stores in which it is a bulk write whatever it clears
   * @param loaded no fewer than the quads of its load in any other store
   */
  Write counted(Write write, Pending pending, long large, long loaded, long patienceMillis) {
    List<Term> graphs = write.clearedGraphs();
    if (write.stores().bulk() != 0 || (graphs.isEmpty() && write.emptiedStores() == 0)) {
      return write;
    }
    Map<Integer, Dataset> cleared = new HashMap<>();
    Fiber.offload(
            graphs.size(),
            () -> graphs.stream().collect(Collectors.groupingBy(call.catalog()::home)))
        .forEach((store, own) -> cleared.put(store, new Dataset(List.of(), own)));
    cleared.remove(GraphHomes.NONE);
    BitSet emptied = BitSet.valueOf(new long[] {write.emptiedStores()});
    emptied.stream().forEach(store -> cleared.put(store, Dataset.EVERYTHING));
    cleared.keySet().removeIf(this::countsForItself);
    Map<Integer, Long> quads = new HashMap<>();
    cleared.forEach(
        (store, dataset) ->
            quads.put(
                store,
                (large >>> store & 1) != 0
                    ? Write.LEAST_BULK_QUADS
                    : count(store, dataset, patienceMillis)));
    long own = loaded + write.inserts().size() + write.deletes().size();
    emptied.stream().forEach(store -> watch(pending, null, store, quads, own));
    for (Term graph : graphs) {
      int home = call.catalog().home(graph);
      String given = home == GraphHomes.NONE ? write.homes().get(graph) : null;
      Store newHome = given == null ? null : call.catalog().layout().store(given);
      if (newHome != null && !countsForItself(newHome.id())) {
        quads.putIfAbsent(newHome.id(), 0L);
      }
      watch(pending, graph, home, quads, own);
      Fiber.maybeYield();
    }
    return write.clearing(quads);
  }

  private boolean countsForItself(int store) {
    return store != GraphHomes.NONE && call.catalog().layout().shardsOf(store).size() == 1;
  }

  /** Notes a read of a graph, or of all for null, unless the count is high enough already. */
  private void watch(
      Pending pending, @Nullable Term graph, int store, Map<Integer, Long> quads, long own) {
    long missing = Write.LEAST_BULK_QUADS - quads.getOrDefault(store, 0L);
    if (!countsForItself(store) && missing > 0) {
      pending.read(
          ReadSet.ofGrowthUnder(store == GraphHomes.NONE ? 1 : Math.max(1, missing - own)),
          graph,
          call.catalog(),
          NO_DELETIONS);
    }
  }

  /**
   * It waits for the store as the commit would. A guess would either lose this write's state for a
   * rollback, or push out that of another.
   */
  private long count(int store, Dataset dataset, long patienceMillis) {
    return StoreRetry.insist(
        call,
        patienceMillis,
        () -> new Lookups(call, null).countQuads(store, dataset, Write.LEAST_BULK_QUADS));
  }
}
