package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How one predicate's triples spread over its subjects, or over its objects.
 *
 * @param squaredSum the sum of each term's squared number of triples
 * @param heaviest from {@code Term.hash} to number of triples, for up to {@link #HEAVIEST} terms
 */
public record Degrees(long distinct, double squaredSum, Map<Long, Long> heaviest) {
  public static final int HEAVIEST = 64;
  public static final Degrees NONE = new Degrees(0, 0, Map.of());

  public Degrees {
    heaviest =
        heaviest.size() <= HEAVIEST
            ? Map.copyOf(heaviest)
            : heaviest.entrySet().stream()
                .sorted(
                    Map.Entry.<Long, Long>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey()))
                .limit(HEAVIEST)
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** The number of triples of one of the heaviest terms, or 0 for any other. */
  public long heavyDegree(long termHash) {
    return heaviest.getOrDefault(termHash, 0L);
  }

  /** Both together. Only among the heaviest terms is an overlap seen. */
  public Degrees plus(Degrees other) {
    Map<Long, Long> merged = new HashMap<>(heaviest);
    long shared = 0;
    double crossTerms = 0;
    for (Map.Entry<Long, Long> entry : new TreeMap<>(other.heaviest).entrySet()) {
      long degree = heavyDegree(entry.getKey());
      shared += Long.signum(degree);
      crossTerms += 2.0 * degree * entry.getValue();
      merged.put(entry.getKey(), degree + entry.getValue());
    }
    return new Degrees(
        distinct + other.distinct - shared, squaredSum + other.squaredSum + crossTerms, merged);
  }

  /** Assumes that the terms which came or went were like the others. */
  Degrees scaled(long fromTriples, long toTriples) {
    if (fromTriples == 0) {
      return new Degrees(toTriples, (double) toTriples, Map.of());
    }
    double ratio = (double) toTriples / fromTriples;
    return new Degrees(Math.max(1, Math.round(distinct * ratio)), squaredSum * ratio, heaviest);
  }

  void encode(Encoder out) {
    out.number(distinct).real(squaredSum);
    out.list(
        new TreeMap<>(heaviest).entrySet(),
        (_, entry) -> out.fixed(entry.getKey()).number(entry.getValue()));
  }

  static Degrees decode(Decoder in) {
    long distinct = in.number();
    double squaredSum = in.real();
    Map<Long, Long> heaviest = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      heaviest.put(in.fixed(), in.number());
    }
    return new Degrees(distinct, squaredSum, heaviest);
  }
}
