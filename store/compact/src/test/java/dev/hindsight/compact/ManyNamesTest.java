package dev.hindsight.compact;

import static dev.hindsight.quads.ShardView.ANY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data with very many predicates or graphs. */
class ManyNamesTest {
  private final Random random = new Random(1);

  @TempDir Path folder;

  private Term some(String kind, int count) {
    return Term.iri("urn:" + kind + random.nextInt(count));
  }

  /** A third have one predicate, which so has too many keys for its filter. */
  private List<Quad> draw(int count) {
    return Stream.generate(
            () ->
                new Quad(
                    some("n", 3_000),
                    some("p", random.nextInt(3) == 0 ? 1 : 3_000),
                    some("n", 3_000),
                    some("g", 2_000)))
        .limit(count)
        .toList();
  }

  private CompactStore build(List<Quad> quads) throws IOException {
    try (Segments segments = new Segments(folder).add(0, quads, false)) {
      return CompactStore.build(segments.parts, Workers.CALLER);
    }
  }

  @Test
  void aVariablePredicateAsksFewTablesAndMissesNone() throws IOException {
    List<Quad> built = draw(9_000);
    List<Quad> loaded = draw(1_000);
    List<Quad> written = draw(1_000);
    Set<Quad> all = new HashSet<>();
    List.of(built, loaded, written).forEach(all::addAll);
    try (CompactStore store = build(built);
        Segments load = new Segments(folder).add(0, loaded, false)) {
      store.apply(
          0,
          ShardChange.of(List.of(), List.of(), written),
          store.stage(load.parts, Workers.CALLER));
      check(store, all);
      store.save(folder.resolve("saved"));
    }
    try (CompactStore reopened = CompactStore.open(folder.resolve("saved"))) {
      check(reopened, all);
    }
  }

  /** Their 64 tables, with those of the graphs, fill one block of filters exactly. */
  @Test
  void andSoAmong31Predicates() throws IOException {
    List<Quad> quads =
        IntStream.range(0, 31)
            .mapToObj(
                i ->
                    new Quad(
                        some("n", 3_000), Term.iri("urn:p" + i), some("n", 3_000), some("g", 2)))
            .toList();
    try (CompactStore store = build(quads)) {
      check(store, Set.copyOf(quads));
    }
  }

  private static void check(CompactStore store, Set<Quad> all) {
    try (ShardView view = store.view(store.appliedVersion(), -1L)) {
      Reads reads = new Reads(view);
      ShardView.Cursor cursor = view.cursor();
      // It pauses after each few hundred tables that it has asked.
      AtomicInteger pauses = new AtomicInteger();
      cursor.pauseWith(pauses::incrementAndGet);
      List<Function<Quad, Term>> places = List.of(Quad::subject, Quad::object, Quad::graph);
      for (int at = 0; at < places.size(); at++) {
        int place = at;
        all.stream()
            .collect(Collectors.groupingBy(places.get(place), Collectors.toSet()))
            .forEach(
                (term, expected) -> {
                  int id = reads.id(term);
                  cursor.seekQuads(
                      place == 0 ? id : ANY,
                      ANY,
                      place == 1 ? id : ANY,
                      place == 2 ? new int[] {id} : null);
                  assertEquals(expected, Set.copyOf(reads.rest(cursor, true, 7)));
                });
      }
      assertTrue(pauses.get() < 3_000, pauses + " pauses");
    }
  }

  /** Only that has the copy built again. */
  @Test
  void whatRepeatedLoadsOfManyGraphsLeaveBehindCountsAsWorn() throws IOException {
    List<Quad> quads = draw(2_000);
    try (CompactStore store = build(quads);
        Segments again = new Segments(folder).add(0, quads, false)) {
      long fresh = store.bytes();
      for (int load = 0; load < 5; load++) {
        store.apply(0, ShardChange.NONE, store.stage(again.parts, Workers.CALLER));
        store.settle();
      }
      assertTrue(store.bytes() - store.wornBytes() < fresh + fresh / 100);
    }
  }

  @Test
  void aTripleInManyGraphsIsExpectedOnceInOne() throws IOException {
    Term term = Term.iri("urn:x");
    List<Quad> quads =
        IntStream.range(0, 500)
            .mapToObj(i -> new Quad(term, term, term, Term.iri("urn:g" + i)))
            .toList();
    try (CompactStore store = build(quads);
        ShardView view = store.view(0, -1L)) {
      Reads reads = new Reads(view);
      ShardView.Cursor cursor = view.cursor();
      for (int object : new int[] {ANY, reads.id(term)}) {
        cursor.seekQuads(
            reads.id(term), reads.id(term), object, new int[] {reads.id(quads.getFirst().graph())});
        assertEquals(1, cursor.estimate());
      }
    }
  }
}
