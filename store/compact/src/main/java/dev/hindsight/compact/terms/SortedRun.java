package dev.hindsight.compact.terms;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.ImageReader;
import dev.hindsight.compact.memory.ImageWriter;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Terms in the order of their bytes, numbered from 0. Immutable. */
public final class SortedRun {
  private static final int PAGE_BITS = 10;
  private static final int WARMED = 32;
  private static final int MOST_FENCE_BYTES = 256;

  /** A piece that is no larger is soon in the cache if its terms are much read. */
  private static final int MOST_CACHED_BYTES = 24 << 10;

  final int count;
  final Symbols symbols;
  private final Piece[] pieces;

  /** By piece, the number of its first term; and then the count. */
  private final int[] starts;

  /** By piece, the start of its first term. */
  private final byte[][] fences;

  /** By piece, 1 if reading a term may miss the cache, and otherwise 0. */
  private final byte[] readsMemory;

  /** By page of numbers, the piece that has its first. */
  private final int[] pages;

  SortedRun(List<Blob> blobs, Symbols symbols) {
    this.symbols = symbols;
    pieces = blobs.stream().map(blob -> Piece.of(blob, symbols)).toArray(Piece[]::new);
    starts = new int[pieces.length + 1];
    fences = new byte[pieces.length][];
    readsMemory = new byte[pieces.length];
    Slice first = new Slice();
    for (int i = 0; i < pieces.length; i++) {
      starts[i + 1] = Math.addExact(starts[i], pieces[i].count);
      readsMemory[i] = (byte) (pieces[i].blob.bytes() > MOST_CACHED_BYTES ? 1 : 0);
      pieces[i].read(0, first);
      fences[i] = Arrays.copyOf(first.array(), Math.min(MOST_FENCE_BYTES, first.length()));
    }
    count = starts[pieces.length];
    pages = new int[Math.ceilDiv(count, 1 << PAGE_BITS)];
    for (int page = 0, piece = 0; page < pages.length; page++) {
      while (starts[piece + 1] <= page << PAGE_BITS) {
        piece++;
      }
      pages[page] = piece;
    }
  }

  private int pieceOf(int index) {
    int piece = pages[index >>> PAGE_BITS];
    while (starts[piece + 1] <= index) {
      piece++;
    }
    return piece;
  }

  void read(int index, Slice into) {
    int piece = pieceOf(index);
    pieces[piece].read(index - starts[piece], into);
  }

  /** Whether one of its terms begins with some bytes. The scratch slice is overwritten. */
  boolean hasPrefix(Slice prefix, Slice scratch) {
    for (int low = 0, high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      read(middle, scratch);
      scratch.set(scratch.array(), scratch.offset(), Math.min(scratch.length(), prefix.length()));
      int order = Slice.compare(scratch, prefix);
      if (order == 0) {
        return true;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return false;
  }

  int spell(int index, TermSpelling spelling, byte[] into, int at) {
    int piece = pieceOf(index);
    return pieces[piece].spell(index - starts[piece], spelling, into, at);
  }

  /**
   * Brings what reading some terms will read into the cache, and returns a sum of it. It overwrites
   * their numbers.
   */
  long warm(int[] indexes, int count) {

    int cold = 0;
    for (int i = 0; i < count; i++) {
      indexes[cold] = indexes[i];
      cold += readsMemory[pieceOf(indexes[i])];
    }
    if (cold < 2) {
      return 0;
    }
    int[] own = new int[Math.min(cold, WARMED)];
    long[] addresses = new long[own.length];
    long sum = 0;
    for (int from = 0; from < cold; from += WARMED) {
      int left = Math.min(WARMED, cold - from);
      for (int i = 0; i < left; i++) {
        own[i] = pieceOf(indexes[from + i]);
        indexes[i] = indexes[from + i] - starts[own[i]];
      }
      for (int step = 0; left > 0; step++) {
        int goOn = 0;
        for (int i = 0; i < left; i++) {
          own[goOn] = own[i];
          indexes[goOn] = indexes[i];
          addresses[goOn] = pieces[own[i]].addressOf(indexes[i], step);
          goOn += addresses[goOn] == 0 ? 0 : 1;
        }
        left = goOn;
        sum += Memory.touch(addresses, left);
      }
    }
    return sum;
  }

  /** A term's number, or -1. The scratch slice is overwritten. */
  int find(byte[] array, int offset, int length, Slice scratch) {
    if (count == 0) {
      return -1;
    }
    int low = 0;
    for (int size = pieces.length; size > 1; size -= size >>> 1) {
      low += startsAfter(low + (size >>> 1), array, offset, length, scratch) ? 0 : size >>> 1;
    }
    int index = pieces[low].find(array, offset, length, scratch);
    return index < 0 ? -1 : starts[low] + index;
  }

  private boolean startsAfter(int piece, byte[] array, int offset, int length, Slice scratch) {
    byte[] first = fences[piece];
    int end = first.length;
    if (end == MOST_FENCE_BYTES
        && length >= end
        && Arrays.equals(first, 0, end, array, offset, offset + end)) {
      pieces[piece].read(0, scratch);
      first = scratch.array();
      end = scratch.length();
    }
    return Arrays.compareUnsigned(first, 0, end, array, offset, offset + length) > 0;
  }

  long bytes() {
    return Arrays.stream(pieces).mapToLong(piece -> piece.blob.bytes()).sum();
  }

  /** The run that is saved before it may have the same symbols. */
  void save(ImageWriter out, @Nullable SortedRun previous) {
    boolean same = previous != null && previous.symbols == symbols;
    out.record(new Encoder().bytes(same ? new byte[0] : symbols.table()).number(pieces.length));
    for (Piece piece : pieces) {
      out.blob(piece.blob);
    }
  }

  static SortedRun open(ImageReader in, @Nullable SortedRun previous) {
    Decoder record = in.record();
    byte[] table = record.bytes();
    List<Blob> blobs = new ArrayList<>();
    for (int left = record.natural(); left > 0; left--) {
      blobs.add(in.blob());
    }
    return new SortedRun(
        blobs, table.length == 0 ? requireNonNull(previous).symbols : new Symbols(table));
  }

  /** Cuts terms that come in order into pieces. For one thread. */
  static final class Writer {
    private final Symbols.Matcher matcher;
    private final Allocator allocator;
    private final TermBuffer terms = new TermBuffer();
    private final BitBuffer out = new BitBuffer();
    private final NumberPiece.Writer numbers = new NumberPiece.Writer();
    private final List<Blob> blobs;

    private final boolean mixes;

    /**
     * Its pieces are added to a list.
     *
     * @param mixes whether it may write a {@link MixedPiece}
     */
    Writer(Symbols.Matcher matcher, Allocator allocator, List<Blob> blobs, boolean mixes) {
      this.mixes = mixes;
      this.matcher = matcher;
      this.allocator = allocator;
      this.blobs = blobs;
    }

    void add(Slice term) {
      add(term, terms.sharedWithLast(term));
    }

    /** Adds a term that shares so much with the one before it. */
    void add(Slice term, int shared) {
      terms.add(term, shared);
      if (terms.isFull()) {
        flush();
      }
    }

    void flush() {
      int text = 0;
      for (int from = 0, end; from < terms.count; from = end) {
        end = numbers.reach(terms, from);
        if (end - from >= NumberPiece.LEAST_TERMS) {
          writeText(text, from);
          writeNumbers(from, end);
          text = end;
        } else {
          end = Math.max(end, numbers.firstPossible(terms, from));
        }
      }
      writeText(text, terms.count);
      terms.count = 0;
    }

    private void writeText(int from, int to) {
      if (from < to) {
        blobs.add(blobOf(header -> TextPiece.write(terms, from, to, matcher, out, header)));
      }
    }

    private void writeNumbers(int from, int to) {
      Blob best = blobOf(header -> numbers.write(terms, from, to, out, header));
      // Under two bits for each term, there is little to gain.
      int[] places =
          mixes && 4 * best.bytes() > to - from
              ? MixedPiece.exceptionsIn(terms, from, to)
              : new int[0];
      if (places.length > 0) {
        Blob mixed =
            blobOf(header -> MixedPiece.write(terms, from, to, places, matcher, out, header));
        // It is slower to read, so it must be much smaller.
        boolean gains = 2 * mixed.bytes() < best.bytes();
        allocator.free(gains ? best : mixed);
        best = gains ? mixed : best;
      }
      blobs.add(best);
    }

    private Blob blobOf(Consumer<Encoder> piece) {
      Encoder header = new Encoder();
      piece.accept(header);
      return out.finish(header, allocator);
    }
  }
}
