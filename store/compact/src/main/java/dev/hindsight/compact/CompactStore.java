package dev.hindsight.compact;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.Image;
import dev.hindsight.compact.memory.ImageFiles;
import dev.hindsight.compact.memory.ImageReader;
import dev.hindsight.compact.memory.ImageWriter;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.FoldPolicy;
import dev.hindsight.compact.table.Load;
import dev.hindsight.compact.table.Pairs;
import dev.hindsight.compact.table.Root;
import dev.hindsight.compact.table.Sight;
import dev.hindsight.compact.table.Sources;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.table.Times;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.compact.terms.TermMerge;
import dev.hindsight.core.Background;
import dev.hindsight.core.Clock;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Quads of many stores in memory, with versions of its own that count from 0. Any thread may call
 * it. Only {@link #view}, {@link #apply} and the sizes are fit for an event loop.
 */
public final class CompactStore implements AutoCloseable {
  /** A version stays readable for at least this long after the next. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAINTENANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** So few changes are cheap to keep, for readers of older versions. */
  private static final long FEW_CHANGE_BYTES = 64 << 10;

  private record Moment(long nanos, long version) {}

  private final Allocator allocator;
  private final Dictionary dictionary;
  private final Tables tables;
  private final FoldPolicy policy;
  private final Lifetime lifetime = new Lifetime(this::free);
  private final TextIndexHost text;
  private final Object addingTerms = new Object();

  private final Deque<Moment> moments = new ArrayDeque<>();

  /** About what share of the build's terms the dropped tables have left in use. */
  private volatile double termsInUse = 1;

  private CompactStore(Allocator allocator, Dictionary dictionary, Tables tables) {
    this.allocator = allocator;
    this.dictionary = dictionary;
    this.tables = tables;
    policy = new FoldPolicy(tables, Tables.MOST_CHANGE_BYTES);
    text = new TextIndexHost(dictionary, tables, lifetime);
  }

  /** Merges parts, none of them subtracted, into a store at version 0. */
  public static CompactStore build(List<Part> parts, Workers workers) {
    return build(parts, workers, true, _ -> {});
  }

  /**
   * The same. It often tells how much the store takes so far, and may be stopped by a throw.
   *
   * @param mixes whether it may spell terms in a way that needs level 2 to be read
   */
  public static CompactStore build(
      List<Part> parts, Workers workers, boolean mixes, LongConsumer checkBytes) {
    Allocator allocator = new Allocator();
    Runnable check =
        () -> {
          workers.checkCancelled().run();
          checkBytes.accept(allocator.bytes());
        };
    return build(
        parts,
        new Workers(workers.threads(), workers.spareThreads(), check),
        Tables.USUAL_CHUNK_ROWS,
        mixes,
        allocator);
  }

  static CompactStore build(List<Part> parts, Workers workers, int chunkRows) {
    return build(parts, workers, chunkRows, true, new Allocator());
  }

  private static CompactStore build(
      List<Part> parts, Workers workers, int chunkRows, boolean mixes, Allocator allocator) {
    if (parts.stream().anyMatch(Part::subtracted)) {
      throw new IllegalArgumentException("only a load subtracts");
    }
    try (TermMerge terms = termsOf(parts, workers)) {
      Dictionary dictionary = terms.build(allocator, mixes);
      Tables tables = new Tables(new Sources(), chunkRows, allocator);
      new Intake(parts, terms, tables, null, workers).run();
      return new CompactStore(allocator, dictionary, tables);
    } catch (RuntimeException | Error failure) {
      allocator.close();
      throw failure;
    }
  }

  private static TermMerge termsOf(List<Part> parts, Workers workers) {
    return new TermMerge(parts.stream().map(Part::quads).toList(), workers);
  }

  /** Reads what was {@linkplain #save saved}, and checks all of it. */
  public static CompactStore open(Path folder) throws IOException {
    try (Image image = ImageFiles.read(folder)) {
      return open(image);
    }
  }

  /** Takes over the memory of an image that was blank, and is now full. That stays readable. */
  public static CompactStore open(Image image) {
    ImageReader in = new ImageReader(image);
    Allocator allocator = image.allocator;
    CompactStore opened =
        new CompactStore(allocator, Dictionary.open(in, allocator), Tables.open(in, allocator));
    opened.termsInUse = in.record().real();
    Root root = opened.tables.current();
    opened.retain(root);
    image.releaseBy(() -> opened.release(root));
    return opened;
  }

  /**
   * Merges parts into the tables, where no view sees them until the load is {@linkplain #apply
   * applied}. It needs no more room than their new rows and terms take. A load that will not be
   * applied must be discarded.
   */
  public Load stage(List<Part> parts, Workers workers) {
    Load load = new Load();
    lifetime.enter();
    tables.reclaim();
    try (TermMerge terms = termsOf(parts, workers)) {
      synchronized (addingTerms) {
        terms.addTo(dictionary, allocator);
      }
      new Intake(parts, terms, tables, load, workers).run();
      return load;
    } catch (RuntimeException | Error failure) {
      tables.discard(load);
      throw failure;
    } finally {
      lifetime.leave();
    }
  }

  public void discard(Load load) {
    tables.discard(load);
  }

  /**
   * Changes one store's quads at the next version, which it returns. It clears first, then deletes,
   * then inserts. {@link ShardChange#EVERY_GRAPH} clears that store alone. The change's segments
   * are not read: they must have been staged as the load. After a failure the store must be given
   * up.
   */
  public long apply(int store, ShardChange change, @Nullable Load load) {
    lifetime.enter();
    try {
      synchronized (tables) {
        long version = tables.applied() + 1;
        if (load != null) {
          tables.commit(load, version);
        }
        change.clearedGraphs().forEach(graph -> clear(store, graph, version));
        change.deletes().forEach(quad -> delete(store, quad, version));
        Quad previous = null;
        for (Quad quad : change.inserts()) {
          insert(store, quad, previous, version);
          previous = quad;
        }
        tables.reached(version);
        return version;
      }
    } finally {
      lifetime.leave();
    }
  }

  private void clear(int store, Term graph, long version) {
    if (graph.equals(ShardChange.EVERY_GRAPH)) {
      tables.sources.clearStore(store, version, tables.oldestInUse());
      return;
    }
    int source = tables.sources.find(dictionary.find(graph), store);
    if (source != Sources.NONE) {
      tables.sources.clear(source, version, tables.oldestInUse());
    }
  }

  private void delete(int store, Quad quad, long version) {
    int source = tables.sources.find(dictionary.find(quad.graph()), store);
    int predicate = source == Sources.NONE ? 0 : dictionary.find(quad.predicate());
    int number = predicate == 0 ? -1 : tables.current().numberOf(predicate);
    int subject = number < 0 ? 0 : dictionary.find(quad.subject());
    int object = subject == 0 ? 0 : dictionary.find(quad.object());
    if (object != 0) {
      change(number, subject, object, Times.ofChange(version, false), source);
    }
  }

  private void insert(int store, Quad quad, @Nullable Quad previous, long version) {
    int graph = dictionary.intern(quad.graph());
    int subject = dictionary.intern(quad.subject());
    int source = tables.sources.plainFor(graph, store, 1, false);
    long time = Times.ofChange(version, true);
    change(
        tables.numberFor(dictionary.intern(quad.predicate())),
        subject,
        dictionary.intern(quad.object()),
        time,
        source);
    boolean isListed =
        previous != null
            && previous.subject().equals(quad.subject())
            && previous.graph().equals(quad.graph());
    if (!isListed && tables.sources.isIndexed(graph)) {
      tables.change(Tables.OF_GRAPHS, Pairs.of(graph, subject), time, source);
    }
  }

  private void change(int number, int subject, int object, long time, int source) {
    tables.change(number, Pairs.of(subject, object), time, source);
    tables.change(number + 1, Pairs.of(object, subject), time, source);
  }

  public long appliedVersion() {
    return tables.applied();
  }

  /**
   * The rows of a mask of stores at an applied version. Null if that is folded away, or it is
   * closed.
   */
  public @Nullable ShardView view(long version, long stores) {
    if (version > tables.applied()) {
      throw new IllegalArgumentException("version " + version + " is not applied");
    }
    if (!lifetime.tryEnter()) {
      return null;
    }
    Root root = tables.hold(version);
    if (root == null) {
      lifetime.leave();
      return null;
    }
    return new CompactView(
        root, dictionary.snapshot(), new Sight(tables.sources, version, stores), this);
  }

  /** For a root that the caller holds already. */
  void retain(Root root) {
    lifetime.enterAgain();
    root.tryRetain();
  }

  void release(Root root) {
    root.release();
    lifetime.leave();
  }

  /**
   * Folds older changes into their chunks, for up to half a second, and frees memory. Call it
   * often.
   */
  public void maintain() {
    maintain(() -> true);
  }

  /** The same. It asks before each fold, and stops at a no. */
  public void maintain(BooleanSupplier hasRoom) {
    long start = System.nanoTime();
    Runnable rest = Background.rests();
    maintain(
        false,
        () -> {
          boolean goesOn = System.nanoTime() - start < MAINTENANCE_NANOS;
          if (goesOn && tables.changeBytes() < 3 * Tables.MOST_CHANGE_BYTES / 2) {
            rest.run();
          }
          return goesOn && hasRoom.getAsBoolean();
        });
  }

  /** Folds everything, so that only the newest version is sure to stay readable. */
  public void settle() {
    tables.advanceHorizon(tables.applied());
    maintain(true, () -> true);
  }

  /** Folds everything up to an applied version. */
  public void settle(long version) {
    settle(version, () -> true);
  }

  /** The same. It asks before each fold, and stops at a no. */
  public void settle(long version, BooleanSupplier hasRoom) {
    tables.advanceHorizon(version);
    maintain(true, hasRoom);
  }

  private void maintain(boolean all, BooleanSupplier goesOn) {
    if (!lifetime.tryEnter()) {
      return;
    }
    try {
      synchronized (moments) {
        advanceHorizon();
        policy.fold(all, () -> !lifetime.isClosed() && goesOn.getAsBoolean());
        dictionary.pack();
        tables.reclaim();
      }
    } finally {
      lifetime.leave();
    }
  }

  private void advanceHorizon() {
    long now = Clock.nanos();
    // Where changes take too much heap, only the last moments' versions are kept.
    boolean crowded =
        tables.changeBytes() > Math.max(FEW_CHANGE_BYTES, 2 * Tables.MOST_CHANGE_BYTES);
    while (!moments.isEmpty() && (crowded || now - moments.getFirst().nanos >= KEPT_NANOS)) {
      tables.advanceHorizon(moments.removeFirst().version);
    }
    moments.add(new Moment(now, tables.applied()));
  }

  /**
   * False once changes come faster than they are folded, so that a caller should hold more back.
   */
  public boolean isKeepingUp() {
    return tables.changeBytes() < 4 * Tables.MOST_CHANGE_BYTES;
  }

  /**
   * Removes some stores' rows of some predicates, which must get no change after an applied
   * version. Earlier versions cease to be readable.
   *
   * @param stores gives a predicate's mask
   */
  public void drop(ToLongFunction<Term> stores, long version) {
    long before = tableBytes();
    forEachPredicate(
        (predicate, number) -> {
          long mask = stores.applyAsLong(predicate);
          if (mask != 0) {
            tables.drop(number, mask, version);
            tables.drop(number + 1, mask, version);
          }
        });
    long after = tableBytes();
    if (after < before) {
      termsInUse = termsInUse * after / before;
    }
  }

  private long tableBytes() {
    return bytesByPredicate().values().stream().mapToLong(Long::longValue).sum();
  }

  /** What the tables of each predicate take, without their terms. */
  public Map<Term, Long> bytesByPredicate() {
    Map<Term, Long> bytes = new HashMap<>();
    forEachPredicate(
        (predicate, number) ->
            bytes.put(
                predicate,
                tables.current().table(number).bytes()
                    + tables.current().table(number + 1).bytes()));
    return bytes;
  }

  private void forEachPredicate(BiConsumer<Term, Integer> action) {
    lifetime.enter();
    try {
      Root root = tables.current();
      Dictionary.Snapshot terms = dictionary.snapshot();
      Slice predicate = new Slice();
      for (int number = Tables.FIRST_OF_PREDICATES; number < root.count(); number += 2) {
        terms.read(root.table(number).predicate, predicate);
        action.accept(predicate.toTerm(), number);
      }
    } finally {
      lifetime.leave();
    }
  }

  /** All its memory, in the heap and outside, with what only open views still need. */
  public long bytes() {
    return isReleased() ? 0 : allocator.bytes() + dictionary.heapBytes() + tables.heapBytes();
  }

  /** The part of that which replaced chunks take until their views are closed. */
  public long retiredBytes() {
    return tables.retiredBytes();
  }

  public Readers readers() {
    return new Readers(tables, lifetime);
  }

  /** A count that includes its memory, less the chunks that are replaced or being rewritten. */
  public long withoutReplaced(LongSupplier count) {
    // No chunk is replaced or freed between the two counts.
    synchronized (tables) {
      return withoutRewritten(count) - tables.retiredBytes();
    }
  }

  /**
   * A count that includes its memory, less the chunks that are there twice while they are
   * rewritten.
   */
  public long withoutRewritten(LongSupplier count) {
    long before = tables.rewrittenBytes();
    return count.getAsLong() - Math.max(before, tables.rewrittenBytes());
  }

  /**
   * What the terms that came after the build take. They are slower to sort, and some may be unused.
   * To that comes a guess at the terms of dropped tables, and what loads have left for each of
   * their graphs.
   */
  public long wornBytes() {
    return dictionary.laterBytes()
        + tables.sources.stagedBytes()
        + (long) ((1 - termsInUse) * dictionary.firstBytes());
  }

  /** Durably saves its newest version in a folder, and lists the files. One thread at a time. */
  public List<Path> save(Path folder) throws IOException {
    try (Image image = image()) {
      return ImageFiles.save(image, folder);
    }
  }

  /** Its newest version. Like a view, it holds the chunks that are replaced until it is closed. */
  public Image image() {
    lifetime.enter();
    Root root;
    long version;
    synchronized (tables) {
      version = tables.applied();
      root = requireNonNull(tables.hold(version));
    }
    try (ImageWriter out = new ImageWriter()) {
      // The sources come first, since one that is staged meanwhile may name a new term.
      Encoder sources = tables.sources.encode(version);
      dictionary.snapshot().save(out);
      tables.save(root, version, sources, out);
      out.record(new Encoder().real(termsInUse));
      return out.finish(allocator, () -> release(root));
    } catch (RuntimeException | Error failure) {
      release(root);
      throw failure;
    }
  }

  public TextIndexHost text() {
    return text;
  }

  private void free() {
    text.indexes().reclaim();
    allocator.close();
  }

  /** Whether it is closed, and no view or work uses it any more. */
  public boolean isReleased() {
    return !lifetime.hasUsers();
  }

  /** Open views stay readable. */
  @Override
  public void close() {
    lifetime.close(text.indexes()::stop);
  }
}
