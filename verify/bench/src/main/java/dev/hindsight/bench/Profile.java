package dev.hindsight.bench;

import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.shape.Evaluator;
import dev.hindsight.bench.shape.QueryText;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.traffic.ModelTraffic.Draw;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures a workload's own properties from its model, with no server. */
final class Profile {
  private static final int DRAWS = 50_000;
  private static final int ORDERS = 24;
  private static final int CONSTANTS = 8;
  private static final int MOST_STEPS = 200_000;

  private final Workload workload;
  private final PrintWriter out;

  Profile(Workload workload, PrintWriter out) {
    this.workload = workload;
    this.out = out;
  }

  void print() throws IOException {
    data();
    if (workload.isHeavy()) {
      HeavyProfile.print(new HeavyTraffic(workload, HeavyProfile.DRAWS), out);
      return;
    }
    shapes();
    traffic();
    difficulty();
  }

  private void data() throws IOException {
    Graph graph = workload.graph();
    long start = RealTime.nanos();
    Map<String, Long> sizes = new TreeMap<>();
    for (Slice slice : Slice.of(graph, false, 0, graph.units(), 1)) {
      sizes.put(slice.storeName(), slice.writeTo(OutputStream.nullOutputStream(), _ -> {}));
    }
    double seconds = (RealTime.nanos() - start) / 1e9;
    double perUnit = sizes.values().stream().mapToLong(Long::longValue).sum();
    out.printf(
        "data: %,d distinct edges in %,d units; %.1f%% more as copies in other stores%n",
        graph.edges(), graph.units(), 100 * (perUnit * graph.units() / graph.edges() - 1));
    out.printf("  one cold thread writes %,.0f triples a second%n", perUnit / seconds);
    out.println(
        sizes.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(store -> "%s %.1f%%".formatted(store.getKey(), 100 * store.getValue() / perUnit))
            .collect(Collectors.joining(", ", "  " + sizes.size() + " stores: ", "")));
  }

  private void shapes() {
    List<Shape> shapes = workload.shapes();
    out.println(
        "shapes: "
            + shapes.stream()
                .collect(Collectors.groupingBy(Shape::form, TreeMap::new, Collectors.counting())));
    spread("patterns", shapes, shape -> shape.triples().size());
    spread("stores", shapes, shape -> Long.bitCount(shape.stores()));
    share(
        "across 2 to 5 stores",
        shapes,
        it -> Long.bitCount(it.stores()) >= 2 && Long.bitCount(it.stores()) <= 5);
    List<String> texts =
        shapes.stream().map(it -> QueryText.template(workload.graph().schema(), it)).toList();
    out.println(
        Stream.of(
                "FILTER(",
                "OPTIONAL",
                "UNION",
                "VALUES",
                "NOT EXISTS",
                "GROUP BY",
                "LIMIT",
                "* ",
                "+ ")
            .map(word -> "'" + word + "' " + texts.stream().filter(it -> it.contains(word)).count())
            .collect(Collectors.joining(", ", "  with ", "")));
  }

  private void traffic() {
    List<Draw> draws =
        new ModelTraffic(workload, new ModelTraffic.Options(0, 0, false)).measure(DRAWS);
    out.printf(
        "traffic: %,d draws, %,d different queries%n",
        draws.size(), draws.stream().map(Draw::query).distinct().count());
    spread("patterns", draws, draw -> draw.shape().triples().size());
    spread("stores", draws, draw -> Long.bitCount(draw.shape().stores()));
    spread("index entries", draws, draw -> draw.outcome().entries());
    spread("rows", draws, draw -> draw.outcome().answer().rows());
    spread("JSON bytes", draws, draw -> draw.outcome().jsonBytes());
    share("not empty", draws, draw -> draw.outcome().answer().rows() > 0);
    share("read 8,000 entries or more", draws, draw -> draw.outcome().entries() >= 8_000);
  }

  /** Compares random join orders that grow from the constants, so none scans or cross-joins. */
  private void difficulty() {
    List<Ratios> ratios = workload.shapes().parallelStream().map(this::ratios).toList();
    out.printf(
        "difficulty: %d random join orders for each shape, all from its constants%n", ORDERS);
    spread("worst order over best", ratios, Ratios::worst);
    share("worst costs 10 times the best", ratios, ratio -> ratio.worst >= 10);
    share("worst costs 100 times the best", ratios, ratio -> ratio.worst >= 100);
    share("scanning the largest predicate first does", ratios, ratio -> ratio.scan >= 100);
    share("the best order depends on the constant", ratios, Ratios::dependsOnConstant);
    List<Ratios> flipped =
        IntStream.range(0, ratios.size())
            .filter(i -> readsBulk(workload.shapes().get(i)))
            .mapToObj(ratios::get)
            .toList();
    if (!flipped.isEmpty()) {
      out.printf("the bulk file: %d shapes read it%n", flipped.size());
      spread("old best over new best", flipped, Ratios::staleAfterBulk);
    }
  }

  /** How the orders of one shape compare, each as a ratio to the best order's steps. */
  private record Ratios(long worst, long scan, boolean dependsOnConstant, long staleAfterBulk) {}

  private Ratios ratios(Shape shape) {
    Graph graph = workload.graph();
    long[][] steps = steps(shape, false);
    long[] totals = totals(steps);
    long best = Arrays.stream(totals).min().orElseThrow();
    int bestOrder =
        IntStream.range(0, ORDERS).filter(i -> totals[i] == best).findFirst().orElseThrow();
    long largest =
        shape.core().stream()
            .flatMap(triple -> triple.property().links().stream())
            .filter(link -> !link.bulk())
            .mapToLong(link -> (long) graph.edgesPerUnit(link) * graph.units())
            .max()
            .orElse(0);
    long[] afterBulk = readsBulk(shape) ? totals(steps(shape, true)) : totals;
    return new Ratios(
        Arrays.stream(totals).max().orElseThrow() / best,
        largest * CONSTANTS / best,
        IntStream.range(0, CONSTANTS)
            .anyMatch(i -> Stream.of(steps).anyMatch(costs -> 2 * costs[i] < steps[bestOrder][i])),
        afterBulk[bestOrder] / Arrays.stream(afterBulk).min().orElseThrow());
  }

  /** The steps of each order for each constant. Both are the same whenever the shape is. */
  private long[][] steps(Shape shape, boolean withBulk) {
    SplittableRandom random = new SplittableRandom(shape.name().hashCode());
    int[][] orders = new int[ORDERS][];
    Arrays.setAll(orders, _ -> random.ints(shape.core().size(), 0, 1000).toArray());
    long[][] steps = new long[ORDERS][CONSTANTS];
    for (int constant = 0; constant < CONSTANTS; constant++) {
      long[] row = workload.constants().draw(shape, (constant + 0.5) / CONSTANTS, random);
      for (int order = 0; order < ORDERS; order++) {
        steps[order][constant] =
            Evaluator.steps(workload.graph(), withBulk, shape, row, orders[order], MOST_STEPS);
      }
    }
    return steps;
  }

  private static long[] totals(long[][] steps) {
    return Stream.of(steps).mapToLong(costs -> Arrays.stream(costs).sum()).toArray();
  }

  private static boolean readsBulk(Shape shape) {
    return shape.core().stream()
        .flatMap(triple -> triple.property().links().stream())
        .anyMatch(Link::bulk);
  }

  private <T> void spread(String name, List<T> items, ToLongFunction<T> measure) {
    long[] sorted = items.stream().mapToLong(measure).sorted().toArray();
    out.printf(
        "  %-22s mean %,9.1f  least %,d  median %,d  p90 %,d  p99 %,d  most %,d%n",
        name,
        Arrays.stream(sorted).average().orElse(0),
        sorted[0],
        sorted[sorted.length / 2],
        sorted[sorted.length * 9 / 10],
        sorted[sorted.length * 99 / 100],
        sorted[sorted.length - 1]);
  }

  private <T> void share(String name, List<T> items, Predicate<T> test) {
    out.printf("  %.1f%% %s%n", 100.0 * items.stream().filter(test).count() / items.size(), name);
  }
}
