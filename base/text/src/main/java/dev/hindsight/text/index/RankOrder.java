package dev.hindsight.text.index;

import dev.hindsight.core.Slice;
import dev.hindsight.text.Scorer;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.lucene.util.TimSorter;

/**
 * Ids in the order in which equal matches rank: by the length of their texts, and then by their
 * bytes. They lie outside the heap, and the texts are read again whenever they are compared. That
 * is seldom, since ids mostly come in long runs that are in order already.
 */
final class RankOrder implements AutoCloseable {
  private static final int MOST_SAVED = 1 << 18;

  private final Arena arena = Arena.ofConfined();
  private final TermReader terms;
  private final MemorySegment ids;
  private final int size;
  private final Slice one = new Slice();
  private final Slice other = new Slice();

  /** The source must give the same ids twice. */
  RankOrder(Consumer<IntConsumer> source, TermReader terms) {
    this.terms = terms;
    try {
      int[] places = new int[Scorer.MOST_LENGTH + 2];
      source.accept(id -> places[length(id) + 1]++);
      for (int length = 1; length < places.length; length++) {
        places[length] += places[length - 1];
      }
      size = places[places.length - 1];
      ids = arena.allocate(ValueLayout.JAVA_INT, size);
      source.accept(id -> set(places[length(id)]++, id));
      ByBytes sorter = new ByBytes(Math.min(size, MOST_SAVED));
      for (int length = 1; length <= Scorer.MOST_LENGTH; length++) {
        sorter.sort(places[length - 1], places[length]);
      }
    } catch (RuntimeException | Error failure) {
      arena.close();
      throw failure;
    }
  }

  int size() {
    return size;
  }

  int get(int rank) {
    return ids.getAtIndex(ValueLayout.JAVA_INT, rank);
  }

  private void set(int rank, int id) {
    ids.setAtIndex(ValueLayout.JAVA_INT, rank, id);
  }

  private int length(int id) {
    terms.read(id, one);
    return Scorer.length(one);
  }

  private int compareTerms(int first, int second) {
    terms.read(first, one);
    terms.read(second, other);
    return Slice.compare(one, other);
  }

  @Override
  public void close() {
    arena.close();
  }

  private final class ByBytes extends TimSorter {
    private final int[] saved;

    ByBytes(int room) {
      super(room);
      saved = new int[room];
    }

    @Override
    protected int compare(int i, int j) {
      return compareTerms(get(i), get(j));
    }

    @Override
    protected int compareSaved(int i, int j) {
      return compareTerms(saved[i], get(j));
    }

    @Override
    protected void swap(int i, int j) {
      int first = get(i);
      set(i, get(j));
      set(j, first);
    }

    @Override
    protected void copy(int from, int to) {
      set(to, get(from));
    }

    @Override
    protected void save(int from, int count) {
      MemorySegment.copy(ids, ValueLayout.JAVA_INT, (long) Integer.BYTES * from, saved, 0, count);
    }

    @Override
    protected void restore(int from, int to) {
      set(to, saved[from]);
    }
  }
}
