package dev.hindsight.gateway.admission;

import dev.hindsight.gateway.admission.Permits.Permit;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One query's permits to ask stores. Each comes back with that store's replies, whatever else the
 * query waits for, so a stalled store ties up no other's. For the query's event loop.
 */
final class StorePermits {
  private static final class Use {
    @Nullable Permit permit;
    int unanswered;
  }

  private final Map<String, Use> byStore = new HashMap<>(4);

  boolean hasAsked(String store) {
    return byStore.containsKey(store);
  }

  /** Counts another request under the permit that it holds, if it holds one. */
  boolean shares(String store) {
    Use use = byStore.get(store);
    if (use == null || use.unanswered == 0) {
      return false;
    }
    use.unanswered++;
    return true;
  }

  void keep(String store, Permit permit) {
    Use use = byStore.computeIfAbsent(store, _ -> new Use());
    use.permit = permit;
    use.unanswered = 1;
  }

  void giveBack(String store) {
    Use use = byStore.get(store);
    if (use != null && use.permit != null && --use.unanswered == 0) {
      use.permit.release();
    }
  }

  void close() {
    for (Use use : byStore.values()) {
      if (use.permit != null) {
        use.permit.abandon();
      }
    }
  }
}
