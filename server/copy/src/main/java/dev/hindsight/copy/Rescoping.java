package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.wire.Fiber;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Moves a copy in service to another scope, by adding and dropping tables. Where both scopes fit,
 * it has the new one before it gives up the old.
 */
final class Rescoping {
  private final Copy copy;
  private final CopyMemoryPool pool;

  Rescoping(Copy copy, CopyMemoryPool pool) {
    this.copy = copy;
    this.pool = pool;
  }

  /**
   * Whether that beats a successor. Dropped tables leave their terms behind, for which there must
   * be room. And each holder reads what it adds from the replicas, while only one builds a
   * successor, so a larger group does it only if it keeps most of what it has.
   */
  boolean isWorthIt(ScopeAssigner.Assignment share, Catalog catalog) {
    CopyScope target = share.scope();
    long kept = pool.sizes().bytes(catalog, copy.scope().common(target));
    long added = Math.max(0, pool.sizes().bytes(catalog, target) - kept);
    long dropped =
        requireNonNull(copy.tables()).bytesByPredicate().entrySet().stream()
            .filter(each -> target.stores(each.getKey()) == 0)
            .mapToLong(Map.Entry::getValue)
            .sum();
    return copy.bytes() - dropped + added <= pool.limitBytes()
        && (share.holders().size() <= 2 || added <= kept);
  }

  /** Takes the next step, if the copy is ready for it. It blocks. */
  void advance(CopyScope target, Catalog catalog) {
    CopyScope both = copy.scope().union(target);
    if (copy.scope().contains(target)) {
      if (!copy.isWidening()) {
        change(target);
      }
    } else if (target.contains(copy.scope())
        || copy.bytes()
                + pool.sizes().bytes(catalog, both)
                - pool.sizes().bytes(catalog, copy.scope())
            <= pool.limitBytes()) {
      change(both);
    } else {
      change(copy.scope().common(target));
    }
  }

  private void change(CopyScope next) {
    copy.files.outdate(
        () -> {
          CopyScope former = copy.scope();
          OptionalLong version = copy.rescope(next);
          if (version.isPresent() && !next.contains(former)) {
            Fiber.sleepNanos(Copy.HANDOVER_NANOS);
            requireNonNull(copy.tables())
                .drop(
                    it -> former.stores(it) & ~next.stores(it),
                    version.getAsLong(),
                    this::awaitRoom);
          }
        });
  }

  /**
   * Rows that a drop left behind would come back with a wider scope. So it waits for readers for as
   * long as they take.
   */
  private void awaitRoom() {
    while (!new RewriteThrottle(requireNonNull(copy.tables()), pool).awaitRoom()) {
      copy.checkOpen();
      Fiber.sleepNanos(Copy.HANDOVER_NANOS);
    }
  }
}
