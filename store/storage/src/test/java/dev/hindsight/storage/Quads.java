package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reading and building shards in tests. */
final class Quads {
  static final Term GRAPH = Term.iri("urn:graph");

  private Quads() {}

  static Quad numbered(int number) {
    return new Quad(
        Term.iri("urn:s" + number / 4),
        Term.iri("urn:p" + number % 3),
        Term.integer(number),
        GRAPH);
  }

  static List<Quad> range(int from, int to) {
    return IntStream.range(from, to).mapToObj(Quads::numbered).toList();
  }

  static ShardChange inserting(List<Quad> quads) {
    return ShardChange.of(List.of(), List.of(), quads);
  }

  static ShardChange loading(Path scratch, List<Quad> quads) {
    return ShardChange.NONE.withSegments(List.of(), build(scratch, 1 << 26, quads).files());
  }

  static SegmentBuilder.Built build(Path directory, long memoryBytes, Collection<Quad> quads) {
    SegmentBuilder builder = new SegmentBuilder(directory, memoryBytes);
    quads.forEach(builder::add);
    return builder.finish();
  }

  static int find(ShardView view, Term term) {
    return view.find(term.bytes(), 0, term.bytes().length);
  }

  static Set<Quad> all(ShardStore store, long version) {
    try (ShardView view = store.view(version)) {
      return all(view);
    }
  }

  static Set<Quad> all(ShardView view) {
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(0, 0, 0, null);
    List<Quad> quads = drain(view, cursor, 100);
    Set<Quad> distinct = new HashSet<>(quads);
    assertEquals(distinct.size(), quads.size());
    return distinct;
  }

  /** Reads a cursor's quads, and checks that each id is the one that its term is found under. */
  static List<Quad> drain(ShardView view, ShardView.Cursor cursor, int batch) {
    return drain(view, cursor, batch, false);
  }

  /** Triples are given in {@link #GRAPH}. */
  static List<Quad> drain(ShardView view, ShardView.Cursor cursor, int batch, boolean triples) {
    List<Quad> quads = new ArrayList<>();
    int[][] columns = new int[4][batch + 1];
    for (int rows = batch; rows == batch; ) {
      rows =
          cursor.next(
              columns[0], columns[1], columns[2], triples ? null : columns[3], 1, batch + 1);
      for (int row = 1; row <= rows; row++) {
        Term[] terms = {GRAPH, GRAPH, GRAPH, GRAPH};
        for (int column = 0; column < (triples ? 3 : 4); column++) {
          Slice slice = new Slice();
          view.read(columns[column][row], slice);
          terms[column] = slice.toTerm();
          assertEquals(columns[column][row], find(view, terms[column]));
        }
        quads.add(new Quad(terms[0], terms[1], terms[2], terms[3]));
      }
    }
    return quads;
  }

  /** Without those of earlier versions. */
  static List<Path> files(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> !path.endsWith(PastFiles.FOLDER)).toList();
    }
  }
}
