package dev.hindsight.learning;

import dev.hindsight.algebra.Shape;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Family;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A shape that this gateway has seen, with the classes of its constants. */
final class KnownShape {
  /** How it came to be known. */
  enum Arrival {
    /** It is remembered at first sight. */
    NEW,
    /** It was seen before, and forgotten. That may go on, so that no trial ever falls due. */
    RETURNING,
    /** It is forgotten with its query. */
    PASSING
  }

  private static final int MAX_FINE_CLASSES = 64;
  private static final int LATEST_BITS = 3;

  /** Past that many, further classes go by their first two constants alone. */
  private static final long COARSE_KEY = 0x7F | ShapeClass.ON_COPY << 1;

  final String id;
  final QueryBlocks outline;

  /** Trials never send another endpoint a query that no user asked for. */
  final boolean isReplayable;

  final Arrival arrival;

  final Map<Long, KnownClass> knownClasses = new ConcurrentHashMap<>();

  /** Owned by the learning thread. */
  final ShapeTraffic traffic = new ShapeTraffic();

  /** Searches in a row that found nothing for a heavy class. Owned by the learning thread. */
  int heavyMisses;

  final RestartCredit restarts = new RestartCredit();

  /** Its queries that the result cache answered. They are no part of its traffic. */
  final LongAdder cached = new LongAdder();

  /**
   * Some of the classes, four reads of memory nearer. It needs no lock, since they have final keys.
   */
  private final @Nullable KnownClass[] latest = new KnownClass[1 << LATEST_BITS];

  private volatile int weighedClasses;
  private volatile @Nullable Family family;

  KnownShape(Shape shape, Arrival arrival) {
    this.arrival = arrival;
    id = shape.id();
    outline = QueryBlocks.of(shape);
    isReplayable = !outline.callsService();
  }

  Family family() {
    Family known = family;
    if (known == null) {
      known = new Family(outline);
      family = known;
    }
    return known;
  }

  boolean isPassing() {
    return arrival == Arrival.PASSING;
  }

  /** Whether it has gained classes since it was last weighed. */
  boolean hasGrown() {
    return knownClasses.size() > weighedClasses;
  }

  /** Its memory, in units of up to a few kilobytes. */
  int weigh() {
    int count = Math.max(1, knownClasses.size());
    weighedClasses = count;
    return count
        * (6 + outline.items() + outline.shape().parameters() / 2 + outline.shape().bytes() / 1024);
  }

  /** The class for a query's constants. One that skips history goes by the catalog alone. */
  KnownClass knownClassOf(Query query) {
    long place = query.isLocal(outline) ? ShapeClass.ON_COPY : 0;
    KnownClass knownClass =
        knownClass((ShapeClass.of(outline, query.parameters(), query.catalog()) | place) << 1);
    return query.baseline() || !knownClass.knowsAsHeavy(query)
        ? knownClass
        : knownClass(knownClass.key | 1);
  }

  private KnownClass knownClass(long key) {
    int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - LATEST_BITS));
    KnownClass knownClass = latest[slot];
    if (knownClass == null || knownClass.key != key) {
      knownClass = keptClass(key);
      latest[slot] = knownClass;
    }
    return knownClass;
  }

  private KnownClass keptClass(long key) {
    KnownClass knownClass = knownClasses.get(key);
    if (knownClass != null) {
      return knownClass;
    }
    long kept = knownClasses.size() < MAX_FINE_CLASSES ? key : key & COARSE_KEY;
    return knownClasses.computeIfAbsent(kept, _ -> new KnownClass(this, kept));
  }
}
