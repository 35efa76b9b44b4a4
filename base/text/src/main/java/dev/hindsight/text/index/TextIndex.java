package dev.hindsight.text.index;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of one scope as it grows. A new object waits in a batch, where every search takes it
 * for a candidate. A full batch becomes a generation of segments, and generations of like size are
 * merged. Nothing that blocks is done under its lock.
 */
final class TextIndex implements ObjectWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(TextIndex.class);

  /** Each search spends about a microsecond on each id that waits. */
  private static final int BATCH_IDS = 128;

  /** A generation is merged with the smaller ones unless it has so many times their terms. */
  private static final int GENERATION_GROWTH = 3;

  private record Generation(List<Segment> tiers) {
    long size() {
      return tiers.stream().mapToLong(Segment::size).sum();
    }
  }

  /** Ids that are in no segment yet. */
  private static final class Batch {
    /** Those that a reader may meet. It is only added to. */
    int[] visible = new int[BATCH_IDS];

    int count;

    /** All ids of a load, which no reader meets unless another write has them too. */
    @Nullable IdSet staged;

    final Set<Integer> shared = new HashSet<>();

    void add(int id) {
      visible = ArrayUtil.grow(visible, count + 1);
      visible[count++] = id;
    }

    IntsRef visible() {
      return new IntsRef(visible, 0, count);
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private final Corpus corpus;
  private final IndexScope scope;
  private final SegmentFactory segmentFactory;
  private final Executor threads;
  private final LongAdder written = new LongAdder();
  private volatile boolean dropped;
  private volatile long firstVersion = Long.MAX_VALUE;

  // Under the lock.
  private final IdSet known = new IdSet();
  private final List<Generation> generations = new ArrayList<>();
  private final Set<Generation> merging = new HashSet<>();
  private final List<Batch> beingWritten = new ArrayList<>();
  private final List<Segment> retired = new ArrayList<>();
  private Batch open = new Batch();
  private boolean flushing;
  private int working;

  TextIndex(Corpus corpus, IndexScope scope, Path folder, Semaphore heapText, Executor threads) {
    this.corpus = corpus;
    this.scope = scope;
    this.threads = threads;
    segmentFactory = new SegmentFactory(corpus, folder, heapText, this::checkWanted);
  }

  /** Takes back the saved segments that are still good, before it is built. It blocks. */
  void restore(List<Path> files) {
    List<Segment> read = new ArrayList<>();
    for (Path file : files) {
      try {
        read.add(SegmentArchive.read(file, segmentFactory));
      } catch (IOException | RuntimeException unusable) {
        LOG.info("A part of a text index is written anew, since {}: {}", file, unusable.toString());
        Folders.deleteOrWarn(file);
      }
    }
    read.sort(Comparator.comparingInt(Segment::size).reversed());
    adopt(read);
  }

  /** A crash may have left both a merged segment and those that it was made of. */
  private synchronized void adopt(List<Segment> largestFirst) {
    List<Segment> tiers = new ArrayList<>();
    List<Segment> small = new ArrayList<>();
    for (Segment segment : largestFirst) {
      if (segment.allIds().anyMatch(known::contains)) {
        retire(new Generation(List.of(segment)));
      } else {
        segment.allIds().forEach(known::add);
        // A small one is a generation by itself, so that later merges take it in.
        (segment.size() < SegmentFactory.LEAST_TIER ? small : tiers).add(segment);
      }
    }
    small.forEach(segment -> generations.add(new Generation(List.of(segment))));
    if (!tiers.isEmpty()) {
      generations.add(new Generation(tiers));
    }
  }

  /** Its segments, which the caller must release. */
  synchronized List<Segment> hold() {
    List<Segment> segments = segments();
    segments.forEach(Segment::retain);
    return segments;
  }

  /** Indexes what is there, and follows what comes. It blocks. */
  void build() {
    attempt(
        () -> {
          IdSet present = new IdSet();
          long version = corpus.watch(scope, id -> claim(id, present), this);
          publish(segmentFactory.write(present::forEach), null, List.of());
          firstVersion = version;
        });
    if (dropped) {
      corpus.unwatch(this);
    }
  }

  @Override
  public synchronized void written(int object) {
    if (isNew(object)) {
      open.add(object);
      flushIfFull();
    }
  }

  /** A load's terms are indexed before it commits, so no search has to test them one by one. */
  @Override
  public void staged(int[] objects) {
    if (objects.length < BATCH_IDS) {
      Arrays.stream(objects).forEach(this::written);
      return;
    }
    IdSet ids = new IdSet();
    Batch batch = new Batch();
    batch.staged = ids;
    synchronized (this) {
      beingWritten.add(batch);
    }
    attempt(
        () -> {
          Arrays.stream(objects).forEach(id -> claim(id, ids));
          publish(segmentFactory.write(ids::forEach), batch, List.of());
        });
  }

  private synchronized void claim(int id, IdSet own) {
    if (!own.contains(id) && isNew(id)) {
      own.add(id);
    }
  }

  /** If it is, the caller must index it. */
  private boolean isNew(int id) {
    if (known.add(id)) {
      return true;
    }
    for (Batch batch : beingWritten) {
      if (batch.staged != null && batch.staged.contains(id) && batch.shared.add(id)) {
        batch.add(id);
      }
    }
    return false;
  }

  private void flushIfFull() {
    if (!flushing && !dropped && open.count >= BATCH_IDS) {
      flushing = true;
      Batch full = open;
      open = new Batch();
      beingWritten.add(full);
      start(
          () -> {
            publish(
                segmentFactory.write(
                    each -> Arrays.stream(full.visible, 0, full.count).forEach(each)),
                full,
                List.of());
            synchronized (this) {
              flushing = false;
              flushIfFull();
            }
          });
    }
  }

  /** Puts segments in the place of the batch or the generations whose terms they have. */
  private synchronized void publish(
      List<Segment> tiers, @Nullable Batch batch, List<Generation> merged) {
    if (dropped) {
      retire(new Generation(tiers));
      return;
    }
    if (!tiers.isEmpty()) {
      generations.add(new Generation(tiers));
      written.add(generations.getLast().size());
    }
    beingWritten.remove(batch);
    generations.removeAll(merged);
    merged.forEach(this::retire);
    mergeIfMany();
  }

  private void retire(Generation generation) {
    merging.remove(generation);
    generation.tiers.forEach(Segment::release);
    retired.addAll(generation.tiers);
  }

  private void mergeIfMany() {
    List<Generation> idle =
        generations.stream()
            .filter(each -> !merging.contains(each))
            .sorted(Comparator.comparingLong(Generation::size))
            .toList();
    int count = 0;
    long smaller = 0;
    for (int at = 0; at < idle.size(); smaller += idle.get(at++).size()) {
      count = idle.get(at).size() < GENERATION_GROWTH * smaller ? at + 1 : count;
    }
    List<Generation> merged = idle.subList(0, count);
    List<Segment> parts = merged.stream().flatMap(each -> each.tiers.stream()).toList();
    if (count > 1) {
      merging.addAll(merged);
      start(
          () ->
              publish(
                  segmentFactory.write(each -> parts.forEach(part -> part.allIds().forEach(each))),
                  null,
                  merged));
    }
  }

  private void start(Work work) {
    try {
      threads.execute(() -> attempt(work));
    } catch (RejectedExecutionException stopping) {
      drop();
    }
  }

  /** Any failure costs the index, and nothing else. */
  private void attempt(Work work) {
    corpus.whileOpen(
        () -> {
          countWork(1);
          try {
            checkWanted();
            work.run();
          } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            if (!dropped) {
              LOG.warn("A text index is given up: {}", failure.toString());
              drop();
            }
          } finally {
            countWork(-1);
          }
        });
  }

  private synchronized void countWork(int more) {
    working += more;
  }

  private void checkWanted() {
    if (dropped) {
      throw new CancellationException();
    }
  }

  /**
   * For a reader whose version has been applied. Null unless it has all objects of that version.
   */
  synchronized @Nullable IndexSnapshot snapshot(long version) {
    if (dropped || version < firstVersion) {
      return null;
    }
    List<IntsRef> waiting = new ArrayList<>(List.of(open.visible()));
    beingWritten.forEach(batch -> waiting.add(batch.visible()));
    return new IndexSnapshot(hold(), waiting, corpus.terms());
  }

  private List<Segment> segments() {
    List<Segment> segments = new ArrayList<>();
    generations.forEach(each -> segments.addAll(each.tiers));
    return segments;
  }

  boolean isReady() {
    return !dropped && firstVersion != Long.MAX_VALUE;
  }

  boolean isDropped() {
    return dropped;
  }

  synchronized int size() {
    return known.size();
  }

  /** With what only open snapshots still need. */
  synchronized long bytes() {
    return known.bytes()
        + Stream.concat(segments().stream(), retired.stream()).mapToLong(each -> each.bytes).sum();
  }

  /** How many terms it has written since it was last asked, some of them several times. */
  long takeWritten() {
    return written.sumThenReset();
  }

  /** Open snapshots stay readable. */
  synchronized void drop() {
    dropped = true;
    corpus.unwatch(this);
    generations.forEach(this::retire);
    generations.clear();
  }

  /** Frees the segments that nobody reads any more, and says whether nothing at all is left. */
  boolean reclaim() {
    List<Segment> unused;
    synchronized (this) {
      // A merge that has not noticed the drop may still be reading them.
      if (dropped && working > 0) {
        return false;
      }
      unused = new ArrayList<>(retired);
      retired.clear();
    }
    unused.removeIf(Segment::tryFree);
    synchronized (this) {
      retired.addAll(unused);
      return dropped && working == 0 && retired.isEmpty();
    }
  }
}
