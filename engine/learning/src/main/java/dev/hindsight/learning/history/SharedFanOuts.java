package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far the catalog is off for each kind of step, as the logarithm of a ratio, over all shapes.
 *
 * <p>Each class of each shape has one vote at most, however busy it is. So the spread says how much
 * shapes disagree, which is how far a new shape should trust the mean.
 */
public final class SharedFanOuts {
  public static final SharedFanOuts NONE = new SharedFanOuts(Map.of());

  private static final double RUNS_FOR_A_FULL_VOTE = 4;
  private static final int MAX_SIGNATURES = 20_000;

  // Every gateway gets a new one every few seconds. Arrays spare its collector thousands of
  // objects.
  private final long[] signatures;
  private final double[] weights;
  private final double[] sums;
  private final double[] squares;

  public SharedFanOuts(Map<Long, Moments> bySignature) {
    signatures = bySignature.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    weights = new double[signatures.length];
    sums = new double[signatures.length];
    squares = new double[signatures.length];
    bySignature.forEach(
        (signature, votes) -> {
          int at = Arrays.binarySearch(signatures, signature);
          weights[at] = votes.weight();
          sums[at] = votes.sum();
          squares[at] = votes.squares();
        });
  }

  public static SharedFanOuts of(Stream<ClassHistory> classes) {
    Map<Long, Moments> pooled = new HashMap<>();
    classes
        .flatMap(history -> history.steps().values().stream())
        .forEach(
            step -> {
              double vote = Math.min(1, step.runs() / RUNS_FOR_A_FULL_VOTE);
              pooled.merge(
                  step.signature(), Moments.of(Math.log(step.ratio()), vote), Moments::plus);
            });
    if (pooled.size() <= MAX_SIGNATURES) {
      return new SharedFanOuts(pooled);
    }
    return new SharedFanOuts(
        pooled.entrySet().stream()
            .sorted(Comparator.comparingDouble(entry -> -entry.getValue().weight()))
            .limit(MAX_SIGNATURES)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  public SharedFanOuts plus(SharedFanOuts other) {
    Map<Long, Moments> pooled = bySignature();
    other
        .bySignature()
        .forEach((signature, votes) -> pooled.merge(signature, votes, Moments::plus));
    return new SharedFanOuts(pooled);
  }

  private Map<Long, Moments> bySignature() {
    Map<Long, Moments> all = HashMap.newHashMap(signatures.length);
    for (long signature : signatures) {
      all.put(signature, votes(signature));
    }
    return all;
  }

  public boolean isEmpty() {
    return signatures.length == 0;
  }

  /** How long it serves. A large one is renewed less often, so renewal is cheap at any size. */
  public long freshNanos() {
    return 1_000_000_000L + 2_000_000L * signatures.length;
  }

  public Moments votes(long signature) {
    int at = Arrays.binarySearch(signatures, signature);
    return at < 0 ? Moments.NONE : new Moments(weights[at], sums[at], squares[at]);
  }

  public void write(Encoder out) {
    out.list(
        bySignature().entrySet(), (_, entry) -> entry.getValue().write(out.fixed(entry.getKey())));
  }

  public static SharedFanOuts read(Decoder in) {
    Map<Long, Moments> pooled = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      pooled.put(in.fixed(), Moments.read(in));
    }
    return new SharedFanOuts(pooled);
  }
}
