package dev.hindsight.learning;

import dev.hindsight.algebra.IndexedRows;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A fair sample of a class's recent queries, for trials to replay. The learning thread owns it. */
final class QuerySample {
  static final int SIZE = 12;
  private static final int WINDOW_RUNS = 96;

  /** How old the queries of a duel may be. It adds to {@link PlanLease#TERM_NANOS}. */
  static final long LATEST_NANOS = 12_000_000_000L;

  /** How old the queries may be in the long duel that follows a failed one. */
  static final long LATELY_NANOS = 20_000_000_000L;

  private static final int MAX_BYTES_PER_PARAMETER = 256;
  private static final long MAX_SHARED_BYTES = Runtime.getRuntime().maxMemory() / 512;
  private static final int MAX_DATASET_BYTES = 4 << 10;

  private static final Deadline PAST = Deadline.afterMillis(0);

  /**
   * A query that ran lately, and the work that a plan needed for it. If it timed out, it needed
   * more.
   *
   * @param nanos how long its answer took, or 0 if that is not known
   */
  record Recent(Query query, String plan, double micros, long nanos) {
    Recent(Query query, String plan, double micros) {
      this(query, plan, micros, 0);
    }
  }

  private record Entry(Recent recent, long offeredNanos) {}

  /** The oldest first. */
  private final List<Entry> entries = new ArrayList<>();

  /** About the runs in the last {@link #LATEST_NANOS}, as of the last offer. */
  private double latestRuns;

  private long lastOfferNanos;

  /** A copy that keeps neither its request nor its snapshot alive. */
  static Query bare(Query query, Selection selection) {
    return query.replay(selection.catalog(), PAST);
  }

  /** Whether a query's constants are short enough to be kept for trials. */
  static boolean canKeep(Query query) {
    long bytes = 0;
    for (Term parameter : query.parameters()) {
      bytes += isShared(parameter) ? 0 : parameter.bytes().length;
    }
    return bytes <= MAX_BYTES_PER_PARAMETER * (query.parameters().length + 2L)
        && query.dataset().bytesHeld() <= MAX_DATASET_BYTES;
  }

  /** A table that many queries share costs a sample nothing, until it outlasts their links. */
  private static boolean isShared(Term parameter) {
    int length = parameter.bytes().length;
    return length > MAX_BYTES_PER_PARAMETER
        && length <= MAX_SHARED_BYTES
        && IndexedRows.indexOf(parameter) != null;
  }

  /** This query stands for {@code runs} of the {@code recentRuns} that came with it. */
  void offer(Recent recent, long runs, long recentRuns, long nowNanos) {
    if (!canKeep(recent.query())) {
      return;
    }
    long idleNanos = entries.isEmpty() ? 0 : nowNanos - lastOfferNanos;
    latestRuns = latestRuns * Math.exp(-(double) idleNanos / LATEST_NANOS) + (double) runs;
    lastOfferNanos = nowNanos;
    long window = Math.max(Math.min(WINDOW_RUNS, (long) latestRuns), recentRuns);
    if (entries.size() == SIZE) {
      if (ThreadLocalRandom.current().nextLong(Math.max(1, window)) >= runs * SIZE) {
        return;
      }
      entries.removeFirst();
    }
    entries.add(new Entry(recent, nowNanos));
  }

  /** Drops a query that its user gave up. */
  void withdraw(Query query) {
    entries.removeIf(entry -> Arrays.equals(entry.recent.query.parameters(), query.parameters()));
  }

  /** Drops the queries that are too old to have been in a duel just now. */
  void dropOld(long nowNanos) {
    entries.removeIf(entry -> nowNanos - entry.offeredNanos > LATELY_NANOS);
  }

  void clear() {
    entries.clear();
  }

  /** Whether the mean work of its queries is heavy. */
  boolean isHeavy() {
    return entries.stream().mapToDouble(entry -> entry.recent.micros).average().orElse(0)
        >= Forecast.HEAVY_MICROS;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int size() {
    return entries.size();
  }

  /**
   * The last few seconds, shuffled. Older constants must not keep a plan in use, so a rare class
   * has only its last query.
   */
  List<Recent> latest() {
    return newest(LATEST_NANOS, 1);
  }

  /** Further back, for a verdict by majority: the latest are still most of these. */
  List<Recent> lately() {
    return newest(LATELY_NANOS, 1);
  }

  List<Recent> shuffled() {
    return newest(0, SIZE);
  }

  /** Takes a trial's figure for one of the queries, to save running it again. */
  void remeasure(Recent fresh) {
    entries.replaceAll(
        old -> old.recent.query == fresh.query ? new Entry(fresh, old.offeredNanos) : old);
  }

  /** Keeps the queries, and no longer says which plan needed their work. */
  void forgetPlans() {
    entries.replaceAll(
        old -> new Entry(new Recent(old.recent.query, "", old.recent.micros), old.offeredNanos));
  }

  private List<Recent> newest(long nanos, int least) {
    long fresh = entries.stream().filter(it -> lastOfferNanos - it.offeredNanos <= nanos).count();
    List<Recent> picked = new ArrayList<>();
    entries.reversed().stream().limit(Math.max(least, fresh)).forEach(it -> picked.add(it.recent));
    Collections.shuffle(picked);
    return picked;
  }
}
