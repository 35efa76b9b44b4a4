package dev.hindsight.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subjects, or the objects, of one predicate, and how many triples each has. The numbers are
 * exact for one segment. Across segments they come from the heaviest terms and a sample by hash,
 * which holds every term of a small predicate. Namespaces are never estimated.
 */
public final class DegreeList {
  /** The most namespaces that are listed. */
  public static final int MAX_NAMESPACES = 256;

  private static final int SAMPLE_SIZE = 1024;
  private static final int HEAVY_SIZE = 256;

  /** A term, by its {@code Term.hash}, and its number of triples. */
  public record TermDegree(long hash, long degree) {}

  private static final Comparator<TermDegree> BY_HASH = Comparator.comparingLong(TermDegree::hash);
  private static final Comparator<TermDegree> BY_WEIGHT =
      Comparator.comparingLong(TermDegree::degree).reversed().thenComparing(BY_HASH);

  private final long distinct;
  private final double sumOfSquares;
  private final List<TermDegree> heaviest;
  private final List<TermDegree> sample;
  private final Set<Integer> namespaces;

  private DegreeList(
      long distinct,
      double sumOfSquares,
      List<TermDegree> heaviest,
      List<TermDegree> sample,
      Set<Integer> namespaces) {
    this.distinct = distinct;
    this.sumOfSquares = sumOfSquares;
    this.heaviest = heaviest;
    this.sample = sample;
    this.namespaces = namespaces;
  }

  public long distinct() {
    return distinct;
  }

  public double sumOfSquaredDegrees() {
    return sumOfSquares;
  }

  /** Up to 256 terms, heaviest first. */
  public List<TermDegree> heaviest() {
    return heaviest;
  }

  /** Every {@code Term.namespace}, or null if there are more than {@link #MAX_NAMESPACES}. */
  public @Nullable Set<Integer> namespaces() {
    return namespaces.size() > MAX_NAMESPACES ? null : namespaces;
  }

  /** This list's numbers and namespaces without any term, in a few dozen bytes. */
  DegreeList brief() {
    return new DegreeList(distinct, sumOfSquares, List.of(), List.of(), Set.copyOf(namespaces));
  }

  DegreeList plus(DegreeList other) {
    List<TermDegree> sampled = sum(sample, other.sample, BY_RANK, SAMPLE_SIZE);
    List<TermDegree> heavy = sum(heaviest, other.heaviest, BY_WEIGHT, HEAVY_SIZE);
    double scale = 1;
    if (sampled.size() == SAMPLE_SIZE) {
      scale = 0x1p63 / (rank(sampled.getLast().hash()) + 1.0);
    } else {
      heavy = sampled.stream().sorted(BY_WEIGHT).limit(HEAVY_SIZE).toList();
    }
    // (a + b)^2 = a^2 + b^2 + 2ab: only the terms that both sides have need estimating.
    Map<Long, Long> left = byHash(heaviest);
    Map<Long, Long> right = byHash(other.heaviest);
    double products = 0;
    for (TermDegree term : heaviest) {
      products += (double) term.degree() * right.getOrDefault(term.hash(), 0L);
    }
    Map<Long, Long> leftSample = byHash(sample);
    double shared = 0;
    for (TermDegree term : sampled) {
      long here = leftSample.getOrDefault(term.hash(), 0L);
      long there = term.degree() - here;
      if (here > 0 && there > 0) {
        shared += scale;
        boolean counted = left.containsKey(term.hash()) && right.containsKey(term.hash());
        products += counted ? 0 : scale * here * there;
      }
    }
    // Subtracting overlaps would add up their errors, so an overlap means a fresh estimate.
    long together = distinct + other.distinct;
    long estimate = shared == 0 ? together : Math.round(scale * sampled.size());
    Set<Integer> allNamespaces = new HashSet<>(namespaces);
    other.namespaces.forEach(namespace -> addCapped(allNamespaces, namespace));
    return new DegreeList(
        Math.clamp(estimate, Math.max(distinct, other.distinct), together),
        sumOfSquares + other.sumOfSquares + 2 * products,
        heavy,
        sampled,
        allNamespaces);
  }

  private static final Comparator<TermDegree> BY_RANK =
      Comparator.comparingLong(term -> rank(term.hash()));

  /** Orders the sample by the low bits of the hash, because the high ones choose the shard. */
  private static long rank(long hash) {
    return Long.rotateLeft(hash, 32) >>> 1;
  }

  private static void addCapped(Set<Integer> namespaces, int namespace) {
    if (namespaces.size() <= MAX_NAMESPACES) {
      namespaces.add(namespace);
    }
  }

  private static Map<Long, Long> byHash(List<TermDegree> terms) {
    Map<Long, Long> degrees = HashMap.newHashMap(terms.size());
    terms.forEach(term -> degrees.put(term.hash(), term.degree()));
    return degrees;
  }

  private static List<TermDegree> sum(
      List<TermDegree> left, List<TermDegree> right, Comparator<TermDegree> order, int limit) {
    Map<Long, Long> degrees = byHash(left);
    right.forEach(term -> degrees.merge(term.hash(), term.degree(), Long::sum));
    return degrees.entrySet().stream()
        .map(entry -> new TermDegree(entry.getKey(), entry.getValue()))
        .sorted(order)
        .limit(limit)
        .toList();
  }

  /** Takes each term once. */
  static final class Collector {
    private final LeastKeys heaviest = new LeastKeys(HEAVY_SIZE);
    private final LeastKeys sample = new LeastKeys(SAMPLE_SIZE);
    private final Set<Integer> namespaces = new HashSet<>();
    private int lastNamespace;
    private long distinct;
    private double sumOfSquares;

    void add(long hash, int namespace, long degree) {
      if (distinct++ == 0 || namespace != lastNamespace) {
        addCapped(namespaces, namespace);
        lastNamespace = namespace;
      }
      sumOfSquares += (double) degree * degree;
      heaviest.offer(-degree, hash, degree);
      sample.offer(rank(hash), hash, degree);
    }

    DegreeList finish() {
      return new DegreeList(
          distinct,
          sumOfSquares,
          heaviest.terms().stream().sorted(BY_WEIGHT).toList(),
          sample.terms(),
          Set.copyOf(namespaces));
    }
  }
}
