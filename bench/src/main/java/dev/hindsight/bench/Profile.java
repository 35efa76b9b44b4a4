package dev.hindsight.bench;

import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.shape.Evaluator;
import dev.hindsight.bench.shape.QueryText;
import dev.hindsight.bench.shape.Shape;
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
  private static final int ORDERS = 12;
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
    shapes();
    traffic();
    difficulty();
  }

  private void data() throws IOException {
    Graph graph = workload.graph();
    long start = System.nanoTime();
    Map<String, Long> sizes = new TreeMap<>();
    for (Slice slice : Slice.of(graph, false, 0, graph.units(), 1)) {
      sizes.put(slice.storeName(), slice.writeTo(OutputStream.nullOutputStream(), _ -> {}));
    }
    double seconds = (System.nanoTime() - start) / 1e9;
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
    List<long[]> ratios = workload.shapes().parallelStream().map(this::orderRatios).toList();
    out.printf(
        "difficulty: %d random join orders for each shape, all from its constants%n", ORDERS);
    spread("worst order over best", ratios, ratio -> ratio[0]);
    share("worst costs 10 times the best", ratios, ratio -> ratio[0] >= 10);
    share("worst costs 100 times the best", ratios, ratio -> ratio[0] >= 100);
    share("so does starting from another pattern", ratios, ratio -> ratio[1] >= 100);
    share("the best order depends on the constant", ratios, ratio -> ratio[2] > 0);
  }

  /** The worst order and the worst first scan over the best order, and whether orders disagree. */
  private long[] orderRatios(Shape shape) {
    SplittableRandom random = new SplittableRandom(shape.name().hashCode());
    Graph graph = workload.graph();
    int[][] orders = new int[ORDERS][];
    Arrays.setAll(orders, _ -> random.ints(shape.core().size(), 0, 1000).toArray());
    long[][] steps = new long[ORDERS][CONSTANTS];
    for (int constant = 0; constant < CONSTANTS; constant++) {
      long[] row = workload.constants().draw(shape, (constant + 0.5) / CONSTANTS, random);
      for (int order = 0; order < ORDERS; order++) {
        steps[order][constant] =
            Evaluator.steps(graph, false, shape, row, orders[order], MOST_STEPS);
      }
    }
    Arrays.sort(steps, Comparator.comparingLong(costs -> Arrays.stream(costs).sum()));
    long best = Arrays.stream(steps[0]).sum();
    boolean disagree =
        IntStream.range(0, CONSTANTS)
            .anyMatch(i -> Stream.of(steps).anyMatch(costs -> 2 * costs[i] < steps[0][i]));
    long scan =
        shape.core().stream()
            .flatMap(triple -> triple.property().links().stream())
            .mapToLong(link -> (long) graph.edgesPerUnit(link) * graph.units())
            .max()
            .orElse(0);
    return new long[] {
      Arrays.stream(steps[ORDERS - 1]).sum() / best, scan * CONSTANTS / best, disagree ? 1 : 0
    };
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
