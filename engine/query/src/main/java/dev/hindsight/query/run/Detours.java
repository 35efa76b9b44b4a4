package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Time;
import dev.hindsight.operators.RemoteOrderSearch;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.FreeBlock;
import dev.hindsight.query.plan.Lookup;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The ways around the steps of one plan that have met a hub. Each is planned when it is first
 * needed, and kept with an account of what it has saved. Any thread may use them.
 */
public final class Detours {
  /** Plans the same class of the same shape again. It may wait through a fiber. */
  public interface Reoptimizer {
    /** A far better plan than the given one on amended beliefs, if there is one. */
    Optional<Choices> better(Choices plan, Catalog catalog, UnaryOperator<Estimates> amendment);
  }

  /**
   * Other steps are believed to have their mean fan-out, which their own hubs raise far above the
   * usual one. A hub is made to look this much larger to match.
   */
  private static final double EMPHASIS = 8;

  /** A hub in a store must be this much longer than one at hand to be worth starting again. */
  private static final int REMOTE_FACTOR = 5;

  /** Hubs come in sizes, each this many times the last. A larger one is worth a longer way. */
  private static final int SIZE_FACTOR = 4;

  private static final int SIZES = 4;

  /** The most that a detour may be ahead or behind, in hubs' worth of work. */
  private static final double MOST_CREDIT = 8;

  private static final double MOST_DEBT = 3;
  private static final long REST_NANOS = 20_000_000_000L;

  /** Scouts go out once a run is to read this many short lists' worth of entries. */
  private static final int LEAST_UNSCOUTED = 4;

  /** While they only agree with the plan, that rises each time, up to this many. */
  private static final int MOST_UNSCOUTED = 4096;

  private static final double UNSCOUTED_GROWTH = 2;

  /**
   * The most that {@link #LEAST_UNSCOUTED} rises to while detours have saved more than scouts have
   * cost since, as the next may too.
   */
  private static final int MOST_UNSCOUTED_WHEN_WARY = 64;

  private static final double UNSCOUTED_GROWTH_WHEN_WARY = 1.1;
  private static final int MAX_SCOUTED_PLANS = 16;

  /** What has been saved pays for at most so many scouts that only agree. */
  private static final int MOST_SCOUTS_PAID = 64;

  /**
   * After each guess that loses with nothing saved, twice as many runs make none, up to so many.
   */
  private static final int MOST_UNGUESSED_RUNS = 64;

  /** An order of items. How each is best joined depends on the magnitude of its rows. */
  private record Way(List<Integer> items, int magnitude) {}

  private record Hub(Lookup lookup, int size) {}

  /** One way around, or the knowledge that there is none. A lost update to it does no harm. */
  static final class Detour {
    final @Nullable PreparedPlan plan;
    private volatile double credit;
    private volatile long restsUntilNanos = Time.nanos();

    private Detour(@Nullable PreparedPlan plan) {
      this.plan = plan;
    }

    /** One that keeps costing more than it saves is given a rest. */
    void account(double savedMicros, double hubMicros) {
      double sum = Math.min(MOST_CREDIT, credit + savedMicros / hubMicros);
      if (sum < -MOST_DEBT) {
        restsUntilNanos = Time.nanos() + REST_NANOS;
      }
      credit = Math.max(sum, -MOST_DEBT);
    }

    boolean isOpen() {
      return plan != null && Time.nanos() - restsUntilNanos >= 0;
    }
  }

  private final PreparedPlan plan;
  private final Reoptimizer reoptimizer;
  private final Map<Hub, Detour> known = new ConcurrentHashMap<>(2);

  private final Map<Way, PreparedPlan> scouted = new ConcurrentHashMap<>(2);

  private volatile double unscouted = LEAST_UNSCOUTED;

  /** What detours have saved, less what scouts and lost guesses have cost since. */
  private volatile double savedMicros;

  private volatile int guessesLost;
  private volatile int unguessedRuns;

  Detours(PreparedPlan plan, Reoptimizer reoptimizer) {
    this.plan = plan;
    this.reoptimizer = reoptimizer;
  }

  /** The detour that has saved the most, which may be the better plan for all queries. */
  public Optional<Choices> best() {
    return known.values().stream()
        .filter(detour -> detour.credit > 0)
        .max(Comparator.comparingDouble(detour -> detour.credit))
        .map(detour -> detour.plan)
        .map(PreparedPlan::choices);
  }

  /** The index entries up to which nothing can be gained by avoiding a look-up. */
  long harmless(Lookup lookup) {
    for (int size = 0; size < SIZES; size++) {
      Detour detour = known.isEmpty() ? null : known.get(new Hub(lookup, size));
      if (detour == null || detour.isOpen()) {
        return least(size);
      }
    }
    return Long.MAX_VALUE;
  }

  /** The way around a look-up that is about to read so many entries for so many keys. */
  Detour around(Query query, Lookup lookup, int keys, long entries) {
    Hub hub = hub(lookup, entries);
    Detour detour = known.get(hub);
    if (detour == null) {
      double perKey = EMPHASIS * (double) entries / keys;
      UnaryOperator<Estimates> withHub = beliefs -> beliefs.withHub(lookup, perKey);
      Optional<Choices> other = reoptimizer.better(plan.choices(), query.catalog(), withHub);
      detour = new Detour(other.map(it -> new PreparedPlan(plan.blocks(), it)).orElse(null));
      known.put(hub, detour);
    }
    return detour;
  }

  /** The entries that a run may read before scouts are worth their rounds. */
  long unscouted() {
    return (long) (unscouted * shortList(plan.choices()));
  }

  /** The rows that a run may join in the gateway before scouts are worth their rounds. */
  long unscoutedRows() {
    return unscouted() * plan.choices().blindRows();
  }

  /**
   * The entries of a list that is not worth a round to avoid. It rises with the trust in the plan.
   */
  long shortList() {
    return unscouted() / LEAST_UNSCOUTED;
  }

  /** The plan with a block in the order that scouts have found. */
  PreparedPlan scouted(FreeBlock block, RemoteOrderSearch.Order order, Catalog catalog) {
    if (scouted.size() >= MAX_SCOUTED_PLANS) {
      scouted.clear();
    }
    return scouted.computeIfAbsent(
        new Way(
            Arrays.stream(order.members()).mapToObj(block::itemOf).toList(),
            Math.getExponent(order.cost()) / 3),
        _ -> new PreparedPlan(plan.blocks(), block.reordered(catalog, order)));
  }

  boolean hasScouted() {
    return !scouted.isEmpty();
  }

  /**
   * Hears that scouts, at some cost, found no better way for a run of about so many entries. The
   * threshold moves halfway there, by its logarithm, since a heavy shape has few runs to learn
   * from.
   */
  void scoutsAgreed(long entries, double spentMicros) {
    double most = spentMicros > 0 ? MOST_SCOUTS_PAID * spentMicros : savedMicros;
    double left = Math.clamp(savedMicros - spentMicros, 0, most);
    savedMicros = left;
    double halfway = Math.sqrt(unscouted * (double) entries / shortList(plan.choices()));
    unscouted =
        left > 0
            ? Math.min(MOST_UNSCOUTED_WHEN_WARY, unscouted * UNSCOUTED_GROWTH_WHEN_WARY)
            : Math.min(MOST_UNSCOUTED, UNSCOUTED_GROWTH * Math.max(unscouted, halfway));
  }

  void savedMuch(double micros) {
    double saved = savedMicros + micros;
    savedMicros = saved;
    unscouted = LEAST_UNSCOUTED;
    guessesLost = 0;
    unguessedRuns = 0;
  }

  /** Whether a run that begins now may guess at ways around its lists. */
  boolean allowsGuesses() {
    int left = unguessedRuns;
    if (left > 0) {
      unguessedRuns = left - 1;
    }
    return left == 0;
  }

  /** Hears of a guess that did some work in vain, and says whether its run may make another. */
  boolean guessLost(double spentMicros) {
    double left = Math.max(0, savedMicros - spentMicros);
    savedMicros = left;
    if (left == 0) {
      int lost = Math.min(guessesLost + 1, Integer.numberOfTrailingZeros(MOST_UNGUESSED_RUNS));
      guessesLost = lost;
      unguessedRuns = 1 << lost;
    }
    return left > 0;
  }

  /** An order that has saved much is the next guess at such a list, unless the last still pays. */
  void scoutsSaved(PreparedPlan way, LongList list, double micros) {
    savedMuch(micros);
    known.compute(
        hub(list.lookup(), list.entries()),
        (_, old) -> old != null && old.credit > 0 ? old : new Detour(way));
  }

  /** The entries of a list that is too short to be worth avoiding. */
  static long shortList(Choices plan) {
    return (long) REMOTE_FACTOR * plan.blindRows();
  }

  private Hub hub(Lookup lookup, long entries) {
    int size = 0;
    while (size + 1 < SIZES && entries > least(size + 1)) {
      size++;
    }
    return new Hub(lookup, size);
  }

  private long least(int size) {
    return (long) Math.pow(SIZE_FACTOR, size) * shortList(plan.choices());
  }
}
