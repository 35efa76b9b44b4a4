package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.compact.Part;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.QuadSource;
import dev.hindsight.wire.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads every quad of a store at a snapshot, from the segments that its replicas lend. They do no
 * work for it but send pages, and nothing touches the gateway's disk. Methods block. They fail if a
 * replica falls silent, and a new scan then reads from another.
 */
public final class StoreScan implements AutoCloseable {
  private static final int BATCH = 1024;
  private static final int MOST_RUN_ROWS = 1 << 20;
  private static final int MOST_RUN_BYTES = 4 << 20;

  /** Outside the heap, and taken only as it fills. */
  private static final long CACHE_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  /** Takes quads from one thread. The slices are valid during the call only. */
  public interface Quads {
    void accept(Slice subject, Slice predicate, Slice object, Slice graph);
  }

  /**
   * One predicate of one segment.
   *
   * @param graphs the ordinals of the segment's graphs
   * @param graph the number there of the one that is read, or -1 for all
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Piece(QuadSource source, int predicate, int[] graphs, int graph) {}

  private final BorrowedSegments borrowed;
  private final Runnable check;
  private final List<QuadSource> sources = new ArrayList<>();
  private final Queue<Piece> pieces = new ConcurrentLinkedQueue<>();
  private long rowsToRead;
  private long mostQuads;

  /** The check is called often, and throws to stop it. */
  public StoreScan(Network network, Runnable check) {
    this.check = check;
    borrowed = BorrowedSegments.leavingSilentLenders(network, CACHE_BYTES, check);
  }

  /** Borrows what has a store's quads, or only those of one graph. */
  public void open(Catalog catalog, Store store, @Nullable Term graph) {
    for (Shard shard : catalog.layout().shardsOf(store.id())) {
      for (Part part : borrowed.shard(catalog, shard, _ -> true)) {
        QuadSource source = part.quads();
        sources.add(source);
        int number = graph == null ? -1 : numberOf(graph, source);
        if (graph == null || number >= 0) {
          int[] graphs = source.graphs();
          long rows = 0;
          for (int predicate : source.predicates()) {
            pieces.add(new Piece(source, predicate, graphs, number));
            rows += source.quadsOf(predicate);
          }
          rowsToRead += rows;
          mostQuads += graph == null ? rows : source.quadsIn(number);
        }
      }
    }
  }

  /** Negative if the source lacks it. Its terms are in the order of their bytes. */
  private static int numberOf(Term graph, QuadSource source) {
    int[] ordinals = source.graphs();
    QuadSource.TermReader terms = source.terms();
    Slice wanted = new Slice().set(graph);
    Slice name = new Slice();
    for (int low = 0, high = ordinals.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      terms.read(ordinals[middle], name);
      int order = Slice.compare(name, wanted);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return -1;
  }

  /** How many rows it would pass over, for the quads of its graph. */
  public long rowsSkipped() {
    return rowsToRead - mostQuads;
  }

  /** No fewer than it will give. */
  public long mostQuads() {
    return mostQuads;
  }

  /** Gives quads until none is left. Several threads may share them out. A quad may come twice. */
  public void read(Quads quads) {
    try (MemoryAccount.Holding memory = MemoryAccount.PROCESS.open()) {
      int rows = Math.clamp(mostQuads, 1, MOST_RUN_ROWS);
      memory.resizePatiently((long) Long.BYTES * rows + Math.min(2 * MOST_RUN_BYTES, 64L * rows));
      Run run = new Run(rows, quads);
      for (Piece piece; (piece = pieces.poll()) != null; ) {
        run.read(piece);
      }
    }
  }

  /**
   * Rows that were read by object, and are given by subject. So the dictionary is always read from
   * front to back, and the next pages are on their way before they are needed.
   */
  private final class Run {
    private final Quads quads;

    /** The graph's number and the object's text, once for all the rows that share them. */
    private final Encoder tails = new Encoder();

    /** A subject's ordinal, and then the place of the row's tail. */
    private final long[] rows;

    private final int[] objects = new int[BATCH];
    private final int[] subjects = new int[BATCH];
    private final int[] numbers = new int[BATCH];
    private int size;

    Run(int mostRows, Quads quads) {
      this.quads = quads;
      rows = new long[mostRows];
    }

    void read(Piece piece) {
      QuadSource source = piece.source;
      Column object = new Column(source.terms());
      QuadSource.RowReader reader = source.rows(piece.predicate, true, 1, source.termCount() + 1);
      int tail = 0;
      int number = 0;
      for (int count; (count = reader.next(objects, subjects, numbers)) > 0; check.run()) {
        for (int row = 0; row < count; row++) {
          if (piece.graph >= 0 && numbers[row] != piece.graph) {
            continue;
          }
          if (size == 0 || objects[row] != object.last || numbers[row] != number) {
            number = numbers[row];
            tail = tails.size();
            tails.number(number).slice(object.at(objects[row]));
          }
          rows[size++] = (long) subjects[row] << Integer.SIZE | tail;
          if (size == rows.length || tails.size() >= MOST_RUN_BYTES) {
            give(piece);
          }
        }
      }
      give(piece);
    }

    private void give(Piece piece) {
      Column subject = new Column(piece.source.terms());
      Column graph = new Column(piece.source.terms());
      Slice predicate = new Column(piece.source.terms()).at(piece.predicate);
      Slice object = new Slice();
      Arrays.sort(rows, 0, size);
      for (int at = 0; at < size; at++) {
        if (at % BATCH == BATCH - 1) {
          check.run();
        }
        int place = (int) rows[at];
        Decoder tail = new Decoder(tails.array(), place, tails.size() - place);
        Slice name = graph.at(piece.graphs[tail.natural()]);
        quads.accept(
            subject.at((int) (rows[at] >>> Integer.SIZE)), predicate, tail.slice(object), name);
      }
      size = 0;
      tails.clear();
    }
  }

  /** Reads a term only if it is not the last one. */
  private static final class Column {
    private final QuadSource.TermReader terms;
    private final Slice term = new Slice();
    private int last;

    Column(QuadSource.TermReader terms) {
      this.terms = terms;
    }

    Slice at(int ordinal) {
      if (ordinal != last) {
        terms.read(ordinal, term);
        last = ordinal;
      }
      return term;
    }
  }

  /** Only once no thread reads any more. */
  @Override
  public void close() {
    sources.forEach(QuadSource::close);
    borrowed.close();
  }
}
