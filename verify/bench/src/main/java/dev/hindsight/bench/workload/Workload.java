package dev.hindsight.bench.workload;

import dev.hindsight.bench.dashboard.Reports;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Part;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.shape.Constants;
import dev.hindsight.bench.shape.Outcomes;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.shape.Zipf;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A seeded graph, with the shapes that are asked of it. */
public final class Workload {
  public static final long LEAST_EDGES = 100_000;
  public static final long MOST_EDGES = 6_000_000_000L;

  /** The share of traffic whose shapes never recur. */
  public static final double ONE_OFF_SHARE = 0.03;

  private static final int REFERENCE_UNITS = 10;

  /** The workloads. */
  public enum Name {
    STANDIN,
    HOSTILE,
    HUBS,
    /** The stand-in, and adverse-event reports beside it. */
    DASHBOARDS,
    /** Queries that read up to millions of entries. Its shapes are in the package {@code heavy}. */
    HEAVY
  }

  private final Name name;
  private final Graph graph;
  private final Constants constants;
  private final Outcomes outcomes;
  private final List<String> mirrors;
  private final Supplier<List<Shape>> recurring;
  private final Function<SplittableRandom, Shape> oneOffs;
  private @Nullable List<Shape> shapes;

  private Workload(
      Name name,
      Graph graph,
      Outcomes outcomes,
      List<String> mirrors,
      Supplier<List<Shape>> recurring,
      Function<SplittableRandom, Shape> oneOffs) {
    this.name = name;
    this.graph = graph;
    this.constants = new Constants(graph);
    this.outcomes = outcomes;
    this.mirrors = mirrors;
    this.recurring = recurring;
    this.oneOffs = oneOffs;
  }

  /** The workload with about that many distinct edges. */
  public static Workload of(Name name, long edges, long seed) {
    if (edges < LEAST_EDGES || edges > MOST_EDGES) {
      throw new IllegalArgumentException(
          "a workload has from 100,000 to 6,000,000,000 edges, not " + edges);
    }
    Outcomes outcomes = new Outcomes();
    if (name == Name.HOSTILE) {
      HostileSchema data = new HostileSchema();
      return new Workload(
          name,
          new Graph(data.schema, seed, 1, 1).resized(edges),
          outcomes,
          HostileSchema.MIRRORS,
          () -> HostileShapes.ranked(data, seed),
          random -> HostileShapes.oneOff(data, random));
    }
    if (name == Name.HUBS) {
      HubSchema data = new HubSchema();
      return new Workload(
          name,
          new Graph(data.schema, seed, 1, 1).resized(edges),
          outcomes,
          List.of(),
          () -> HubShapes.ranked(data, seed),
          random -> HubShapes.oneOff(data, random));
    }
    if (name == Name.HEAVY) {
      return new Workload(
          name,
          HeavySchema.graph(edges, seed),
          outcomes,
          List.of(),
          () -> {
            throw unsupported();
          },
          _ -> {
            throw unsupported();
          });
    }
    Graph reference = new Graph(DrugSchema.create(), seed, REFERENCE_UNITS, 1);
    StandInShapes shapes = new StandInShapes(reference, outcomes);
    return new Workload(
        name,
        reference.resized(edges),
        outcomes,
        DrugSchema.MIRRORS,
        shapes::ranked,
        shapes::oneOff);
  }

  /**
   * This workload with so many copies of each entity, which is how it grows past a million edges.
   */
  public Workload inUnits(int units) {
    return new Workload(name, graph.inUnits(units), outcomes, mirrors, recurring, oneOffs);
  }

  /** This workload with about that many edges, which may be fewer than {@link #LEAST_EDGES}. */
  public Workload resized(long edges) {
    return new Workload(name, graph.resized(edges), outcomes, mirrors, recurring, oneOffs);
  }

  /** How traffic is spread over so many shapes. */
  public static Zipf popularity(int shapes) {
    return new Zipf(shapes, 1);
  }

  private static IllegalArgumentException unsupported() {
    return new IllegalArgumentException("this command does not take --workload heavy");
  }

  public boolean isHeavy() {
    return name == Name.HEAVY;
  }

  public Graph graph() {
    return graph;
  }

  /** The reports that dashboards read, if this workload has them. */
  public Optional<Reports> reports() {
    return name == Name.DASHBOARDS ? Optional.of(new Reports(graph)) : Optional.empty();
  }

  /** Part {@code part} out of {@code parts} of the first load, in pieces of so many units. */
  public List<? extends Part> firstLoad(int part, int parts, int mostUnits) {
    List<Slice> slices = Slice.of(graph, false, part, parts, mostUnits);
    Reports reports = reports().orElse(null);
    return reports == null ? slices : slices.stream().map(reports::addedTo).toList();
  }

  public boolean hasBulkFile() {
    return graph.schema().links().stream().anyMatch(Link::bulk);
  }

  /** The later bulk file, in one slice so that it loads as one write. */
  public List<Slice> bulkFile() {
    List<Slice> file = Slice.of(graph, true, 0, 1, graph.units());
    if (file.isEmpty()) {
      throw new IllegalArgumentException("only --workload hostile has a bulk file");
    }
    return file;
  }

  public Constants constants() {
    return constants;
  }

  public Outcomes outcomes() {
    return outcomes;
  }

  public List<String> stores() {
    return graph.schema().stores();
  }

  /** Each as {@code cluster up --mirror} takes it: the mirrored store, "=", and its host. */
  public List<String> mirrors() {
    return mirrors;
  }

  /** The recurring shapes, the most popular first. The first call takes a few seconds. */
  public synchronized List<Shape> shapes() {
    if (shapes == null) {
      List<Shape> ranked = recurring.get();
      shapes =
          IntStream.range(0, ranked.size())
              .mapToObj(i -> ranked.get(i).named("%03d-%s".formatted(i + 1, ranked.get(i).form())))
              .toList();
    }
    return shapes;
  }

  /** A fresh random shape. */
  public Shape oneOff(SplittableRandom random) {
    return oneOffs.apply(random).named("one-off");
  }
}
