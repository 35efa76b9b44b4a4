package dev.hindsight.bench.heavy;

import dev.hindsight.bench.heavy.Element.Aggregate;
import java.math.BigDecimal;
import java.util.Arrays;

/** One aggregate's state for all groups. Only COUNT is ever given an unbound value. */
final class Accumulator {
  private final Aggregate aggregate;
  private final Values values;
  private final Bag seen = new Bag(0b11);
  private final long[] pair = new long[2];
  private long[] counts = new long[16];

  /** For each group, a sum in thousandths, or the least or greatest term. */
  private long[] results = new long[16];

  private boolean integers = true;

  Accumulator(Aggregate aggregate, Values values) {
    this.aggregate = aggregate;
    this.values = values;
  }

  /** Adds a value so many times. Groups are numbered as they first come. */
  void add(int group, long term, long times) {
    if (group == counts.length) {
      counts = Arrays.copyOf(counts, 2 * group);
      results = Arrays.copyOf(results, 2 * group);
    }
    if (term == 0 || (aggregate.distinct() && !isNew(group, term))) {
      return;
    }
    long weight = aggregate.distinct() ? 1 : times;
    counts[group] = Math.addExact(counts[group], weight);
    switch (aggregate.function()) {
      case "SUM", "AVG" -> {
        integers &= values.isInteger(term);
        results[group] =
            Math.addExact(results[group], Math.multiplyExact(values.thousandths(term), weight));
      }
      case "MIN", "MAX" -> {
        if (results[group] == 0
            || (values.compare(term, results[group]) < 0) == aggregate.function().equals("MIN")) {
          results[group] = term;
        }
      }
      default -> {}
    }
  }

  long result(int group) {
    BigDecimal sum = BigDecimal.valueOf(results[group], 3);
    return switch (aggregate.function()) {
      case "COUNT" -> values.integer(counts[group]);
      case "SUM" -> integers ? values.integer(results[group] / 1000) : values.decimal(sum);
      case "AVG" ->
          counts[group] == 0
              ? values.integer(0)
              : values.quotient(sum, BigDecimal.valueOf(counts[group]));
      default -> results[group];
    };
  }

  private boolean isNew(int group, long term) {
    pair[0] = group;
    pair[1] = term;
    return seen.count(seen.add(pair, 1)) == 1;
  }
}
