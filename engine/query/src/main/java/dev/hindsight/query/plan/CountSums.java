package dev.hindsight.query.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's counts summed over stores. Sums are dear, so they are kept until their predicate
 * starts a statistics epoch.
 */
final class CountSums {
  private static final int MAX_SUMS = 20_000;
  private static final Cache<Summary, CountSums> BY_SUMMARY =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(4).build();

  private record Key(@Nullable Term predicate, long stores) {}

  /** A sum, with the mean degree in each weight of {@link ShapeClass}. */
  record Tally(
      Counts counts,
      double[] subjectsByWeight,
      double[] objectsByWeight,
      HeavyTerms heavySubjects,
      HeavyTerms heavyObjects) {}

  private final Catalog catalog;
  private final Map<Key, Tally> sums = new ConcurrentHashMap<>();

  private CountSums(Catalog catalog) {
    this.catalog = catalog;
  }

  static CountSums of(Catalog catalog) {
    CountSums known = BY_SUMMARY.getIfPresent(catalog.summary());
    if (known == null || known.catalog.statisticsEpoch() < catalog.statisticsEpoch()) {
      known = new CountSums(catalog);
      BY_SUMMARY.asMap().values().forEach(known::inherit);
      BY_SUMMARY.put(catalog.summary(), known);
    }
    return known;
  }

  /** Otherwise every query after a load would wait for sums that the load has not changed. */
  private void inherit(CountSums other) {
    other.sums.forEach(
        (key, tally) -> {
          if (key.predicate != null
              && !sums.containsKey(key)
              && catalog.hasSameCounts(other.catalog, key.predicate)) {
            sums.put(key, tally);
          }
        });
  }

  /** The sum for one predicate, or for all if it is null. */
  Tally tally(@Nullable Term predicate, long stores) {
    if (sums.size() > MAX_SUMS) {
      sums.clear();
    }
    return sums.computeIfAbsent(
        new Key(predicate, stores),
        _ -> {
          Counts counts = predicate == null ? everything(stores) : sum(predicate, stores);
          return new Tally(
              counts,
              byWeight(counts.triples(), counts.subjects()),
              byWeight(counts.triples(), counts.objects()),
              new HeavyTerms(counts.subjects()),
              new HeavyTerms(counts.objects()));
        });
  }

  private Counts sum(Term predicate, long stores) {
    Counts sum = Counts.NONE;
    for (long rest = stores & catalog.summary().stores(predicate); rest != 0; rest &= rest - 1) {
      Counts counts = catalog.counts(Long.numberOfTrailingZeros(rest), predicate);
      sum = sum == Counts.NONE ? counts : sum.plus(counts);
    }
    return sum;
  }

  /** Entities are not counted; a few predicates for each is the usual case. */
  private Counts everything(long stores) {
    long triples = 0;
    for (Term predicate : catalog.summary().predicates()) {
      for (long rest = stores & catalog.summary().stores(predicate); rest != 0; rest &= rest - 1) {
        triples += catalog.counts(Long.numberOfTrailingZeros(rest), predicate).triples();
      }
    }
    return new Counts(
        triples,
        new Degrees(triples / 10, 20.0 * triples, Map.of()),
        new Degrees(triples / 10, 200.0 * triples, Map.of()));
  }

  private static double[] byWeight(long triples, Degrees degrees) {
    double[] sums = new double[8];
    long[] terms = new long[8];
    sums[0] = (double) triples;
    terms[0] = degrees.distinct();
    for (long degree : degrees.heaviest().values()) {
      int weight = ShapeClass.weight(degree);
      if (weight > 0) {
        sums[0] -= (double) degree;
        terms[0]--;
        sums[weight] += (double) degree;
        terms[weight]++;
      }
    }
    Arrays.setAll(
        sums,
        weight ->
            terms[weight] > 0
                ? Math.max(1, sums[weight] / (double) terms[weight])
                : Math.min((double) Math.max(1, triples), 3 * Math.pow(8, weight)));
    return sums;
  }
}
