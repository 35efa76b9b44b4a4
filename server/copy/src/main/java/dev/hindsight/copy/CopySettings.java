package dev.hindsight.copy;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import java.util.List;
import java.util.Set;

/**
 * What an operator decides about serving copies.
 *
 * @param limitBytes the most that a gateway's copy takes; 0 for no copies
 * @param uncopied the names of stores whose data is never copied out of them
 */
public record CopySettings(long limitBytes, Set<String> uncopied) {
  /** While it takes in a load, a copy may pass its limit by one such part. */
  public static final int LIMIT_PER_SLACK = 10;

  public static final CopySettings NONE = new CopySettings(0, Set.of());

  public boolean mayCopy(Store store) {
    return limitBytes > 0 && !uncopied.contains(store.name());
  }

  /** The mask of the stores whose data no gateway may keep. */
  public long uncopiedStores(Layout layout) {
    return layout.stores().stream()
        .filter(store -> uncopied.contains(store.name()))
        .mapToLong(Store::mask)
        .sum();
  }

  /** The mask of the stores that may be copied. It has later ones too, if none can be excepted. */
  public long copiedStores(Layout layout) {
    List<Store> excepted = layout.stores().stream().filter(store -> !mayCopy(store)).toList();
    return (excepted.size() >= uncopied.size() ? -1L : layout.allStores())
        & ~excepted.stream().mapToLong(Store::mask).sum();
  }
}
