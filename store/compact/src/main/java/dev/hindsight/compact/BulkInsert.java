package dev.hindsight.compact;

import dev.hindsight.compact.memory.ReadAhead;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.ChunkWriter;
import dev.hindsight.compact.table.Load;
import dev.hindsight.compact.table.Pairs;
import dev.hindsight.compact.table.Rows;
import dev.hindsight.compact.table.Table;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.TermMerge;
import dev.hindsight.storage.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of some parts into the tables, each predicate and direction by itself. A build
 * cuts large tables into slices by their keys, so that all threads work until its end.
 */
final class BulkInsert {
  /** A task's readers share this, within the next two bounds. */
  private static final int BATCH_ROWS_IN_ALL = 1 << 17;

  private static final int LEAST_BATCH_ROWS = 1 << 10;
  private static final int MOST_BATCH_ROWS = 1 << 14;
  private static final int MOST_REMEMBERED_GRAPHS = 512;

  /** A graph with this share of a chunk's rows is scanned for, and its subjects are not listed. */
  private static final int CHUNK_ROWS_PER_LARGE_GRAPH = 4;

  /** Each merge may rewrite all of the table of graphs, so it waits for this share of that. */
  private static final int LISTED_PER_WAITING = 8;

  private static final int SLICES_PER_THREAD = 16;
  private static final int LEAST_CHUNKS_PER_SLICE = 4;
  private static final int SAMPLES_PER_SLICE = 4;

  /** One part's rows of a predicate. */
  private record Share(int part, int ordinal, long rows) {}

  /** One table's rows, and the chunks that its slices have given so far. */
  private static final class Job {
    final int number;
    final List<Share> shares;
    final long rows;

    /** The first key of each slice, and then the end of the last. */
    int[] bounds = {0, Integer.MAX_VALUE};

    final SortedMap<Integer, Table.Span> written = new TreeMap<>();

    Job(int number, List<Share> shares) {
      this.number = number;
      this.shares = shares;
      rows = shares.stream().mapToLong(Share::rows).sum();
    }

    boolean isBackward() {
      return number % 2 == 1;
    }
  }

  private record Task(Job job, int slice) {}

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
  BulkInsert(
      List<Part> parts, TermMerge terms, Tables tables, @Nullable Load load, Workers workers) {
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
    List<Job> jobs = jobs();
    if (load == null && workers.threads() > 1) {
      long sliceRows =
          Math.max(
              (long) LEAST_CHUNKS_PER_SLICE * tables.chunkRows,
              jobs.stream().mapToLong(job -> job.rows).sum()
                  / SLICES_PER_THREAD
                  / workers.threads());
      workers.forWaiting().forEach(jobs.size(), job -> cut(jobs.get(job), sliceRows));
    }
    List<Task> tasks = new ArrayList<>();
    AtomicIntegerArray tasksLeft = new AtomicIntegerArray(parts.size());
    for (Job job : jobs) {
      for (int slice = 0; slice < job.bounds.length - 1; slice++) {
        tasks.add(new Task(job, slice));
        job.shares.forEach(share -> tasksLeft.incrementAndGet(share.part));
      }
    }
    workers.forEach(
        tasks.size(),
        number -> {
          Task task = tasks.get(number);
          take(task.job, task.slice);
          for (Share share : task.job.shares) {
            if (tasksLeft.decrementAndGet(share.part) == 0) {
              terms.idsOf(share.part).free();
            }
          }
        });
    tables.merge(Tables.OF_GRAPHS, graphSubjects, load, workers.checkCancelled());
  }

  /**
   * Tables that many stores share come first, and then store after store from the largest down. So
   * most parts' ids are freed well before the tables have their full size.
   */
  private List<Job> jobs() {
    Map<Integer, List<Share>> byTable = new HashMap<>();
    long[] storeRows = new long[Long.SIZE];
    for (int part = 0; part < parts.size(); part++) {
      QuadSource quads = parts.get(part).quads();
      for (int ordinal : quads.predicates()) {
        byTable
            .computeIfAbsent(
                tables.numberFor(terms.idsOf(part).of(ordinal)), _ -> new ArrayList<>())
            .add(new Share(part, ordinal, quads.quadsOf(ordinal)));
        storeRows[parts.get(part).store()] += quads.quadsOf(ordinal);
      }
    }
    record Ranked(Job job, long storeRows) {}
    List<Ranked> ranked = new ArrayList<>();
    byTable.forEach(
        (number, shares) -> {
          BitSet stores = new BitSet();
          shares.forEach(share -> stores.set(parts.get(share.part).store()));
          long rows = stores.stream().mapToLong(store -> storeRows[store]).sum();
          for (int direction = 0; direction < 2; direction++) {
            ranked.add(new Ranked(new Job(number + direction, shares), rows));
          }
        });
    return ranked.stream()
        .sorted(
            Comparator.comparingLong(Ranked::storeRows)
                .thenComparingLong(each -> each.job.rows)
                .reversed())
        .map(Ranked::job)
        .toList();
  }

  private void cut(Job job, long sliceRows) {
    int slices = (int) Math.ceilDiv(job.rows, sliceRows);
    if (slices < 2) {
      return;
    }
    int[] keys = new int[slices * SAMPLES_PER_SLICE];
    long before = 0;
    int next = 0;
    for (Share share : job.shares) {
      QuadSource quads = parts.get(share.part).quads();
      for (long row; (row = next * job.rows / keys.length - before) < share.rows; next++) {
        keys[next] = terms.idsOf(share.part).of(quads.keyAt(share.ordinal, job.isBackward(), row));
      }
      before += share.rows;
    }
    Arrays.sort(keys);
    job.bounds =
        IntStream.rangeClosed(0, slices)
            .map(
                at -> at == 0 ? 0 : at == slices ? Integer.MAX_VALUE : keys[at * SAMPLES_PER_SLICE])
            .distinct()
            .toArray();
  }

  private void numberSources() {
    // A graph is large if it is in any part, whichever comes first.
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
      int[] graphs = part.subtracted() ? new int[0] : part.quads().graphs();
      for (int number = 0; number < graphs.length; number++) {
        if (part.quads().quadsIn(number) >= tables.chunkRows / CHUNK_ROWS_PER_LARGE_GRAPH) {
          tables.sources.plainFor(terms.idsOf(index).of(graphs[number]), part.store(), 0, true);
        }
      }
    }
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
        int plain = tables.sources.plainFor(graph, part.store(), rows, false);
        Integer key = part.subtracted() ? ~plain : plain;
        int source =
            load == null
                ? plain
                : staged.containsKey(key)
                    ? staged.get(key)
                    : tables.sources.staged(plain, load, part.subtracted());
        if (load != null && staged.size() < MOST_REMEMBERED_GRAPHS) {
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
  private void take(Job job, int slice) {
    List<Reader> readers = new ArrayList<>();
    try {
      job.shares.forEach(share -> readers.add(new Reader(job, slice, share)));
      merge(job, slice, readers.stream().filter(Reader::fill).toList());
    } finally {
      readers.forEach(reader -> reader.rows.close());
    }
  }

  private void merge(Job job, int slice, List<Reader> readers) {
    ChunkWriter writer =
        load == null ? tables.writer(Pairs.of(job.bounds[slice], 0), 0, tables.chunkRows) : null;
    Rows batch = new Rows();
    Tournament heads =
        new Tournament(
            readers.isEmpty()
                ? new long[] {Tournament.OUT}
                : readers.stream().mapToLong(Reader::head).toArray());
    for (long pair; (pair = heads.least()) != Tournament.OUT; ) {
      Reader least = readers.get(heads.winner());
      int source = least.source();
      heads.replace(++least.at < least.end || least.fill() ? least.head() : Tournament.OUT);
      if (writer != null) {
        writer.add(pair, source);
        continue;
      }
      batch.add(pair, source);
      if (batch.size() >= 2 * tables.chunkRows || heads.least() == Tournament.OUT) {
        tables.merge(job.number, batch, load, workers.checkCancelled());
        batch.clear();
      }
    }
    if (writer != null) {
      finish(job, slice, writer.finish());
    }
  }

  private void finish(Job job, int slice, Table.Span span) {
    synchronized (job) {
      job.written.put(slice, span);
      if (job.written.size() == job.bounds.length - 1) {
        tables.fill(job.number, Table.Span.joined(job.written.values()));
      }
    }
  }

  private final class Reader {
    private final int part;
    private final boolean backward;
    private final ReadAhead<RowBatch> rows;
    private int[] keys = {};
    private int[] values = {};
    private int[] graphs = {};
    int at;
    int end;

    Reader(Job job, int slice, Share share) {
      part = share.part;
      backward = job.isBackward();
      int from = terms.idsOf(part).firstFrom(job.bounds[slice]);
      int to = terms.idsOf(part).firstFrom(job.bounds[slice + 1]);
      int batchRows =
          Math.clamp(BATCH_ROWS_IN_ALL / job.shares.size(), LEAST_BATCH_ROWS, MOST_BATCH_ROWS);
      rows =
          RowBatch.readAhead(
              () -> parts.get(part).quads().rows(share.ordinal, backward, from, to),
              Math.clamp(share.rows + 1, 1, batchRows));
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
      RowBatch batch = rows.next();
      if (batch == null) {
        return false;
      }
      keys = batch.keys;
      values = batch.values;
      graphs = batch.graphs;
      end = batch.size;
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
      tables.merge(Tables.OF_GRAPHS, graphSubjects, load, workers.checkCancelled());
      graphSubjects.clear();
      subjectsListed = tables.current().table(Tables.OF_GRAPHS).rows();
    }
  }
}
