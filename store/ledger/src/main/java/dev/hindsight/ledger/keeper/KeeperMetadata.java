package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a keeper remembers beside its log.
 *
 * @param promise it refuses every lower era
 * @param ancestry the history that the node's replicas may serve
 * @param keeps the stores for which it keeps the log, with the ids that they have in that log
 */
public record KeeperMetadata(
    long promise, LogState logState, Ancestry ancestry, List<Store> keeps, List<Fence> fences) {
  public static final KeeperMetadata NONE =
      new KeeperMetadata(0, LogState.EMPTY, Ancestry.FIRST, List.of(), List.of());

  public boolean isFenced(String store) {
    return !fences.isEmpty() && fences.stream().anyMatch(fence -> fence.store().equals(store));
  }

  public KeeperMetadata promising(long era) {
    return era <= promise ? this : new KeeperMetadata(era, logState, ancestry, keeps, fences);
  }

  KeeperMetadata with(LogState other) {
    return other == logState ? this : new KeeperMetadata(promise, other, ancestry, keeps, fences);
  }

  public KeeperMetadata with(Ancestry other) {
    return new KeeperMetadata(promise, logState, other, keeps, fences);
  }

  /**
   * Asked for every entry, where the generated comparison of records would be a dozen cold calls.
   */
  public boolean keepsJust(List<Store> stores) {
    boolean same = keeps.size() == stores.size();
    for (int i = 0; same && i < keeps.size(); i++) {
      same =
          keeps.get(i).id() == stores.get(i).id()
              && keeps.get(i).name().equals(stores.get(i).name());
    }
    return same;
  }

  KeeperMetadata keeping(List<Store> stores) {
    return keepsJust(stores)
        ? this
        : new KeeperMetadata(promise, logState, ancestry, stores, fences);
  }

  /** With the stores that it keeps in another log too. It may have handed them over in its own. */
  KeeperMetadata alsoKeeping(List<Store> stores) {
    return keeping(
        Stream.concat(
                keeps.stream(),
                stores.stream()
                    .filter(
                        store ->
                            keeps.stream().noneMatch(kept -> kept.name().equals(store.name()))))
            .toList());
  }

  KeeperMetadata fencing(Stream<Fence> others) {
    return new KeeperMetadata(promise, logState, ancestry, keeps, others.distinct().toList());
  }

  public Encoder encode(Encoder out) {
    return Fence.encodeAll(
        stores(ancestry.encode(out.number(promise).number(logState.ordinal())), keeps), fences);
  }

  public static KeeperMetadata decode(Decoder in) {
    return new KeeperMetadata(
        in.number(),
        in.oneOf(LogState.values()),
        Ancestry.decode(in),
        stores(in),
        Fence.decodeAll(in));
  }

  static Encoder stores(Encoder out, List<Store> stores) {
    return out.list(stores, (_, store) -> out.number(store.id()).string(store.name()));
  }

  static List<Store> stores(Decoder in) {
    return in.list(_ -> new Store(in.below(Store.MAX_STORES), in.string()));
  }
}
