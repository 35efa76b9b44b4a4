package dev.hindsight.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.query.HotReads;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The shapes that a gateway remembers. Any thread may ask.
 *
 * <p>All that outlives a query must be copied by the collector, which stops the gateway meanwhile.
 * So while new shapes come thick and fast, one is remembered only when it comes again. Until then
 * it is <i>passing</i>: it is planned and run like any other, and leaves nothing but a count.
 */
final class KnownShapes {
  /** So many new shapes are remembered at once, and from then on one at this interval. */
  static final int BURST = 256;

  static final long NANOS_PER_NEW_SHAPE = 2_000_000_000L;

  /** Room for about 5,000 classes of ordinary shapes. The least used shapes go first. */
  private static final long MAX_WEIGHT = 60_000;

  private static final int PASSING_SLOTS = 64;

  /** A query that is refused leaves its shape in its slot. */
  private static final int MAX_PASSING_BYTES = 64 << 10;

  private final Cache<String, KnownShape> kept =
      Caffeine.newBuilder()
          .maximumWeight(MAX_WEIGHT)
          .<String, KnownShape>weigher((_, shape) -> shape.weigh())
          .executor(Runnable::run)
          .build();

  /** From a query's admission to its start, so that it is planned once. */
  private final AtomicReferenceArray<@Nullable KnownShape> passing =
      new AtomicReferenceArray<>(PASSING_SLOTS);

  private final Doorkeeper doorkeeper = new Doorkeeper();
  private final Decisions decisions;
  private final LongSupplier nanoTime;

  /** Until when the new shapes so far have used up their ration. */
  private final AtomicLong spentUntilNanos;

  KnownShapes(Decisions decisions, LongSupplier nanoTime) {
    this.decisions = decisions;
    this.nanoTime = nanoTime;
    spentUntilNanos = new AtomicLong(nanoTime.getAsLong() - BURST * NANOS_PER_NEW_SHAPE);
  }

  /** The state of a query's shape. Call {@link #done} when the query starts. */
  KnownShape of(Shape shape) {
    String id = shape.id();
    KnownShape known = HotReads.get(kept, id);
    if (known != null) {
      if (known.hasGrown()) {
        kept.asMap().replace(id, known, known);
      }
      return known;
    }
    known = passing.get(slot(id));
    if (known != null && known.id.equals(id)) {
      return known;
    }
    if (doorkeeper.again(id.hashCode()) || decisions.concern(id)) {
      return keep(shape, KnownShape.Arrival.RETURNING);
    }
    if (takeRation()) {
      return remember(shape);
    }
    known = new KnownShape(shape, KnownShape.Arrival.PASSING);
    if (shape.bytes() <= MAX_PASSING_BYTES) {
      passing.set(slot(id), known);
    }
    return known;
  }

  KnownShape remember(Shape shape) {
    return keep(shape, KnownShape.Arrival.NEW);
  }

  /** Its outline is made outside the cache's lock. */
  private KnownShape keep(Shape shape, KnownShape.Arrival arrival) {
    KnownShape fresh = new KnownShape(shape, arrival);
    return kept.get(shape.id(), _ -> fresh);
  }

  void done(KnownShape shape) {
    if (shape.isPassing()) {
      passing.compareAndSet(slot(shape.id), shape, null);
    }
  }

  /** A remembered shape. Asking does not count as a use. */
  @Nullable KnownShape find(String id) {
    return kept.policy().getIfPresentQuietly(id);
  }

  Collection<KnownShape> all() {
    return kept.asMap().values();
  }

  void clear() {
    kept.invalidateAll();
  }

  long size() {
    return kept.estimatedSize();
  }

  private boolean takeRation() {
    long now = nanoTime.getAsLong();
    long spent = spentUntilNanos.get();
    long next = now + Math.max(spent - now, -BURST * NANOS_PER_NEW_SHAPE) + NANOS_PER_NEW_SHAPE;
    return next - now <= 0 && spentUntilNanos.compareAndSet(spent, next);
  }

  private static int slot(String id) {
    return Math.floorMod(id.hashCode(), PASSING_SLOTS);
  }
}
