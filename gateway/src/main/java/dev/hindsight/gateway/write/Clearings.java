package dev.hindsight.gateway.write;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Counts what a write clears, as far as that decides whether it is a bulk write. The replicas are
 * asked, since the catalog's counts are estimates.
 */
final class Clearings {
  private Clearings() {}

  static Write counted(Call call, Write write, long patienceMillis) {
    List<Term> graphs = write.clearedGraphs();
    if (write.stores().bulk() != 0 || (graphs.isEmpty() && write.emptiedStores() == 0)) {
      return write;
    }
    Map<Integer, Dataset> cleared = new HashMap<>();
    Fiber.inOneGo(
            graphs.size(),
            () -> graphs.stream().collect(Collectors.groupingBy(call.catalog()::home)))
        .forEach((store, own) -> cleared.put(store, new Dataset(List.of(), own)));
    cleared.remove(GraphHomes.NONE);
    BitSet.valueOf(new long[] {write.emptiedStores()}).stream()
        .forEach(store -> cleared.put(store, Dataset.EVERYTHING));
    Map<Integer, Long> quads = new HashMap<>();
    cleared.forEach(
        (store, dataset) -> quads.put(store, count(call, store, dataset, patienceMillis)));
    return write.clearing(quads);
  }

  /**
   * It waits for the store as the commit would. A guess would either lose this write's state for a
   * rollback, or push out that of another.
   */
  private static long count(Call call, int store, Dataset dataset, long patienceMillis) {
    return StorePatience.insist(
        call,
        patienceMillis,
        () -> new Lookups(call, null).countQuads(store, dataset, Write.LEAST_BULK_QUADS));
  }
}
