package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Segments that another node reads piece by piece, with {@link RemoteSegments}. Nothing is
 * rewritten for it: it is told which of their rows later ones delete or clear. Every byte is
 * checked as it is for a query. For any thread; methods block.
 */
public final class LentSegments implements AutoCloseable {
  /** Encrypting a reply holds an event loop at both ends. */
  static final int MOST_READ_BYTES = 128 << 10;

  /**
   * What a reader must be told of a segment.
   *
   * @param subtracted whether a load deletes its rows
   * @param cleared the numbers of its graphs that a later segment clears
   * @param hasDeletedRows whether a later segment may delete some of its rows
   */
  public record Outline(long length, boolean subtracted, BitSet cleared, boolean hasDeletedRows) {
    public void encode(Encoder out) {
      out.number(length).bool(subtracted).bytes(cleared.toByteArray()).bool(hasDeletedRows);
    }

    public static Outline decode(Decoder in) {
      return new Outline(in.number(), in.bool(), BitSet.valueOf(in.bytes()), in.bool());
    }
  }

  private static final class Offered {
    final Segment segment;
    final Outline outline;
    private final List<Segment> later;
    private byte @Nullable [] deletedRows;

    // What was last asked for. All readers of a loan want the same predicates.
    private int[] predicates = {};
    private byte[] usedTerms = {};

    Offered(Segment segment, BitSet cleared, List<Segment> later) {
      this.segment = segment;
      this.later = later;
      boolean deleting = later.stream().anyMatch(each -> each.hasDeletions);
      outline = new Outline(segment.file.size(), segment.negated, cleared, deleting);
    }

    synchronized byte[] deletedRows() {
      deletedRows = deletedRows == null ? DeletedRows.of(segment, later) : deletedRows;
      return deletedRows;
    }

    synchronized byte[] usedTerms(int[] wanted) {
      if (!Arrays.equals(wanted, predicates)) {
        if (Arrays.stream(wanted).anyMatch(each -> segment.forward.findPart(each) < 0)) {
          throw Decoder.malformed("a segment lacks a predicate that was asked for");
        }
        usedTerms = segment.body.termsOf(wanted, outline.cleared);
        predicates = wanted;
      }
      return usedTerms;
    }
  }

  /** Oldest first. */
  private final List<Segment> held = new ArrayList<>();

  private final List<Offered> offered = new ArrayList<>();
  private boolean closed;

  private LentSegments() {}

  /** The files of one change. */
  public static LentSegments of(List<Path> subtracted, List<Path> added) throws IOException {
    LentSegments lent = new LentSegments();
    try {
      for (Path file : Stream.concat(subtracted.stream(), added.stream()).toList()) {
        lent.held.add(Segment.openToPassOn(file, lent.held.size() < subtracted.size()));
        lent.offered.add(new Offered(lent.held.getLast(), new BitSet(), List.of()));
      }
      return lent;
    } catch (IOException | RuntimeException failure) {
      lent.close();
      throw failure;
    }
  }

  /** What a stack holds. None of it is subtracted. */
  static LentSegments of(Stack stack, Path scratch) throws IOException {
    LentSegments lent = new LentSegments();
    try {
      for (int level = stack.layers.length - 1; level >= stack.floor(); level--) {
        Segment segment = hold(stack, level, scratch);
        List<Segment> later = List.copyOf(lent.held);
        if (segment != null) {
          lent.held.addFirst(segment);
          if (!segment.negated) {
            lent.offered.addFirst(new Offered(segment, cleared(stack, level, segment), later));
          }
        }
      }
      return lent;
    } catch (IOException | RuntimeException failure) {
      lent.close();
      throw failure;
    }
  }

  /** A layer as a segment, or null for a delta with nothing in it. */
  private static @Nullable Segment hold(Stack stack, int level, Path scratch) throws IOException {
    if (stack.layers[level] instanceof Segment segment) {
      segment.retain();
      return segment;
    }
    SortedQuads rows = new SortedQuads(DurableState.survivors(stack, level));
    if (rows.outline().termCount() == 0) {
      return null;
    }
    Path file = SegmentWriter.write(scratch, rows);
    try {
      return Segment.openPaged(file, false);
    } finally {
      Files.delete(file);
    }
  }

  private static BitSet cleared(Stack stack, int level, Segment segment) {
    BitSet cleared = new BitSet();
    Slice name = new Slice();
    Slice scratch = new Slice();
    int graphs = stack.clearsAbove(level) ? segment.graphOrdinals.length : 0;
    for (int number = 0; number < graphs; number++) {
      segment.read(segment.graphOrdinals[number], name);
      int id = stack.terms.find(name.array(), name.offset(), name.length(), scratch);
      cleared.set(number, stack.clears(level + 1, stack.layers.length, id));
    }
    return cleared;
  }

  public List<Outline> outlines() {
    return offered.stream().map(each -> each.outline).toList();
  }

  /** Some bytes of a segment, by its place among the outlines, or of its {@link DeletedRows}. */
  public byte[] read(int number, boolean deletedRows, long offset, int length) {
    Offered wanted = offered.get(number);
    int most = Math.min(length, MOST_READ_BYTES);
    retainAll();
    try {
      if (deletedRows) {
        return Arrays.copyOfRange(wanted.deletedRows(), (int) offset, (int) offset + most);
      }
      byte[] bytes = new byte[most];
      wanted.segment.file.copy(offset, bytes, 0, most);
      return bytes;
    } finally {
      held.forEach(Segment::release);
    }
  }

  /**
   * Says which of a segment's terms the rows of some predicates use. The answer may be long, so
   * this gives its whole length, and then a piece of it.
   *
   * @param predicates their ordinals in the segment
   */
  public byte[] readUsedTerms(int number, int[] predicates, int offset) {
    retainAll();
    try {
      byte[] all = offered.get(number).usedTerms(predicates);
      int length = Math.min(MOST_READ_BYTES, all.length - offset);
      return new Encoder().number(all.length).raw(all, offset, length).toBytes();
    } finally {
      held.forEach(Segment::release);
    }
  }

  private synchronized void retainAll() {
    if (closed) {
      throw new HindsightException(ErrorCode.NOT_READY, "those segments are no longer lent");
    }
    held.forEach(Segment::retain);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      held.forEach(Segment::release);
    }
  }
}
