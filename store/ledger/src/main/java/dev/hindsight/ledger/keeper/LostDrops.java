package dev.hindsight.ledger.keeper;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.log.Outline;
import dev.hindsight.ledger.state.KeptLog;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the stores that a keeper's log has dropped, and that its next log still serves. A drop is
 * the one change that is acknowledged without its store's own keepers, so others must speak for it.
 */
final class LostDrops {
  private LostDrops() {}

  /**
   * It leaves out a store that the next log has changed since they parted. It blocks.
   *
   * @param serving see {@link Keep.Refill}
   */
  static List<Store> in(LogFolder old, Outline next, List<String> serving) throws IOException {
    Outline own = requireNonNull(old.outline());
    List<Integer> suspects =
        IntStream.range(0, Store.MAX_STORES)
            .filter(id -> !hasLastNaming(next, own, id) && hasLastNaming(own, next, id))
            .filter(id -> own.lostIn(next, id, false).isPresent())
            .boxed()
            .toList();
    if (serving.isEmpty() || suspects.isEmpty()) {
      return List.of();
    }
    KeptLog.Reader reader = new KeptLog.Reader(KeptLog.Observer.NONE);
    old.readAll(reader::add);
    reader.log().playOut(KeptLog.Observer.NONE);
    Layout layout = reader.log().state().catalog().layout();
    return layout.stores().stream()
        .filter(store -> suspects.contains(store.id()) && serving.contains(store.name()))
        .filter(store -> layout.shardsOf(store.id()).isEmpty())
        .toList();
  }

  /** Whether a log has the last entry of another that names a store. */
  private static boolean hasLastNaming(Outline log, Outline other, int store) {
    long index = other.namings().get(store);
    return index == 0 || log.lineage().contains(other.lineage().at(index));
  }
}
