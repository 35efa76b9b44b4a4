package dev.hindsight.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.zip.GZIPInputStream;

/**
 * Prints the figures of journal/storage-layout.md. The arguments are an empty scratch folder, and
 * either a number of edges to generate or files of simple gzipped N-Triples, which all go into one
 * shard.
 */
final class StorageMeasurement {
  private static final int PROBES = 1 << 18;

  /** Few enough probes to stay in the processor's cache. */
  private static final int HOT_PROBES = 1 << 9;

  private final Random random = new Random(1);
  private final List<Quad> sample = new ArrayList<>();
  private final SegmentBuilder builder;
  private final List<Quad> batch = new ArrayList<>();
  private long edges;
  private long buildNanos;
  private long sink;

  private StorageMeasurement(Path scratch) {
    builder = new SegmentBuilder(scratch, Long.getLong("megabytes", 256) << 20);
  }

  public static void main(String[] arguments) throws IOException {
    Path scratch = Path.of(arguments[0]);
    StorageMeasurement measurement = new StorageMeasurement(scratch);
    if (arguments[1].matches("[0-9]+")) {
      measurement.generate(Integer.parseInt(arguments[1]));
    } else {
      for (int i = 1; i < arguments.length; i++) {
        measurement.parse(Path.of(arguments[i]));
      }
    }
    measurement.run(scratch);
  }

  private void generate(int count) {
    for (int i = 0; i < count; i++) {
      int object = (int) Math.pow(count / 8.0, Math.sqrt(random.nextDouble()));
      add(
          Term.iri("http://example.org/entity/" + i / 8),
          Term.iri("http://example.org/predicate/" + random.nextInt(12)),
          i % 8 == 0 ? Term.string("name " + i) : Term.iri("http://example.org/entity/" + object));
    }
  }

  private void parse(Path file) throws IOException {
    try (BufferedReader lines =
        new BufferedReader(
            new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
      lines
          .lines()
          .map(line -> line.substring(0, line.length() - 2).split(" ", 3))
          .forEach(parts -> add(term(parts[0]), term(parts[1]), term(parts[2])));
    }
  }

  private static Term term(String token) {
    int quote = token.lastIndexOf('"');
    if (quote < 0) {
      return token.startsWith("_")
          ? Term.blank(token)
          : Term.iri(token.substring(1, token.length() - 1));
    }
    String text = token.substring(1, quote);
    String rest = token.substring(quote + 1);
    if (rest.startsWith("^")) {
      return Term.typed(text, rest.substring(3, rest.length() - 1));
    }
    return rest.isEmpty() ? Term.string(text) : Term.language(text, rest.substring(1));
  }

  private void add(Term subject, Term predicate, Term object) {
    Quad quad = new Quad(subject, predicate, object, Quads.GRAPH);
    long place = random.nextLong(++edges);
    if (sample.size() < PROBES) {
      sample.add(quad);
    } else if (place < PROBES) {
      sample.set((int) place, quad);
    }
    batch.add(quad);
    if (batch.size() == 1000) {
      drain();
    }
  }

  /** Leaves out collections, which mostly copy the sample. */
  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void drain() {
    long start = cpuNanos();
    batch.forEach(builder::add);
    buildNanos += cpuNanos() - start;
    batch.clear();
  }

  private void run(Path scratch) {
    drain();
    long start = cpuNanos();
    List<Path> files = builder.finish().files();
    buildNanos += cpuNanos() - start;
    System.out.printf(
        "%d edges in %d segments: %.2f million edges/s%n",
        edges, files.size(), 1e3 * edges / buildNanos);
    Collections.shuffle(sample, random);
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      start = System.nanoTime();
      store.apply(1, ShardChange.NONE.withSegments(List.of(), files));
      long applied = System.nanoTime();
      store.flush();
      store.awaitIdle();
      System.out.printf(
          "apply %.2f s, merge %.2f s, %.2f bytes/edge%n",
          (applied - start) / 1e9,
          (System.nanoTime() - applied) / 1e9,
          (double) store.diskBytes() / edges);
      System.out.printf("heap %d MB%n", heapMegabytes());
      probe(store);
      for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
        churn(store);
        probe(store);
      }
    }
  }

  /** Each change inserts a quad, and deletes the one from 20,000 changes earlier. */
  private void churn(ShardStore store) {
    IntFunction<Quad> written =
        number -> {
          Quad like = sample.get(number % sample.size());
          return new Quad(
              like.subject(), like.predicate(), Term.iri("urn:new:" + number), Quads.GRAPH);
        };
    int changes = 200_000;
    long start = System.nanoTime();
    for (int i = 0; i < changes; i++) {
      int version = (int) store.appliedVersion() + 1;
      store.apply(
          version,
          ShardChange.of(
              List.of(),
              List.of(written.apply(Math.max(0, version - 20_000))),
              List.of(written.apply(version))));
    }
    store.awaitIdle();
    double seconds = (System.nanoTime() - start) / 1e9;

    System.out.printf(
        "%.0f changes/s; heap %d MB, disk %d kB%n",
        changes / seconds, heapMegabytes(), store.diskBytes() >> 10);
  }

  private static long heapMegabytes() {
    System.gc();
    return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
  }

  private void probe(ShardStore store) {
    long version = store.appliedVersion();
    try (ShardView view = store.view(version)) {
      int[] subjects = sample.stream().mapToInt(it -> Quads.find(view, it.subject())).toArray();
      int[] predicates = sample.stream().mapToInt(it -> Quads.find(view, it.predicate())).toArray();
      int[] objects = sample.stream().mapToInt(it -> Quads.find(view, it.object())).toArray();
      // In one array, as they come in a request.
      Encoder text = new Encoder();
      int[] ends = new int[sample.size() + 1];
      for (int i = 0; i < sample.size(); i++) {
        byte[] bytes = sample.get(i).object().bytes();
        ends[i + 1] = text.raw(bytes, 0, bytes.length).size();
      }
      ShardView.Cursor cursor = view.cursor();
      Slice slice = new Slice();
      int[] column = new int[1024];
      IntConsumer firstMatch = _ -> sink += cursor.next(column, null, column, null, 0, 1);
      time("view", _ -> store.view(version).close());
      time("find", i -> sink += view.find(text.array(), ends[i], ends[i + 1] - ends[i]));
      time("read", i -> view.read(objects[i], slice));
      time(
          "sp?", seeking(i -> cursor.seekTriples(subjects[i], predicates[i], 0, null), firstMatch));
      time("?po", seeking(i -> cursor.seekTriples(0, predicates[i], objects[i], null), firstMatch));
      time(
          "spo",
          seeking(
              i -> cursor.seekTriples(subjects[i], predicates[i], objects[i], null), firstMatch));
      long start = System.nanoTime();
      long rows = 0;
      while (rows < 10_000_000) {
        cursor.seekTriples(0, 0, 0, null);
        for (int read = 1; read > 0; rows += read) {
          read = cursor.next(column, null, column, null, 0, column.length);
        }
      }
      System.out.printf(
          "scan %.1f ns (%d)%n", (double) (System.nanoTime() - start) / rows, sink % 2);
    }
  }

  private static IntConsumer seeking(IntConsumer seek, IntConsumer read) {
    return i -> {
      seek.accept(i);
      read.accept(i);
    };
  }

  private void time(String name, IntConsumer operation) {
    System.out.printf("%s %d/%d  ", name, nanos(operation, HOT_PROBES), nanos(operation, PROBES));
  }

  private long nanos(IntConsumer operation, int distinct) {
    long best = Long.MAX_VALUE;
    for (int round = 0; round < 3; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < sample.size(); i++) {
        operation.accept(i & (distinct - 1));
      }
      best = Math.min(best, System.nanoTime() - start);
    }
    return best / sample.size();
  }
}
