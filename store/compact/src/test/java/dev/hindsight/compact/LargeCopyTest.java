package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.QuadSource;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Sizes at which ints overflow, or at which a scan in place of a look-up would show. */
class LargeCopyTest {
  @TempDir Path folder;

  /** Every subject has every object, under each predicate. Terms are numbers of one length. */
  private record Square(int side, int predicateCount) implements QuadSource {
    @Override
    public int termCount() {
      return side;
    }

    @Override
    public TermReader terms() {
      return (ordinal, into) -> into.set(Term.iri("urn:%06d".formatted(ordinal)));
    }

    @Override
    public int[] graphs() {
      return new int[] {1};
    }

    @Override
    public long quadsIn(int graph) {
      return predicateCount * quadsOf(1);
    }

    @Override
    public int[] predicates() {
      return IntStream.rangeClosed(1, predicateCount).toArray();
    }

    @Override
    public long quadsOf(int predicate) {
      return (long) side * side;
    }

    @Override
    public int keyAt(int predicate, boolean backward, long row) {
      return (int) (row / side) + 1;
    }

    @Override
    public RowReader rows(int predicate, boolean backward, int fromKey, int endKey) {
      long[] next = {(fromKey - 1L) * side};
      return (keys, values, _) -> {
        int key = (int) (next[0] / side);
        int first = (int) (next[0] % side);
        int count = key == endKey - 1 ? 0 : Math.min(keys.length, side - first);
        Arrays.fill(keys, key + 1);
        Arrays.setAll(values, i -> first + i + 1);
        next[0] += count;
        return count;
      };
    }

    @Override
    public void close() {}
  }

  /** It takes minutes, so it is left to the soak, which sets a seed. */
  @Test
  @EnabledIfSystemProperty(named = "seed", matches = ".+")
  void oneTableHoldsMoreRowsThanAnIntCounts() {
    Square square = new Square(46_400, 1);
    assertTrue(square.quadsOf(1) > Integer.MAX_VALUE);
    try (CompactStore store =
            CompactStore.build(List.of(new Part(0, square, false)), new Workers(2, () -> {}));
        ShardView view = store.view(0, -1)) {
      ShardView.Cursor cursor = view.cursor();
      cursor.seekTriples(0, 1, 0, null);
      assertEquals(square.quadsOf(1), cursor.estimate());
      assertEquals(square.quadsOf(1), cursor.skipAll());
      cursor.seekTriples(0, 1, square.side, null);
      assertEquals(
          square.side, new Reads(view).rest(cursor, false, 1000).stream().distinct().count());
    }
  }

  @Test
  void oneOfManyGraphsIsReadWithoutPassingOverTheOthers() throws IOException {
    Term type = Term.iri("urn:type");
    List<Quad> quads = new ArrayList<>();
    for (int n = 0; n < 60_000; n++) {
      Term graph = Term.iri("urn:graph:" + n);
      quads.add(
          new Quad(Term.iri("urn:record:" + n * 7 % 60_000), type, Term.iri("urn:Record"), graph));
      quads.add(new Quad(Term.iri("urn:shared"), type, Term.iri("urn:Record"), graph));
    }
    try (Segments segments = new Segments(folder).add(0, quads, false);
        CompactStore store = CompactStore.build(segments.parts, Workers.CALLER);
        ShardView view = store.view(0, -1)) {
      Reads reads = new Reads(view);
      ShardView.Cursor cursor = view.cursor();
      int[] pauses = {0};
      cursor.pauseWith(() -> pauses[0]++);
      for (int n = 0; n < quads.size(); n += 1000) {
        int[] graph = {reads.id(quads.get(n).graph())};
        cursor.seekQuads(0, 0, n % 2000 == 0 ? 0 : reads.id(Term.iri("urn:Record")), graph);
        assertEquals(Set.copyOf(quads.subList(n, n + 2)), Set.copyOf(reads.rest(cursor, true, 10)));
      }
      // There is a pause for every few hundred rows that it examines.
      assertTrue(pauses[0] < 10, () -> pauses[0] + " pauses");
    }
  }
}
