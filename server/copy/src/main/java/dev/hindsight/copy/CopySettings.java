package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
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

  /** As this gateway was configured. The ledger may list more stores. */
  public Confinement confinement() {
    return new Confinement(List.copyOf(uncopied));
  }

  /** The mask of the stores whose data no gateway may keep. */
  public long uncopiedStores(Catalog catalog) {
    return confinement().asOf(catalog).mask(catalog.layout());
  }

  /** The mask of the stores that may be copied. It has later ones too, if none can be excepted. */
  public long copiedStores(Catalog catalog) {
    Layout layout = catalog.layout();
    Confinement confined = confinement().asOf(catalog);
    long excepted = limitBytes > 0 ? confined.mask(layout) : layout.allStores();
    return (Long.bitCount(excepted) >= confined.stores().size() ? -1L : layout.allStores())
        & ~excepted;
  }
}
