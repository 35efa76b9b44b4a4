package dev.hindsight.compact;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.Image;
import dev.hindsight.compact.memory.ImageFiles;
import dev.hindsight.compact.memory.ImageReader;
import dev.hindsight.compact.memory.ImageWriter;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.compact.table.Root;
import dev.hindsight.compact.table.Sources;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.table.Visibility;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.compact.terms.TermMerge;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Quads of many stores in memory, with versions of its own that count from 0. Any thread may call
 * it. Only {@link #view}, {@link #apply} and the sizes are fit for an event loop.
 */
public final class CompactStore implements AutoCloseable {
  private final Allocator allocator;
  private final Dictionary dictionary;
  private final Tables tables;
  private final ChangeApplier applier;
  private final Compactor compactor;
  private final ReferenceCount referenceCount = new ReferenceCount(this::free);
  private final TextIndexHost text;
  private final Object addingTerms = new Object();

  /** About what share of the build's terms the dropped tables have left in use. */
  private volatile double termsInUse = 1;

  private CompactStore(Allocator allocator, Dictionary dictionary, Tables tables) {
    this.allocator = allocator;
    this.dictionary = dictionary;
    this.tables = tables;
    applier = new ChangeApplier(dictionary, tables);
    compactor = new Compactor(dictionary, tables, referenceCount);
    text = new TextIndexHost(dictionary, tables, referenceCount);
  }

  /** Often hears what a build takes so far, and may stop it by a throw. */
  public interface SizeCheck {
    /** The working bytes are its tables of ids, which it needs only until it ends. */
    void check(long storeBytes, long workingBytes);
  }

  /** Merges parts, none of them subtracted, into a store at version 0. */
  public static CompactStore build(List<Part> parts, Workers workers) {
    return build(parts, workers, true, (_, _) -> {});
  }

  /**
   * Merges parts into a store at version 0, within some room.
   *
   * @param mixes whether it may spell terms in a way that needs level 2 to be read
   */
  public static CompactStore build(
      List<Part> parts, Workers workers, boolean mixes, SizeCheck room) {
    return build(parts, workers, Tables.USUAL_CHUNK_ROWS, mixes, room);
  }

  static CompactStore build(List<Part> parts, Workers workers, int chunkRows) {
    return build(parts, workers, chunkRows, true, (_, _) -> {});
  }

  private static CompactStore build(
      List<Part> parts, Workers threads, int chunkRows, boolean mixes, SizeCheck room) {
    if (parts.stream().anyMatch(Part::subtracted)) {
      throw new IllegalArgumentException("only a load subtracts");
    }
    Allocator allocator = new Allocator();
    AtomicReference<LongSupplier> working = new AtomicReference<>(() -> 0);
    Runnable check =
        () -> {
          threads.checkCancelled().run();
          room.check(allocator.bytes(), working.get().getAsLong());
        };
    Workers workers = threads.checking(check);
    try (TermMerge terms = termsOf(parts, workers)) {
      working.set(terms::bytes);
      Dictionary dictionary = terms.build(allocator, mixes);
      Tables tables = new Tables(new Sources(), chunkRows, allocator);
      new BulkInsert(parts, terms, tables, allocator, null, workers).run();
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
    CompactStore opened;
    try (Image image = ImageFiles.read(folder)) {
      opened = open(image);
    }
    opened.text.restore(folder);
    return opened;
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
    referenceCount.enter();
    tables.reclaim();
    try (TermMerge terms = termsOf(parts, workers)) {
      synchronized (addingTerms) {
        terms.addTo(dictionary, allocator);
      }
      new BulkInsert(parts, terms, tables, allocator, load, workers).run();
      return load;
    } catch (RuntimeException | Error failure) {
      tables.discard(load);
      throw failure;
    } finally {
      referenceCount.leave();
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
    referenceCount.enter();
    try {
      return applier.apply(store, change, load);
    } finally {
      referenceCount.leave();
    }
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
    if (!referenceCount.tryEnter()) {
      return null;
    }
    Root root = tables.hold(version);
    if (root == null) {
      referenceCount.leave();
      return null;
    }
    return new CompactView(
        root, dictionary.snapshot(), new Visibility(tables.sources, version, stores), this);
  }

  /** For a root that the caller holds already. */
  void retain(Root root) {
    referenceCount.enterAgain();
    root.tryRetain();
  }

  void release(Root root) {
    root.release();
    referenceCount.leave();
  }

  /**
   * Folds older changes into their chunks, for up to half a second, and frees memory. Call it
   * often.
   */
  public void maintain() {
    maintain(() -> true);
  }

  /**
   * Folds older changes into their chunks, and frees memory. It asks before each fold, and stops at
   * a no.
   */
  public void maintain(BooleanSupplier hasRoom) {
    compactor.foldSome(hasRoom);
  }

  /** Folds everything, so that only the newest version is sure to stay readable. */
  public void settle() {
    settle(tables.applied());
  }

  /** Folds everything up to an applied version. */
  public void settle(long version) {
    settle(version, () -> true);
  }

  /** Folds everything up to an applied version. It asks before each fold, and stops at a no. */
  public void settle(long version, BooleanSupplier hasRoom) {
    compactor.foldAll(version, hasRoom);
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
   * @param beforeChunk may wait for room. After a throw the store must be given up
   */
  public void drop(ToLongFunction<Term> stores, long version, Runnable beforeChunk) {
    long before = tableBytes();
    forEachPredicate(
        (predicate, number) -> {
          long mask = stores.applyAsLong(predicate);
          if (mask != 0) {
            tables.drop(number, mask, version, beforeChunk);
            tables.drop(number + 1, mask, version, beforeChunk);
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
    referenceCount.enter();
    try {
      Root root = tables.current();
      Dictionary.Snapshot terms = dictionary.snapshot();
      Slice predicate = new Slice();
      for (int number = Tables.FIRST_OF_PREDICATES; number < root.count(); number += 2) {
        terms.read(root.table(number).predicate, predicate);
        action.accept(predicate.toTerm(), number);
      }
    } finally {
      referenceCount.leave();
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
    return new Readers(tables, referenceCount);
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
      List<Path> files = ImageFiles.save(image, folder);
      text.save(folder);
      return files;
    }
  }

  /** Its newest version. Like a view, it holds the chunks that are replaced until it is closed. */
  public Image image() {
    referenceCount.enter();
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
    return !referenceCount.hasUsers();
  }

  /** Open views stay readable. */
  @Override
  public void close() {
    referenceCount.close(text.indexes()::stop);
  }
}
