package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import java.util.List;
import java.util.function.Supplier;

/** Decides what a gateway's copy holds. It is asked about once a second, while queries come. */
public interface ScopeAssigner {
  /**
   * One gateway's share.
   *
   * @param holders all gateways with this scope, in an order that they agree on
   * @param reason why, for an operator
   */
  record Assignment(CopyScope scope, List<String> holders, String reason) {}

  Assignment assign(Catalog catalog, Sizes sizes);

  /** Everything that may be copied, in every gateway, if that fits. */
  static ScopeAssigner everything(CopySettings settings, Supplier<List<String>> gateways) {
    return (catalog, sizes) -> {
      CopyScope whole = CopyScope.whole(settings.copiedStores(catalog));
      return settings.limitBytes() > 0 && sizes.bytes(catalog, whole) <= settings.limitBytes()
          ? new Assignment(whole, gateways.get(), "everything fits")
          : new Assignment(CopyScope.NOTHING, gateways.get(), "the data does not fit");
    };
  }
}
