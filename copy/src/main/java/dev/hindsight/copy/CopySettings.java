package dev.hindsight.copy;

import java.util.Set;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
/**
 * What an operator decides about serving copies. 
 *
 * @param limitBytes the most that a gateway's copy takes; 0 for no copies
 * @param uncopied the names of stores whose data is never copied out of them
 */
public record CopySettings(long limitBytes, Set<String> uncopied) {
  public static final CopySettings NONE = new CopySettings(0, Set.of());

  public boolean mayCopy(Store store) {
    return limitBytes > 0 && !uncopied.contains(store.name());
  }

  /** The mask of the stores that may be copied, and of those that do not exist yet. */
  public long copiedStores(Layout layout) {
    return ~layout.stores().stream().filter(store -> !mayCopy(store)).mapToLong(Store::mask).sum();
  }
}
