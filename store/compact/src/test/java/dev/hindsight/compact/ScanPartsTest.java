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
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of a scan have each row once, whatever is written between one part and the next. */
class ScanPartsTest {
  private static final Term P = Term.iri("urn:p");
  private static final int ROWS = 4_000;

  @TempDir Path folder;

  private static Quad quad(int subject, Term object, int graph) {
    return new Quad(Term.iri("urn:s" + subject), P, object, Term.iri("urn:g" + graph));
  }

  /** They have too many graphs for a chunk to list, and all the same object. */
  private static Quad row(int number) {
    return quad(number, P, number % 40);
  }

  private static List<Quad> quads(int count, IntFunction<Quad> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }

  private static ShardChange inserting(List<Quad> quads) {
    return ShardChange.of(List.of(), List.of(), quads);
  }

  private CompactStore build(List<Quad> quads) throws IOException {
    try (Segments segments = new Segments(folder).add(0, quads, false)) {
      return CompactStore.build(segments.parts, Workers.CALLER);
    }
  }

  private static ShardView.Cursor scan(ShardView view, int[] graphs) {
    ShardView.Cursor cursor = view.cursor();
    cursor.preferObjectOrder();
    cursor.seekTriples(ANY, new Reads(view).id(P), ANY, graphs);
    return cursor;
  }

  /** Counts the rows of all parts. The change comes after the first. */
  private static long count(
      CompactStore store, ShardView view, int[] graphs, boolean byObjects, ShardChange change) {
    long[] parts = scan(view, graphs).split(100);
    assertTrue(parts.length > 1);
    long rows = 0;
    for (long part : parts) {
      try (ShardView fork = view.fork()) {
        ShardView.Cursor cursor = scan(fork, graphs);
        cursor.restrict(part);
        int[] counts = new int[2 * ROWS];
        rows +=
            byObjects
                ? Arrays.stream(counts, 0, cursor.nextObjects(new int[2 * ROWS], counts)).sum()
                : new Reads(fork).rest(cursor, false, 100).size();
      }
      if (part == parts[0]) {
        store.apply(0, change, null);
      }
    }
    return rows;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterDeleteTakesNoRow(boolean byObjects) throws IOException {
    List<Quad> all = quads(ROWS, number -> quad(number, Term.integer(number % 50), 0));
    try (CompactStore store = build(all);
        ShardView view = store.view(0, -1L)) {
      ShardChange delete = ShardChange.of(List.of(), all, List.of());
      assertEquals(ROWS, count(store, view, null, byObjects, delete));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterClearNeitherTakesNorRepeatsOne(boolean byObjects) throws IOException {
    try (CompactStore store = build(quads(ROWS, ScanPartsTest::row))) {
      long version = store.apply(0, inserting(quads(ROWS / 2, row -> quad(row, P, 99))), null);
      try (ShardView view = store.view(version, -1L)) {
        ShardChange clear = ShardChange.of(List.of(row(0).graph()), List.of(), List.of());
        assertEquals(ROWS, count(store, view, null, byObjects, clear));
      }
    }
  }

  @Test
  void laterInsertsDoNotChangeHowAGraphIsRead() throws IOException {
    try (CompactStore store = build(quads(ROWS, number -> quad(number, P, number % 5)));
        ShardView view = store.view(0, -1L)) {
      int[] graphs = {new Reads(view).id(row(0).graph())};
      ShardChange more = inserting(quads(ROWS, number -> quad(ROWS + number, P, 1)));
      assertEquals(ROWS / 5, count(store, view, graphs, false, more));
    }
  }

  /** Long terms leave some ids unused, and dense keys have a slot for those too. */
  @Test
  void onlyObjectsThatExistAreTested() throws IOException {
    int objects = 24_000;
    try (CompactStore store = build(quads(3, ScanPartsTest::row))) {
      store.apply(0, ShardChange.of(List.of(), quads(3, ScanPartsTest::row), List.of()), null);
      List<Quad> texts =
          quads(4 * objects, n -> quad(n % 4, Term.string("x".repeat(280) + n / 4), 0));
      long version = store.apply(0, inserting(texts), null);
      store.settle();
      try (ShardView view = store.view(version, -1L)) {
        Reads reads = new Reads(view);
        ShardView.Cursor cursor = view.cursor();
        cursor.preferObjectOrder();
        cursor.skipObjects(
            (ids, count) ->
                Arrays.stream(ids, 0, count).filter(id -> id != ANY).forEach(reads::term));
        cursor.seekTriples(ANY, reads.id(P), ANY, null);
        assertEquals(texts.size(), reads.rest(cursor, false, 100).size());
      }
    }
  }
}
