package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories, compared at random versions with a plain set of quads. */
class ModelTest {
  @TempDir Path directory;

  private final NavigableMap<Long, Set<Quad>> history = new TreeMap<>(Map.of(0L, Set.of()));
  private final NavigableMap<Long, ShardChange> log = new TreeMap<>();
  private final Map<Path, List<Quad>> contents = new HashMap<>();
  private Random random;
  private int termCount;
  private int graphCount;

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPatternMatchesTheModelThroughVersionsMergesAndRestarts(int seed) {
    random = new Random(seed);
    termCount = new int[] {6, 40, 150}[seed % 3];
    graphCount = new int[] {1, 2, 3, 20, 2000}[seed % 5];
    Path folder = directory.resolve("shard");
    ShardStore store = ShardStore.open(folder);
    apply(store, ShardChange.NONE.withSegments(List.of(), segments(12_000)));
    Map<ShardView, Set<Quad>> held = new HashMap<>();
    long oldest = 0;
    for (int step = 0; step < 50; step++) {
      apply(store, change());
      if (random.nextInt(5) == 0) {
        assertEquals(history.lastKey(), store.flush());
      }
      if (random.nextInt(30) == 0) {
        held.put(store.view(history.lastKey()), history.lastEntry().getValue());
      }
      if (random.nextInt(25) == 0) {
        store.close();
        long durable = store.durableVersion();
        store = ShardStore.open(folder);
        assertEquals(durable, store.appliedVersion());
        assertEquals(history.get(durable), Quads.all(store, durable));
        log.tailMap(durable, false).forEach(store::apply);
        oldest = durable;
      }
      long version =
          Math.max(oldest, history.lastKey() + 1 - random.nextInt(step % 2 == 0 ? 2 : 15));
      try (ShardView view = store.view(version)) {
        ShardView.Cursor cursor = view.cursor();
        if (step % 3 == 0) {
          cursor.preferObjectOrder();
        }
        for (int form = 0; form < 8; form++) {
          check(view, cursor, form, history.floorEntry(version).getValue());
        }
      }
    }
    store.close();
    held.forEach((view, quads) -> assertEquals(quads, Quads.all(view)));
    held.keySet().forEach(ShardView::close);
  }

  /** Segments are often prepared first, and the store then changes before they are applied. */
  private void apply(ShardStore store, ShardChange change) {
    boolean early = change.hasSegments() && random.nextInt(3) > 0;
    if (early) {
      store.prepare(change);
    }
    while (early && random.nextInt(3) > 0) {
      apply(store, change());
      if (random.nextBoolean()) {
        store.flush();
        store.awaitIdle();
      }
    }
    Set<Quad> quads = new HashSet<>(history.lastEntry().getValue());
    quads.removeIf(
        quad ->
            change.clearedGraphs().contains(quad.graph())
                || change.clearedGraphs().contains(ShardChange.EVERY_GRAPH));
    change.subtractedSegments().forEach(file -> contents.get(file).forEach(quads::remove));
    change.deletes().forEach(quads::remove);
    quads.addAll(change.inserts());
    change.addedSegments().forEach(file -> quads.addAll(contents.get(file)));
    long version = history.lastKey() + 1 + random.nextInt(3);
    store.apply(version, change);
    history.put(version, quads);
    log.put(version, change);
  }

  private ShardChange change() {
    int most = random.nextInt(40) == 0 ? 9000 : random.nextInt(6) == 0 ? 300 : 6;
    List<Term> cleared = random.nextInt(12 + 60 / graphCount) == 0 ? List.of(graph()) : List.of();
    if (history.size() > 30 && random.nextInt(20) == 0) {
      cleared = List.of(ShardChange.EVERY_GRAPH);
    }
    Encoder out = new Encoder();
    ShardChange small =
        ShardChange.of(cleared, quads(random.nextInt(most)), quads(random.nextInt(most)));
    small.encode(out);
    assertEquals(small, ShardChange.decode(new Decoder(out.toBytes())));
    return small.withSegments(
        random.nextInt(15) == 0 ? segments(1 + random.nextInt(300)) : List.of(),
        random.nextInt(10) == 0 ? segments(1 + random.nextInt(2000)) : List.of());
  }

  private List<Path> segments(int size) {
    List<Quad> quads = quads(size);
    List<Path> files = Quads.build(directory, size > 2000 ? 1 << 26 : 60_000, quads).files();
    files.forEach(file -> contents.put(file, quads));
    return files;
  }

  private List<Quad> quads(int count) {
    Term only = random.nextInt(3) == 0 ? graph() : null;
    return Stream.generate(
            () -> new Quad(term(), predicate(), term(), only == null ? graph() : only))
        .limit(count)
        .toList();
  }

  private Term term() {
    int number = random.nextInt(random.nextInt(20) == 0 ? 5 * termCount : termCount);
    return switch (number % 5) {
      case 0 -> Term.string("\0".repeat(number / 5 % 9) + (number > 45 ? number : ""));
      case 1 -> Term.language("é".repeat(number % 200) + number, "fr");
      default -> Term.iri("urn:" + number);
    };
  }

  private Term predicate() {
    return Term.iri("urn:" + random.nextInt(random.nextInt(20) == 0 ? 9 : 3));
  }

  private Term graph() {
    return Term.iri("urn:" + (2 + random.nextInt(graphCount)));
  }

  private void check(ShardView view, ShardView.Cursor cursor, int form, Set<Quad> model) {
    Term subject = (form & 1) == 0 ? null : term();
    Term predicate = (form & 2) == 0 ? null : predicate();
    Term object = (form & 4) == 0 ? null : term();
    List<Term> graphs =
        random.nextBoolean()
            ? null
            : Stream.generate(this::graph).limit(random.nextInt(4)).toList();
    boolean triples = random.nextBoolean();
    UnaryOperator<Quad> project =
        quad ->
            triples ? new Quad(quad.subject(), quad.predicate(), quad.object(), Quads.GRAPH) : quad;
    Set<Quad> expected =
        model.stream()
            .filter(quad -> subject == null || subject.equals(quad.subject()))
            .filter(quad -> predicate == null || predicate.equals(quad.predicate()))
            .filter(quad -> object == null || object.equals(quad.object()))
            .filter(quad -> graphs == null || graphs.contains(quad.graph()))
            .map(project)
            .collect(Collectors.toSet());
    if (Stream.of(subject, predicate, object)
        .anyMatch(it -> it != null && Quads.find(view, it) == 0)) {
      assertEquals(Set.of(), expected);
      return;
    }
    int[] ids =
        Stream.of(subject, predicate, object)
            .mapToInt(it -> it == null ? 0 : Quads.find(view, it))
            .toArray();
    int[] graphIds =
        graphs == null
            ? null
            : graphs.stream().mapToInt(it -> Quads.find(view, it)).sorted().toArray();
    Runnable seek =
        triples
            ? () -> cursor.seekTriples(ids[0], ids[1], ids[2], graphIds)
            : () -> cursor.seekQuads(ids[0], ids[1], ids[2], graphIds);
    seek.run();
    List<Quad> found = Quads.drain(view, cursor, 1 + random.nextInt(200), triples);
    assertEquals(expected, found.stream().map(project).collect(Collectors.toSet()));
    assertEquals(expected.size(), found.size());
    seek.run();
    assertEquals(expected.size(), cursor.skipAll());
    seek.run();
    long estimate = cursor.estimate();
    assertTrue(estimate >= expected.size());
    assertEquals(found, Quads.drain(view, cursor, 64, triples));
    seek.run();
    cursor.skip(random.nextLong(estimate + 2));
    List<Quad> sample = Quads.drain(view, cursor, 64, triples);
    assertTrue(expected.containsAll(sample.stream().map(project).toList()));
    seek.run();
    int read = cursor.next(null, null, null, null, 0, random.nextInt(5));
    assertEquals(expected.size(), read + cursor.skipAll());
    assertEquals(0, cursor.next(null, null, null, null, 0, 1));
  }
}
