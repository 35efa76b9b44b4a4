package dev.hindsight.rdf;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what turns the stored quads into the wanted ones, in bounded memory. It is a partitioned
 * hash join: both sides go to scratch files, and each partition's wanted quads then fill a table in
 * which its stored ones are looked up. Whole quads are compared, never just their hashes.
 *
 * <p>Its methods block. journal/difference-of-a-replacement.md has the alternatives.
 */
public final class QuadDifference implements AutoCloseable {
  /** What a table takes for each quad, beyond its terms. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  private static final long LEAST_TABLE_BYTES = 4 << 20;
  private static final long MOST_TABLE_BYTES = 128 << 20;

  /** The tables of all threads take one part in so many of the process's memory. */
  private static final int MEMORY_SHARE = 6;

  /** Blank nodes are matched once the tables have gone, in so many times their memory. */
  private static final int BLANK_SHARES = 3;

  private static final QuadSink NOWHERE = (_, _, _, _) -> {};
  private static final int SAMPLE_QUADS = 20_000;

  /** Takes one thread's part of a difference. */
  public record Sinks(QuadSink deleted, QuadSink added) {}

  /**
   * The size of a difference.
   *
   * @param wanted how many distinct quads are wanted
   */
  public record Counts(long wanted, long deleted, long added) {
    static final Counts NONE = new Counts(0, 0, 0);

    Counts plus(Counts more) {
      return new Counts(wanted + more.wanted, deleted + more.deleted, added + more.added);
    }
  }

  private final Path scratch;
  private final boolean matchesBlanks;
  private final List<QuadPartitions> wanted;
  private final long mostTableBytes;
  private final List<QuadPartitions> stored = new ArrayList<>();
  private long unmatchedQuads;

  /** Null unless the draining that is under way, or the last one, counts triples. */
  private @Nullable Map<Term, Long> wantedTriples;

  /**
   * @param threads so many may give the wanted quads
   * @param matchesBlanks whether to use {@link BlankMatching}. No wanted blank node may then be a
   *     stored one
   */
  public QuadDifference(Path scratch, int threads, boolean matchesBlanks) {
    this(scratch, threads, matchesBlanks, MOST_TABLE_BYTES);
  }

  QuadDifference(Path scratch, int threads, boolean matchesBlanks, long mostTableBytes) {
    this.scratch = scratch;
    this.matchesBlanks = matchesBlanks;
    this.mostTableBytes = mostTableBytes;
    wanted =
        Stream.generate(() -> new QuadPartitions(scratch))
            .limit(threads)
            .collect(Collectors.toCollection(ArrayList::new));
  }

  private static long share() {
    return MemoryAccount.PROCESS.limitBytes() / MEMORY_SHARE;
  }

  /** One for each thread. They take quads with their graphs, and with any repeats. */
  public List<? extends QuadSink> wanted() {
    return wanted;
  }

  /** Forgets what the first of those was given, and gives the one that takes its place. */
  public QuadSink wantedAnew() {
    wanted.set(0, new QuadPartitions(scratch)).close();
    return wanted.getFirst();
  }

  /** How many quads are wanted, with repeats. */
  public long given() {
    return wanted.stream().mapToLong(QuadPartitions::quads).sum();
  }

  /** How many different quads are wanted. It reads them all, on this thread. */
  public long distinct() {
    return run(List.of(new Sinks(NOWHERE, NOWHERE)), false, Runnable::run, () -> {}).wanted;
  }

  public void forgetStored() {
    stored.forEach(QuadPartitions::close);
    stored.clear();
  }

  /** What takes more of the stored quads, from one thread, with any repeats. */
  public QuadSink stored() {
    stored.add(new QuadPartitions(scratch));
    return stored.getLast();
  }

  /** About what share of the larger side is in both, judging by some of the subjects. */
  public double overlap() {
    boolean mayMatch = mayMatchBlanks();
    // By side, the quads that differ, and those that may yet turn out not to.
    long[] differing = new long[2];
    long[] undecided = new long[2];
    IntFunction<QuadSink> counter =
        side ->
            (subject, _, object, graph) ->
                (mayMatch && BlankComponents.concerns(subject, object, graph)
                        ? undecided
                        : differing)
                    [side]++;
    long sampled = 0;
    try (Join join = new Join(new Sinks(counter.apply(0), counter.apply(1)), false, 1)) {
      for (int index = 0; index < QuadPartitions.COUNT && sampled < SAMPLE_QUADS; index++) {
        sampled += join.compare(index).wanted;
      }
    }
    long common = sampled - differing[1] - undecided[1] + Math.min(undecided[0], undecided[1]);
    long larger = sampled + Math.max(0, differing[0] + undecided[0] - differing[1] - undecided[1]);
    return larger == 0 ? 1 : (double) common / (double) larger;
  }

  /** Whether stored blank nodes may take the place of wanted ones. */
  public boolean mayMatchBlanks() {
    return matchesBlanks
        && wanted.stream().anyMatch(QuadPartitions::hasBlanks)
        && stored.stream().anyMatch(QuadPartitions::hasBlanks);
  }

  /**
   * How many wanted triples each predicate has, by the last {@link #drain}. It is null if all quads
   * are in one graph, since each quad of the difference is then a triple more or less.
   */
  public @Nullable Map<Term, Long> wantedTriples() {
    return wantedTriples;
  }

  /** How many wanted quads the last draining gave new blank nodes for lack of memory. */
  public long unmatchedQuads() {
    return unmatchedQuads;
  }

  /**
   * Hands over the difference, each quad once, on a thread for each pair of sinks. It may be asked
   * again.
   *
   * @param check is called often, and throws to stop it
   */
  public Counts drain(List<Sinks> sinks, Executor threads, Runnable check) {
    return drain(sinks, false, threads, check);
  }

  /**
   * Hands over all the wanted quads as added, and none as deleted. Blank nodes that match stored
   * ones have the labels of those.
   */
  public long drainWanted(List<QuadSink> sinks, Executor threads, Runnable check) {
    if (!mayMatchBlanks()) {
      forgetStored();
    }
    return drain(
            sinks.stream().map(sink -> new Sinks(NOWHERE, sink)).toList(), true, threads, check)
        .wanted;
  }

  private Counts drain(List<Sinks> sinks, boolean whole, Executor threads, Runnable check) {
    unmatchedQuads = 0;
    boolean counts =
        !whole
            && QuadPartitions.spanGraphs(Stream.concat(wanted.stream(), stored.stream()).toList());
    wantedTriples = counts ? new ConcurrentHashMap<>() : null;
    if (!mayMatchBlanks()) {
      return run(sinks, whole, threads, check);
    }
    try (BlankComponents old = new BlankComponents(scratch);
        BlankComponents fresh = new BlankComponents(scratch)) {
      List<Sinks> holding =
          sinks.stream()
              .map(next -> new Sinks(blanksTo(old, next.deleted), blanksTo(fresh, next.added)))
              .toList();
      Counts all = run(holding, whole, threads, check);
      Sinks first = sinks.getFirst();
      long matched = match(old, fresh, first, whole ? first.added : NOWHERE, check);
      return all.plus(new Counts(0, -matched, -matched));
    }
  }

  private static QuadSink blanksTo(QuadSink blanks, QuadSink others) {
    return (subject, predicate, object, graph) ->
        (BlankComponents.concerns(subject, object, graph) ? blanks : others)
            .accept(subject, predicate, object, graph);
  }

  /** Does for each partition what {@link BlankMatching#drain} does. */
  private long match(
      BlankComponents old, BlankComponents fresh, Sinks sinks, QuadSink kept, Runnable check) {
    long mostBytes = BLANK_SHARES * share();
    boolean grouped = old.group(mostBytes, check) && fresh.group(mostBytes, check);
    QuadPartitions before = old.partitions();
    QuadPartitions after = fresh.partitions();
    long matched = 0;
    for (int index = 0; index < QuadPartitions.COUNT; index++) {
      check.run();
      long bytes =
          BlankMatching.bytesFor(
              before.quads(index) + after.quads(index),
              before.termBytes(index) + after.termBytes(index));
      if (!grouped || bytes > mostBytes) {
        before.pass(index, sinks.deleted);
        after.pass(index, sinks.added);
        unmatchedQuads += after.quads(index);
      } else if (bytes > 0) {
        try (MemoryAccount.Holding memory = MemoryAccount.PROCESS.open()) {
          memory.resizePatiently(bytes);
          BlankMatching blanks = new BlankMatching();
          before.pass(index, blanks.stored());
          after.pass(index, blanks.wanted());
          matched += blanks.drain(sinks, kept, check);
        }
      }
    }
    return matched;
  }

  private Counts run(List<Sinks> sinks, boolean whole, Executor threads, Runnable check) {
    AtomicInteger next = new AtomicInteger();
    List<CompletableFuture<Counts>> parts =
        sinks.stream()
            .map(
                own ->
                    CompletableFuture.supplyAsync(
                        () -> work(own, whole, sinks.size(), next, check), threads))
            .toList();
    try {
      // It waits for all, also if one fails.
      CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException failure) {
      throw HindsightException.of(failure);
    }
    return parts.stream().map(CompletableFuture::join).reduce(Counts.NONE, Counts::plus);
  }

  private Counts work(Sinks sinks, boolean whole, int threads, AtomicInteger next, Runnable check) {
    Counts counts = Counts.NONE;
    try (Join join = new Join(sinks, whole, threads)) {
      for (int index; (index = next.getAndIncrement()) < QuadPartitions.COUNT; ) {
        check.run();
        counts = counts.plus(join.compare(index));
      }
      if (wantedTriples != null) {
        join.census.addTo(wantedTriples);
      }
      return counts;
    } finally {
      next.set(QuadPartitions.COUNT);
    }
  }

  /** Puts the rows of one pass into a table, in batches whose cache misses overlap. */
  private static final class Interning implements QuadPartitions.Rows {
    private final TermTable table;
    private final LongConsumer growing;
    private final int pass;
    private final int passes;
    private final @Nullable BitSet found;
    private final long[] hashes = new long[QuadPartitions.BATCH_ROWS];
    private final int[] taken = new int[QuadPartitions.BATCH_ROWS];
    private final int[] ids = new int[QuadPartitions.BATCH_ROWS];

    /**
     * @param growing hears how many bytes the table is about to take
     * @param found if it is not null, it is given the rows' ids
     */
    Interning(TermTable table, LongConsumer growing, int pass, int passes, @Nullable BitSet found) {
      this.growing = growing;
      this.table = table;
      this.pass = pass;
      this.passes = passes;
      this.found = found;
    }

    @Override
    public void accept(byte[] bytes, int[] bounds, int count) {
      int size = 0;
      for (int row = 0; row < count; row++) {
        hashes[size] = Term.hash(bytes, bounds[row], bounds[row + 1] - bounds[row]);
        taken[size] = row;
        size += (((hashes[size] >>> Integer.SIZE) * passes) >>> Integer.SIZE) == pass ? 1 : 0;
      }
      table.warm(hashes, size, ids);
      for (int at = 0; at < size; at++) {
        int start = bounds[taken[at]];
        int length = bounds[taken[at] + 1] - start;
        if (!table.hasRoom(1, length) && table.find(bytes, start, length) == Terms.UNBOUND) {
          growing.accept(table.bytesToGrow(1, length));
        }
        int id = table.intern(hashes[at], bytes, start, length);
        if (found != null) {
          found.set(id);
        }
      }
    }
  }

  /** Compares partitions, on one thread. */
  private final class Join implements AutoCloseable {
    private final Sinks sinks;
    private final boolean whole;
    private final long tableBytes;
    private final TripleCensus census = new TripleCensus();
    private final QuadRows rows = new QuadRows();
    private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
    private long bufferBytes;

    /**
     * @param whole whether the wanted quads that are stored count as added too
     */
    Join(Sinks sinks, boolean whole, int threads) {
      this.whole = whole;
      this.sinks = sinks;
      tableBytes = Math.min(mostTableBytes, Math.max(LEAST_TABLE_BYTES, share() / threads));
    }

    /** A partition that is too large for a table is read several times, for a part of it each. */
    Counts compare(int index) {
      long quads = ofLargerSide(each -> each.quads(index));
      long bytes = ofLargerSide(each -> each.termBytes(index));
      int passes = (int) Math.max(1, Math.ceilDiv(bytes + ROW_OVERHEAD_BYTES * quads, tableBytes));
      bufferBytes =
          Stream.concat(wanted.stream(), stored.stream())
              .mapToLong(each -> each.bytesToRead(index))
              .max()
              .orElse(0);
      Counts counts = Counts.NONE;
      for (int pass = 0; pass < passes; pass++) {
        // A row has the length of each term too, and parts are not quite equal.
        long textBytes =
            (bytes + 5 * quads) / passes * 33 / 32 + (passes > 1 ? bufferBytes / 3 : 0);
        if (bufferBytes > 0) {
          // A thread that waits for room holds none, so that others can go on.
          memory.resize(0);
        }
        memory.resizePatiently(bufferBytes + textBytes + ROW_OVERHEAD_BYTES * quads / passes);
        TermTable table = new TermTable();
        table.makeRoom((int) (quads / passes), (int) textBytes);
        counts = counts.plus(compare(index, pass, passes, table));
      }
      return counts;
    }

    private long ofLargerSide(ToLongFunction<QuadPartitions> size) {
      return Math.max(wanted.stream().mapToLong(size).sum(), stored.stream().mapToLong(size).sum());
    }

    private Counts compare(int index, int pass, int passes, TermTable table) {
      LongConsumer growing =
          bytes -> memory.resizePatiently(bufferBytes + table.bytesHeld() + bytes);
      wanted.forEach(each -> each.read(index, new Interning(table, growing, pass, passes, null)));
      int wantedRows = table.size();
      if (wantedTriples != null) {
        census.add(table, wantedRows);
      }
      // Quads that are only stored join the table, so that each is deleted once.
      BitSet found = new BitSet(wantedRows + 1);
      stored.forEach(each -> each.read(index, new Interning(table, growing, pass, passes, found)));
      memory.insist(table.bytesHeld());
      Slice row = new Slice();
      for (int id = 1; id <= table.size(); id++) {
        if (whole || id > wantedRows || !found.get(id)) {
          table.read(id, row);
          rows.pass(row, id > wantedRows ? sinks.deleted : sinks.added);
        }
      }
      return new Counts(wantedRows, table.size() - wantedRows, table.size() - found.cardinality());
    }

    @Override
    public void close() {
      memory.close();
    }
  }

  @Override
  public void close() {
    wanted.forEach(QuadPartitions::close);
    forgetStored();
  }
}
