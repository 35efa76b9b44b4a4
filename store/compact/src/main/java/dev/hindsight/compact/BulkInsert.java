package dev.hindsight.compact;

import dev.hindsight.compact.SliceMerge.Share;
import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.Helper;
import dev.hindsight.compact.memory.SharedTasks;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.compact.table.Rows;
import dev.hindsight.compact.table.Table;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.TermMerge;
import dev.hindsight.core.Decoder;
import dev.hindsight.quads.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of some parts into the tables, each predicate and direction by itself. A build
 * cuts large tables into slices by their keys, so that all threads and helpers work until its end.
 */
final class BulkInsert implements SharedTasks.Work {
  private static final int MOST_REMEMBERED_GRAPHS = 512;

  /** A graph with this share of a chunk's rows is scanned for, and its subjects are not listed. */
  private static final int CHUNK_ROWS_PER_LARGE_GRAPH = 4;

  /** Each merge may rewrite all of the table of graphs, so it waits for this share of that. */
  private static final int LISTED_PER_WAITING = 8;

  private static final int SLICES_PER_THREAD = 16;
  private static final int LEAST_CHUNKS_PER_SLICE = 4;

  /** What is fetched ahead must fit in a cache, and a helper's result in a message. */
  private static final int MOST_CHUNKS_PER_SLICE = 8;

  private static final int SAMPLES_PER_SLICE = 4;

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

  private record Task(Job job, int slice) {
    SliceMerge.Slice rows() {
      return new SliceMerge.Slice(
          job.shares, job.isBackward(), job.bounds[slice], job.bounds[slice + 1]);
    }
  }

  private final List<Part> parts;
  private final TermMerge terms;
  private final Tables tables;
  private final Allocator allocator;
  private final Workers workers;
  private final @Nullable Load load;
  private final List<NumberedPart> numbered = new ArrayList<>();
  private final SliceMerge merge;
  private final List<Task> tasks = new ArrayList<>();

  /** By part. */
  private final AtomicIntegerArray tasksLeft;

  private final Map<Helper, SliceRequests> requests = new ConcurrentHashMap<>();
  private final Rows graphSubjects = new Rows();
  private long subjectsListed;

  /**
   * @param load null for the first rows of the tables
   */
  BulkInsert(
      List<Part> parts,
      TermMerge terms,
      Tables tables,
      Allocator allocator,
      @Nullable Load load,
      Workers workers) {
    this.parts = parts;
    this.terms = terms;
    this.tables = tables;
    this.allocator = allocator;
    this.load = load;
    this.workers = workers;
    merge = new SliceMerge(numbered::get, tables.sources, workers.checkCancelled());
    tasksLeft = new AtomicIntegerArray(parts.size());
  }

  void run() {
    numberSources();
    List<Job> jobs = jobs();
    if (load == null && workers.expectedThreads() > 1) {
      long rows = jobs.stream().mapToLong(job -> job.rows).sum();
      long sliceRows =
          Math.clamp(
              rows / SLICES_PER_THREAD / workers.expectedThreads(),
              (long) LEAST_CHUNKS_PER_SLICE * tables.chunkRows,
              (long) MOST_CHUNKS_PER_SLICE * tables.chunkRows);
      workers.forWaiting().forEach(jobs.size(), job -> cut(jobs.get(job), sliceRows));
    }
    for (Job job : jobs) {
      for (int slice = 0; slice < job.bounds.length - 1; slice++) {
        tasks.add(new Task(job, slice));
        job.shares.forEach(share -> tasksLeft.incrementAndGet(share.part()));
      }
    }
    SharedTasks.run(workers, tasks.size(), this);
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
          shares.forEach(share -> stores.set(parts.get(share.part()).store()));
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
      QuadSource quads = parts.get(share.part()).quads();
      for (long row; (row = next * job.rows / keys.length - before) < share.rows(); next++) {
        keys[next] =
            terms.idsOf(share.part()).of(quads.keyAt(share.ordinal(), job.isBackward(), row));
      }
      before += share.rows();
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
      int[] sources = new int[graphs.length];
      BitSet listed = new BitSet();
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
        sources[number] = source;
        listed.set(number, !part.subtracted() && tables.sources.isIndexed(graph));
      }
      numbered.add(new NumberedPart(part.quads(), terms.idsOf(index), sources, listed));
    }
  }

  /**
   * A build's ids are in the order of its sources' own, so its rows come sorted. A load's may not.
   */
  @Override
  public void doHere(int number) {
    Task task = tasks.get(number);
    if (load == null) {
      fill(task, merge.write(task.rows(), tables.chunkRows, allocator, this::listSubjects));
    } else {
      stage(task);
    }
    release(task);
  }

  private void stage(Task task) {
    Rows batch = new Rows();
    merge.run(
        task.rows(),
        this::listSubjects,
        (pairs, sources, from, to) -> {
          batch.addAll(pairs, sources, from, to);
          if (batch.size() >= 2 * tables.chunkRows) {
            tables.merge(task.job.number, batch, load, workers.checkCancelled());
            batch.clear();
          }
        });
    if (batch.size() > 0) {
      tables.merge(task.job.number, batch, load, workers.checkCancelled());
    }
  }

  @Override
  public byte[] ask(Helper helper, int number) {
    return requests
        .computeIfAbsent(helper, _ -> new SliceRequests(helper, numbered, tables))
        .ask(tasks.get(number).rows(), part -> tasksLeft.get(part) == 0);
  }

  @Override
  public void take(int number, Decoder result) {
    fill(tasks.get(number), Table.Span.decode(result, allocator));
    listSubjects(Rows.decode(result));
    release(tasks.get(number));
  }

  private void fill(Task task, Table.Span span) {
    Job job = task.job;
    synchronized (job) {
      job.written.put(task.slice, span);
      if (job.written.size() == job.bounds.length - 1) {
        tables.fill(job.number, Table.Span.joined(job.written.values()));
      }
    }
  }

  private void release(Task task) {
    for (Share share : task.job.shares) {
      if (tasksLeft.decrementAndGet(share.part()) == 0) {
        terms.idsOf(share.part()).free();
      }
    }
  }

  private synchronized void listSubjects(Rows subjects) {
    graphSubjects.addAll(subjects);
    if (graphSubjects.size()
        >= Math.max(2L * tables.chunkRows, subjectsListed / LISTED_PER_WAITING)) {
      tables.merge(Tables.OF_GRAPHS, graphSubjects, load, workers.checkCancelled());
      graphSubjects.clear();
      subjectsListed = tables.current().table(Tables.OF_GRAPHS).rows();
    }
  }
}
