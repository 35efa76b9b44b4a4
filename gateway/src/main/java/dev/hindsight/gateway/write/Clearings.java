package dev.hindsight.gateway.write;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Counts what a write clears, as far as that decides whether it is a bulk write. The replicas are
 * asked, since the catalog's counts are estimates. A count that is too low for that is a read like
 * any other, so the write runs again if more is added before its commit.
 */
final class Clearings {
  private static final ReadSet.Entry ANY_QUAD = ReadSet.Entry.of(null, null, null);

  /** As the stores of a read, it lets deletions pass, which cannot make a count too low. */
  private static final long NO_DELETIONS = 0;

  private Clearings() {}

  /**
   * @param large the mask of the stores in which it is a bulk write whatever it clears
   */
  static Write counted(Call call, Write write, Pending pending, long large, long patienceMillis) {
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
    BitSet emptied = BitSet.valueOf(new long[] {write.emptiedStores()});
    emptied.stream().forEach(store -> cleared.put(store, Dataset.EVERYTHING));
    Map<Integer, Long> quads = new HashMap<>();
    cleared.forEach(
        (store, dataset) -> 
            quads.put(
                store,
                (large >>> store & 1) != 0
                    ? Write.LEAST_BULK_QUADS
                    : count(call, store, dataset, patienceMillis)));
    IntPredicate mayBecomeBulk = store -> quads.getOrDefault(store, 0L) < Write.LEAST_BULK_QUADS;
    if (emptied.stream().anyMatch(mayBecomeBulk)) {
      pending.read(ANY_QUAD, NO_DELETIONS);
    }
    for (Term graph : graphs) {
      if (mayBecomeBulk.test(call.catalog().home(graph))) {
        pending.read(ANY_QUAD, graph, call.catalog(), NO_DELETIONS);
      }
      Fiber.breathe();
    }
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
