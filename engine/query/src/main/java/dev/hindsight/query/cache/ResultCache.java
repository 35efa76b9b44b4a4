package dev.hindsight.query.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Footprint;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RowsNote;
import dev.hindsight.query.Served;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers a repeated query from memory when that is provably its answer at the query's snapshot: no
 * commit since has touched the result's {@link Footprint}, and the catalog still proves what its
 * {@link Dependence} needs. It must hear of every change, in order, before a query can see it.
 */
public final class ResultCache implements QueryRunner, MemoryAccount.Cache {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 6;
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  private static final int MAX_DEPENDENCE_BYTES = 4 << 20;

  /** A quick run on a copy takes less than recording it does, so one hit does not pay for that. */
  private static final int HITS_TO_PAY = 3;

  private static final long QUICK_NANOS = 1_000_000;

  /** Later writes do not matter to a version at which an entry is known to be the answer. */
  private static final long[] NO_REGIONS = {};

  /** Why a query had to run. */
  private enum Miss {
    /** It has not been seen lately. */
    NEW,
    /** It comes for the second time, or its result was evicted or could not be kept. */
    ABSENT,
    /** A commit may have changed its result. */
    WRITTEN;

    String metric() {
      return "hindsight_result_cache_misses_total{reason=\"%s\"}"
          .formatted(name().toLowerCase(Locale.ROOT));
    }
  }

  /** The shape is named by its id, so that no entry keeps a parsed query alive. */
  private record Key(String shape, List<Term> parameters, Dataset dataset, long stores) {
    long bytes() {
      return 200 + Terms.bytesHeldBy(parameters) + dataset.bytesHeld();
    }
  }

  /** A result, with its terms packed end to end. */
  private static final class Entry implements Terms {
    final int[][] columns;
    final int rows;
    final byte[] text;
    final int[] ends;
    final long[] regions;
    final String plan;
    final PlanSource source;
    final long firstVersion;

    /** A ledger that was rebuilt counts versions anew, but shares no summary with the old one. */
    final Summary summary;

    final Dependence dependence;
    final RowsNote note = new RowsNote();

    /** The newest version at which it is known to be the answer. */
    volatile long version;

    /** The hits that it has yet to have before its recording has paid. */
    int unpaidHits;

    Entry(Recorder recorder, long[] regions, Catalog catalog, Dependence dependence) {
      this.dependence = dependence;
      columns =
          Arrays.stream(recorder.columns)
              .map(column -> Arrays.copyOf(column, recorder.rows))
              .toArray(int[][]::new);
      rows = recorder.rows;
      ends = new int[recorder.terms.size() + 1];
      Encoder packed = new Encoder((int) recorder.terms.bytesUsed());
      Slice slice = new Slice();
      for (int id = 1; id < ends.length; id++) {
        recorder.terms.read(id, slice);
        ends[id] = packed.raw(slice.array(), slice.offset(), slice.length()).size();
      }
      text = packed.toBytes();
      this.regions = regions;
      unpaidHits =
          recorder.onCopy && Time.nanos() - recorder.startNanos < QUICK_NANOS ? HITS_TO_PAY : 1;
      plan = recorder.plan;
      source = recorder.source;
      summary = catalog.summary();
      firstVersion = catalog.version();
      version = firstVersion;
    }

    int bytes() {
      return 450
          + text.length
          + 4 * (ends.length + rows * columns.length)
          + 8 * regions.length
          + dependence.bytes();
    }

    @Override
    public int intern(byte[] array, int offset, int length) {
      throw new UnsupportedOperationException("a result takes no new terms");
    }

    @Override
    public void read(int id, Slice into) {
      into.set(text, ends[id - 1], ends[id] - ends[id - 1]);
    }
  }

  private final QueryRunner next;
  private final ToLongFunction<Catalog> barred;
  private final VisibleWrites writes = new VisibleWrites();
  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Key, Entry>weigher((key, entry) -> Math.toIntExact(key.bytes() + entry.bytes()))
          .build();

  /** A result is kept only from its second sighting on. */
  private final Doorkeeper doorkeeper = new Doorkeeper();

  private final Refills refills = new Refills();
  private final SharedWork<Key> running = new SharedWork<>();

  private final Cache<String, Optional<Dependence>> dependences =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_DEPENDENCE_BYTES)
          .<String, Optional<Dependence>>weigher(
              (_, known) -> known.map(Dependence::bytes).orElse(200))
          .build();

  private final LongAdder hits = new LongAdder();
  private final Map<Miss, LongAdder> misses = new EnumMap<>(Miss.class);
  private final LongAdder tooLarge = new LongAdder();
  private @Nullable Summary heard;
  private volatile long bytes;
  private volatile Consumer<Query> hitListener = _ -> {};

  /** {@code barred} gives the mask of the stores from which nothing may be kept. */
  public ResultCache(QueryRunner next, ToLongFunction<Catalog> barred) {
    this.barred = barred;
    this.next = next;
    for (Miss miss : Miss.values()) {
      misses.put(miss, new LongAdder());
    }
    MemoryAccount.PROCESS.include(this);
  }

  /** The listener hears of each query that is answered from here, on that query's thread. */
  public void reportHitsTo(Consumer<Query> listener) {
    hitListener = listener;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public void shed(long excess) {
    var eviction = entries.policy().eviction().orElseThrow();
    entries.invalidateAll(eviction.coldestWeighted(excess + 2L * MAX_ENTRY_BYTES).keySet());
    weigh();
  }

  private void weigh() {
    bytes = entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  public synchronized void changed(Change change, Catalog after) {
    writes.changed(change, after);
    dropIfUnrelated(after.summary());
  }

  public synchronized void jumped(Catalog to) {
    writes.jumped(to);
    dropIfUnrelated(to.summary());
  }

  /** No entry holds for a summary of another origin, and each would keep its own alive. */
  private void dropIfUnrelated(Summary now) {
    if (heard != null && !heard.hasSameOrigin(now)) {
      entries.invalidateAll();
      weigh();
    }
    heard = now;
  }

  /** How many queries were answered from memory. */
  public long hits() {
    return hits.sum();
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    Map<String, Number> all = new HashMap<>();
    all.put("hindsight_result_cache_hits_total", hits());
    misses.forEach((miss, count) -> all.put(miss.metric(), count.sum()));
    all.put("hindsight_result_cache_too_large_total", tooLarge.sum());
    all.put(
        "hindsight_result_cache_bytes",
        entries.policy().eviction().orElseThrow().weightedSize().orElseThrow());
    return all;
  }

  /**
   * A watch of all that a query may read, for an answer whose run has given none.
   *
   * @param before a catalog no newer than the answer
   */
  public Watch watch(Shape shape, Term[] parameters, Catalog before, long stores) {
    Optional<Dependence> steady = dependenceOf(shape);
    Dependence dependence = steady.orElseGet(() -> Dependence.of(QueryBlocks.of(shape)));
    Footprint footprint = dependence.atMost(parameters);
    dependence.addTo(footprint, before.summary());
    return new Watch(
        writes,
        dependence,
        footprint.isTooLarge() ? null : footprint.regions(),
        before,
        stores,
        steady.isPresent());
  }

  /** Empty if a shape's answers depend on more than the data. */
  private Optional<Dependence> dependenceOf(Shape shape) {
    Optional<Dependence> known = dependences.getIfPresent(shape.id());
    if (known == null) {
      // Outside the cache's lock, since a wide shape's outline lets other fibers run.
      known =
          Optional.of(QueryBlocks.of(shape))
              .filter(QueryBlocks::dependsOnDataAlone)
              .map(Dependence::of);
      dependences.put(shape.id(), known);
    }
    return known;
  }

  @Override
  public void run(Query query, ResultSink sink) {
    if (!query.cache() || query.baseline() || query.transaction() != null) {
      next.run(query, sink);
      return;
    }
    Key key =
        new Key(
            query.shape().id(), Arrays.asList(query.parameters()), query.dataset(), query.stores());
    Entry entry = entries.getIfPresent(key);
    if (entry != null && answers(entry, key, query, sink)) {
      return;
    }
    if (entry == null && !sink.wantsWatch() && !doorkeeper.again(key.hashCode())) {
      count(Miss.NEW);
      next.run(query, sink);
      return;
    }
    if (running.await(key, query, first -> willAnswer(first, query))) {
      entry = entries.getIfPresent(key);
      if (entry != null && answers(entry, key, query, sink)) {
        return;
      }
    }
    count(entry == null ? Miss.ABSENT : Miss.WRITTEN);
    if (sink.wantsWatch() || refills.isDue(key.hashCode())) {
      try (SharedWork<Key>.Lead lead = running.lead(key, query)) {
        fill(key, lead, sink);
      }
    } else {
      next.run(query, sink);
    }
  }

  /** Whether the result of an equal query that is running will be a later one's too. */
  private boolean willAnswer(Query first, Query later) {
    long version = first.catalog().version();
    Dependence dependence = dependenceOf(later.shape()).orElse(null);
    if (dependence == null || version >= later.catalog().version()) {
      return dependence != null && version == later.catalog().version();
    }
    Footprint footprint = dependence.atMost(later.parameters());
    dependence.addTo(footprint, later.catalog().summary());
    return writes.untouchedSince(version, footprint.regions(), later, dependence);
  }

  /** Gives the sink an entry's rows if they are the query's answer, and says whether they were. */
  private boolean answers(Entry entry, Key key, Query query, ResultSink sink) {
    long version = query.catalog().version();
    if (!entry.dependence.holdsAcross(entry.summary, query.catalog().summary(), query.stores())
        || entry.firstVersion > version
        || !writes.untouchedSince(
            entry.version,
            version <= entry.version ? NO_REGIONS : entry.regions,
            query,
            entry.dependence)) {
      return false;
    }
    entry.version = Math.max(entry.version, version);
    hits.increment();
    hitListener.accept(query);
    if (entry.unpaidHits > 0 && --entry.unpaidHits == 0) {
      refills.used(key.hashCode());
    }
    if (sink.wantsWatch()) {
      sink.watch(
          new Watch(
              writes, entry.dependence, entry.regions, query.catalog(), query.stores(), true));
    }
    sink.plan(entry.plan, entry.source);
    sink.served(Served.CACHE);
    if (entry.rows > 0) {
      sink.kept(entry.note);
      sink.rows(entry.columns, entry.rows, entry);
    }
    return true;
  }

  private void count(Miss miss) {
    requireNonNull(misses.get(miss)).increment();
  }

  private void fill(Key key, SharedWork<Key>.Lead lead, ResultSink sink) {
    Query query = lead.query();
    Query watched = query.watched();
    Footprint footprint = requireNonNull(watched.footprint());
    Recorder recorder;
    try (MemoryAccount.Holding memory = query.congestion().memory(MemoryAccount.PROCESS).open()) {
      recorder = new Recorder(sink, lead, footprint, query.shape().outputs().size(), memory);
      next.run(watched, recorder);
    }
    Catalog catalog = query.catalog();
    Dependence dependence = recorder.tooLarge ? null : dependenceOf(query.shape()).orElse(null);
    Footprint read = footprint;
    if (dependence != null) {
      dependence.addTo(read, catalog.summary());
      if (read.isTooLarge()) {
        read = dependence.atMost(query.parameters());
        dependence.addTo(read, catalog.summary());
      }
    }
    if (sink.wantsWatch() && dependence != null && !read.isTooLarge()) {
      sink.watch(new Watch(writes, dependence, read.regions(), catalog, query.stores(), true));
    }
    if (recorder.tooLarge
        || (dependence != null && read.isTooLarge())
        || key.bytes() > MAX_ENTRY_BYTES) {
      tooLarge.increment();
    } else if (dependence != null && (footprint.asked() & barred.applyAsLong(catalog)) == 0) {
      entries.put(key, new Entry(recorder, read.regions(), catalog, dependence));
      weigh();
      MemoryAccount.PROCESS.trimCaches();
    }
  }

  /** Passes a result on, and copies it while it is small. */
  private static final class Recorder implements ResultSink {
    final ResultSink sink;
    final SharedWork<Key>.Lead lead;
    final Footprint footprint;
    final MemoryAccount.Holding memory;
    final int[][] columns;
    final long startNanos = Time.nanos();
    TermTable terms = new TermTable();
    int rows;
    boolean tooLarge;
    boolean onCopy;
    String plan = "";
    PlanSource source = PlanSource.BASELINE;

    Recorder(
        ResultSink sink,
        SharedWork<Key>.Lead lead,
        Footprint footprint,
        int width,
        MemoryAccount.Holding memory) {
      this.lead = lead;
      this.memory = memory;
      this.sink = sink;
      this.footprint = footprint;
      columns = new int[width][0];
    }

    @Override
    public void plan(String id, PlanSource planSource) {
      plan = id;
      source = planSource;
      sink.plan(id, planSource);
    }

    @Override
    public void served(Served by) {
      onCopy = by == Served.COPY;
      sink.served(by);
    }

    @Override
    public void rows(int[][] more, int count, Terms theirs) {
      if (tooLarge || !copy(more, count, theirs)) {
        tooLarge = true;
        footprint.overflow();
        terms = new TermTable();
        Arrays.fill(columns, new int[0]);
        memory.close();
        lead.close();
      }
      rows += count;
      lead.beginsToAnswer();
      sink.rows(more, count, theirs);
    }

    /** Stops, and says false, at the first term that makes the result too large. */
    private boolean copy(int[][] more, int count, Terms theirs) {
      long idBytes = 4L * (rows + count) * columns.length;
      if (idBytes > MAX_ENTRY_BYTES) {
        return false;
      }
      Slice slice = new Slice();
      for (int i = 0; i < columns.length; i++) {
        columns[i] = Arrays.copyOf(columns[i], rows + count);
        int[][] alone = {more[i]};
        for (int row = 0; row < count; row++) {
          theirs.readAhead(alone, row, count);
          if (more[i][row] != Terms.UNBOUND) {
            theirs.read(more[i][row], slice);
            if (idBytes + terms.bytesUsed() + slice.length() > MAX_ENTRY_BYTES) {
              return false;
            }
            columns[i][rows + row] = terms.intern(slice.array(), slice.offset(), slice.length());
          }
        }
      }
      return memory.tryResize(idBytes + terms.bytesHeld());
    }

    @Override
    public boolean reset() {
      boolean done = sink.reset();
      if (done) {
        rows = 0;
        Arrays.fill(columns, new int[0]);
      }
      return done;
    }
  }
}
