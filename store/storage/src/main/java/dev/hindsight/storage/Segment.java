package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.quads.ShardChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * A layer in a file, read from {@link SegmentMemory}. The body is the {@link Dictionary}, the
 * forward and backward {@link Adjacency}, the {@link GraphIndex}, the metadata that locates them
 * and lists the graphs, and eight bytes giving the metadata's position. The memory lasts until the
 * last holder releases it, even if the file goes.
 */
final class Segment implements Layer {
  static final int MARKER = 0x47455348; // "HSEG"
  static final String SUFFIX = ".segment";

  private static final long SCRUB_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  final Path path;
  final int checksum;
  final long bytes;
  final long openedNanos = Time.nanos();

  /** Whether all rows count as deletions: the file was subtracted, not added. */
  final boolean negated;

  final SegmentBody body;
  final Dictionary dictionary;
  final Adjacency forward;
  final Adjacency backward;
  final SegmentGraphs graphs;

  /** Null for one graph, and in a file that was written without. */
  final @Nullable GraphIndex graphIndex;

  final int[] graphOrdinals;
  final long rowCount;
  final boolean hasDeletions;
  final boolean repeatsTriples;

  private final boolean hasClears;
  private final boolean clearsAll;

  /** By predicate's part, its distinct triples once someone has counted them, and until then 0. */
  final AtomicIntegerArray tripleCounts;

  final SegmentBytes file;

  private final AtomicInteger holders = new AtomicInteger(1);

  private volatile FileTime checkedStamp;
  private volatile long checkedNanos = Time.nanos();

  private Segment(Path path, boolean negated, int checksum, SegmentBytes file) throws IOException {
    this.path = path;
    this.negated = negated;
    this.checksum = checksum;
    this.file = file;
    checkedStamp = stamp();
    bytes = file.size() + StoredFile.FOOTER_BYTES;
    Decoder metadata = SegmentBody.metadataOf(file);
    body = SegmentBody.read(file, metadata);
    dictionary = body.dictionary();
    forward = body.forward();
    backward = body.backward();
    tripleCounts = new AtomicIntegerArray(forward.parts.length);
    graphs = body.graphs();
    hasDeletions = metadata.bool() || negated;
    repeatsTriples = metadata.bool();
    graphIndex = metadata.hasMore() ? new GraphIndex(file, metadata) : null;
    graphOrdinals = graphs.ordinals;
    rowCount = graphs.rowCount();
    hasClears = !graphs.cleared.isEmpty();
    Term every = ShardChange.EVERY_GRAPH;
    clearsAll =
        hasClears
            && isCleared(
                dictionary.find(every.hash(), every.bytes(), 0, every.bytes().length, new Slice()));
  }

  /** Checks a file in full, makes it durable and loads it. The caller is its one holder. */
  static Segment open(Path path, boolean negated) throws IOException {
    return open(path, negated, true);
  }

  /**
   * Like {@link #open}, for a load's segment. It leaves spare memory to the merge that will replace
   * it.
   */
  static Segment openLoaded(Path path, boolean negated) throws IOException {
    return open(path, negated, false);
  }

  private static Segment open(Path path, boolean negated, boolean lasting) throws IOException {
    int checksum = StoredFile.check(path, MARKER);
    return open(path, negated, checksum, SegmentMemory.open(path, checksum, lasting));
  }

  /** Checks a file that is only to be lent. */
  static Segment openPaged(Path path, boolean negated) throws IOException {
    int checksum = StoredFile.check(path, MARKER);
    return open(path, negated, checksum, SegmentMemory.openPaged(path, checksum));
  }

  /** Checks a file that is only copied out, piece by piece. */
  static Segment openToPassOn(Path path, boolean negated) throws IOException {
    int checksum = StoredFile.check(path, MARKER);
    return open(path, negated, checksum, SegmentMemory.openToPassOn(path, checksum));
  }

  private static Segment open(Path path, boolean negated, int checksum, SegmentBytes file)
      throws IOException {
    try {
      return new Segment(path, negated, checksum, file);
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  static long rowsIn(List<Segment> segments) {
    return segments.stream().mapToLong(segment -> segment.rowCount).sum();
  }

  static Path newPath(Path directory) {
    return directory.resolve(UUID.randomUUID() + SUFFIX);
  }

  @Override
  public void retain() {
    holders.incrementAndGet();
  }

  /** Fails only if every holder has let go. */
  boolean tryRetain() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  @Override
  public void release() {
    if (holders.decrementAndGet() == 0) {
      // Freeing a copy stops every thread briefly, and the last holder may be an event loop.
      StorageThreads.THREADS.execute(file::close);
    }
  }

  boolean isPaged() {
    return file instanceof PagedFile;
  }

  /** See {@link SegmentBytes#retire}. */
  void retire() {
    file.retire();
  }

  void verify() throws IOException {
    HindsightException damage = file.damage();
    if (damage != null) {
      throw damage;
    }
    FileTime stamp = stamp();
    if (StoredFile.check(path, MARKER) != checksum) {
      throw StoredFile.damaged(path, "it was replaced");
    }
    checkedStamp = stamp;
    checkedNanos = Time.nanos();
  }

  /** Whether a read has failed, the file was touched, or it has gone unchecked for long. */
  boolean isDue() throws IOException {
    return file.damage() != null
        || !stamp().equals(checkedStamp)
        || Time.nanos() - checkedNanos > SCRUB_INTERVAL_NANOS;
  }

  private FileTime stamp() throws IOException {
    return Files.exists(path) ? Files.getLastModifiedTime(path) : FileTime.fromMillis(0);
  }

  @Override
  public int termCount() {
    return dictionary.size();
  }

  @Override
  public int find(long hash, byte[] array, int offset, int length, Slice scratch) {
    return dictionary.find(hash, array, offset, length, scratch);
  }

  @Override
  public void read(int ordinal, Slice into) {
    dictionary.read(ordinal, into);
  }

  @Override
  public Mention mention(int subject, int predicate, int object, int graph) {
    int row =
        forward.findRow(predicate, subject, object, Arrays.binarySearch(graphOrdinals, graph));
    if (row < 0) {
      return Mention.NONE;
    }
    return isDeletion(forward.tag(row)) ? Mention.DELETED : Mention.INSERTED;
  }

  boolean isDeletion(int tag) {
    return negated || (tag & 1) != 0;
  }

  @Override
  public boolean hasClears() {
    return hasClears;
  }

  @Override
  public boolean clearsAll() {
    return clearsAll;
  }

  @Override
  public boolean clears(int graph) {
    return clearsAll || isCleared(graph);
  }

  private boolean isCleared(int graph) {
    int number = graphs.numberOf(graph);
    return number >= 0 && graphs.cleared.get(number);
  }

  @Override
  public boolean mayHaveRowsIn(int graph) {
    int number = graphs.numberOf(graph);
    return number >= 0 && graphs.rows[number] > 0;
  }

  @Override
  public SegmentRows rows() {
    return new SegmentRows(this);
  }
}
