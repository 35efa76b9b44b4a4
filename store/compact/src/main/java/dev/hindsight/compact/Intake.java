package dev.hindsight.compact;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.ChunkWriter;
import dev.hindsight.compact.table.Load;
import dev.hindsight.compact.table.Pairs;
import dev.hindsight.compact.table.Rows;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.TermMerge;
import dev.hindsight.storage.QuadSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Brings the rows of some parts into the tables, each predicate and direction by itself. */
final class Intake {
  private static final int BATCH = 512;

  /** A graph with this share of a chunk's rows is scanned for, and its subjects are not listed. */
  private static final int CHUNK_ROWS_PER_LARGE_GRAPH = 4;

  /** Each merge may rewrite all of the table of graphs, so it waits for this share of that. */
  private static final int LISTED_PER_WAITING = 8;

  /** One part's rows of a predicate. */
  private record Share(int part, int ordinal) {}

  private final List<Part> parts;
  private final TermMerge terms;
  private final Tables tables;
  private final Workers workers;
  private final @Nullable Load load;

  /** By part and number of a graph. */
  private final int[][] sources;

  private final BitSet[] listed;
  private final Rows graphSubjects = new Rows();
  private long subjectsListed;

  /**
   * @param load null for the first rows of the tables
   */
  Intake(List<Part> parts, TermMerge terms, Tables tables, @Nullable Load load, Workers workers) {
    this.parts = parts;
    this.terms = terms;
    this.tables = tables;
    this.load = load;
    this.workers = workers;
    sources = new int[parts.size()][];
    listed = new BitSet[parts.size()];
  }

  void run() {
    numberSources();
    Map<Integer, List<Share>> byTable = new HashMap<>();
    Map<Integer, Long> sizes = new HashMap<>();
    for (int part = 0; part < parts.size(); part++) {
      for (int ordinal : parts.get(part).quads().predicates()) {
        int number = tables.numberFor(terms.idsOf(part).of(ordinal));
        byTable.computeIfAbsent(number, _ -> new ArrayList<>()).add(new Share(part, ordinal));
        sizes.merge(number, parts.get(part).quads().quadsOf(ordinal), Long::sum);
      }
    }
    List<Integer> largestFirst =
        sizes.entrySet().stream()
            .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList();
    workers.forEach(
        2 * largestFirst.size(),
        task ->
            take(
                largestFirst.get(task / 2) + task % 2,
                requireNonNull(byTable.get(largestFirst.get(task / 2)))));
    tables.merge(Tables.OF_GRAPHS, graphSubjects, load);
  }

  private void numberSources() {
    // The files of one load mostly name the same graphs.
    Map<Integer, Integer> staged = new HashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
      int[] graphs = part.quads().graphs();
      sources[index] = new int[graphs.length];
      listed[index] = new BitSet();
      for (int number = 0; number < graphs.length; number++) {
        int graph = terms.idsOf(index).of(graphs[number]);
        long rows = part.subtracted() ? 0 : part.quads().quadsIn(number);
        int plain =
            tables.sources.plainFor(
                graph, part.store(), rows, rows >= tables.chunkRows / CHUNK_ROWS_PER_LARGE_GRAPH);
        Integer key = part.subtracted() ? ~plain : plain;
        int source =
            load == null
                ? plain
                : staged.containsKey(key)
                    ? staged.get(key)
                    : tables.sources.staged(plain, load, part.subtracted());
        if (load != null && staged.size() < BATCH) {
          staged.put(key, source);
        }
        sources[index][number] = source;
        listed[index].set(number, !part.subtracted() && tables.sources.isIndexed(graph));
      }
    }
  }

  /**
   * A build's ids are in the order of its sources' own, so its rows come sorted. A load's may not.
   */
  private void take(int number, List<Share> shares) {
    PriorityQueue<Reader> readers = new PriorityQueue<>(Comparator.comparingLong(Reader::head));
    for (Share share : shares) {
      Reader reader = new Reader(share, number % 2 == 1);
      if (reader.fill()) {
        readers.add(reader);
      }
    }
    ChunkWriter writer = load == null ? tables.writer(0, 0, tables.chunkRows) : null;
    Rows batch = new Rows();
    for (Reader least; (least = readers.poll()) != null; ) {
      long limit = readers.isEmpty() ? Long.MAX_VALUE : readers.element().head();
      do {
        if (writer != null) {
          writer.add(least.head(), least.source());
        } else {
          batch.add(least.head(), least.source());
        }
      } while (++least.at < least.end && least.head() <= limit);
      if (least.at < least.end || least.fill()) {
        readers.add(least);
      }
      if (batch.size() >= 2 * tables.chunkRows || (readers.isEmpty() && writer == null)) {
        tables.merge(number, batch, load);
        batch.clear();
      }
    }
    if (writer != null) {
      tables.fill(number, writer.finish());
    }
  }

  private final class Reader {
    private final int part;
    private final boolean backward;
    private final QuadSource.RowReader rows;
    private final int[] keys;
    private final int[] values;
    private final int[] graphs;
    int at;
    int end;

    Reader(Share share, boolean backward) {
      part = share.part;
      this.backward = backward;
      QuadSource quads = parts.get(part).quads();
      rows = quads.rows(share.ordinal, backward);
      keys = new int[(int) Math.min(BATCH, quads.quadsOf(share.ordinal))];
      values = new int[keys.length];
      graphs = new int[keys.length];
    }

    long head() {
      return Pairs.of(keys[at], values[at]);
    }

    int source() {
      return sources[part][graphs[at]];
    }

    boolean fill() {
      workers.checkCancelled().run();
      at = 0;
      end = rows.next(keys, values, graphs);
      TermMerge.Ids ids = terms.idsOf(part);
      for (int row = 0; row < end; row++) {
        keys[row] = ids.of(keys[row]);
        values[row] = ids.of(values[row]);
      }
      if (!backward && !listed[part].isEmpty()) {
        listSubjects(this);
      }
      return end > 0;
    }
  }

  private synchronized void listSubjects(Reader reader) {
    for (int row = 0; row < reader.end; row++) {
      int number = reader.graphs[row];
      boolean repeats =
          row > 0 && number == reader.graphs[row - 1] && reader.keys[row] == reader.keys[row - 1];
      if (!repeats && listed[reader.part].get(number)) {
        int source = sources[reader.part][number];
        graphSubjects.add(Pairs.of(tables.sources.graph(source), reader.keys[row]), source);
      }
    }
    if (graphSubjects.size()
        >= Math.max(2L * tables.chunkRows, subjectsListed / LISTED_PER_WAITING)) {
      tables.merge(Tables.OF_GRAPHS, graphSubjects, load);
      graphSubjects.clear();
      subjectsListed = tables.current().table(Tables.OF_GRAPHS).rows();
    }
  }
}
