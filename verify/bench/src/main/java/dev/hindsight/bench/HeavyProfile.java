package dev.hindsight.bench;

import dev.hindsight.bench.heavy.HeavyShape;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.HeavyTraffic.Draw;
import java.io.PrintWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures the heavy workload's traffic from its model, with no server. */
final class HeavyProfile {
  static final int DRAWS = 3_000;
  private static final int RISKY_FACTOR = 20;
  private static final int CONSTANTS = 3;
  private static final int ORDERS = 8;

  private HeavyProfile() {}

  static void print(HeavyTraffic traffic, PrintWriter out) {
    List<Draw> sample = traffic.sample();
    out.printf(
        "%-58s %6s %6s %9s %9s %9s %9s%n",
        "entries read", "draws", "differ", "least", "median", "mean", "most");
    lines(sample, HeavyShape::name, out);
    lines(sample, HeavyShape::kind, out);
    lines(sample, _ -> "all", out);
    long risky =
        traffic.shares().keySet().stream().toList().parallelStream()
            .filter(it -> isRisky(traffic, it))
            .count();
    out.printf(
        "for %d of %d shapes, a plausible order lists %d times as many rows, or more%n",
        risky, traffic.shares().size(), RISKY_FACTOR);
  }

  /** Whether, for most constants, some plausible order is much worse than the model's plan. */
  private static boolean isRisky(HeavyTraffic traffic, HeavyShape shape) {
    SplittableRandom random = new SplittableRandom(1);
    int risky = 0;
    for (Draw draw : traffic.examples(shape, CONSTANTS)) {
      long bad = (long) RISKY_FACTOR * draw.entries();
      boolean found =
          IntStream.range(0, ORDERS)
              .anyMatch(_ -> shape.rowsListed(draw.constants(), random, bad) == bad);
      risky += found ? 1 : 0;
    }
    return risky > CONSTANTS / 2;
  }

  private static void lines(
      List<Draw> sample, Function<HeavyShape, String> group, PrintWriter out) {
    sample.stream()
        .collect(
            Collectors.groupingBy(it -> group.apply(it.shape()), TreeMap::new, Collectors.toList()))
        .forEach(
            (name, draws) -> {
              int[] entries = draws.stream().mapToInt(Draw::entries).sorted().toArray();
              out.printf(
                  "%-58s %6d %6d %,9d %,9d %,9.0f %,9d%n",
                  name,
                  entries.length,
                  draws.stream().map(it -> it.query().text()).distinct().count(),
                  entries[0],
                  entries[entries.length / 2],
                  draws.stream().mapToInt(Draw::entries).average().orElse(0),
                  entries[entries.length - 1]);
            });
  }
}
