package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import java.util.Arrays;

/**
 * Terms as text, without the prefix that they all share. In a block of 16, each term also leaves
 * out what it shares with the first. The rest is coded by {@link Symbols}.
 *
 * <p>A block is the widths of its two fields, then for each term the length that it shares and the
 * end of its codes, then the codes. A directory has each block's position.
 */
final class TextPiece extends Piece {
  private static final int BLOCK_BITS = 4;
  private static final int BLOCK = 1 << BLOCK_BITS;
  private static final int MOST_SHARED = 255;
  private static final int SHARED_WIDTH_BITS = 4;
  private static final int END_WIDTH_BITS = 5;
  private static final int WIDTHS_BITS = SHARED_WIDTH_BITS + END_WIDTH_BITS;

  /** So many fit the room for a spelling, beside its start and what the term shares. */
  private static final int MOST_SPELLED_CODES =
      (TermSpelling.ROOM_BYTES - SpelledStart.MOST_BYTES - MOST_SHARED) / Symbols.ENTRY_BYTES - 2;

  private final Symbols symbols;
  private final byte[] prefix;
  private final long address;
  private final long directory;
  private final int positionWidth;

  TextPiece(Blob blob, Decoder header, Symbols symbols) {
    super(blob, header.natural());
    this.symbols = symbols;
    address = blob.address();
    prefix = header.bytes();
    directory = address + header.number();
    positionWidth = header.natural();
  }

  private long blockOf(int index) {
    return address
        + Memory.bits(directory, (long) (index >>> BLOCK_BITS) * positionWidth, positionWidth);
  }

  @Override
  void read(int index, Slice into) {
    read(index, into, Integer.MAX_VALUE);
  }

  /** Reads the whole term, or at least so many bytes of it. */
  private void read(int index, Slice into, int enough) {
    long block = blockOf(index);
    int sharedWidth = sharedWidthOf(block);
    int width = widthOf(block);
    long entry = entryOf(block, index & (BLOCK - 1), width);
    int start = startOf(block, index & (BLOCK - 1), width, sharedWidth);
    int codes = Math.min(enough, (int) (entry >>> sharedWidth) - start);
    int shared = prefix.length + ((int) entry & ((1 << sharedWidth) - 1));
    long head = WIDTHS_BITS + (long) BLOCK * width;
    long own = head + (long) start * symbols.codeBits;
    byte[] term = into.reserve(shared + symbols.roomFor(block, own, codes));
    System.arraycopy(prefix, 0, term, 0, prefix.length);
    symbols.decode(block, head, MOST_SHARED, term, prefix.length, shared);
    into.set(term, 0, symbols.decode(block, own, codes, term, shared, enough));
  }

  @Override
  int spell(int index, TermSpelling spelling, byte[] into, int at) {
    byte[] opening = start(spelling);
    long block = blockOf(index);
    int sharedWidth = sharedWidthOf(block);
    int width = widthOf(block);
    long entry = entryOf(block, index & (BLOCK - 1), width);
    int start = startOf(block, index & (BLOCK - 1), width, sharedWidth);
    int codes = (int) (entry >>> sharedWidth) - start;
    if (opening.length == 0 || codes > MOST_SPELLED_CODES) {
      return -1;
    }
    System.arraycopy(opening, 0, into, at, opening.length);
    int text = at + opening.length;
    int shared = text + ((int) entry & ((1 << sharedWidth) - 1));
    long head = WIDTHS_BITS + (long) BLOCK * width;
    symbols.decode(block, head, MOST_SHARED, into, text, shared);
    long own = head + (long) start * symbols.codeBits;
    int end = symbols.decode(block, own, codes, into, shared, Integer.MAX_VALUE);
    return spelling.isPlain(into, text, end) ? end : -1;
  }

  @Override
  SpelledStart spellStart(TermSpelling spelling) {
    return SpelledStart.of(spelling, prefix, prefix.length);
  }

  private static int sharedWidthOf(long block) {
    return (int) Memory.word(block) & ((1 << SHARED_WIDTH_BITS) - 1);
  }

  /** The bits of a term's two fields together. */
  private static int widthOf(long block) {
    return sharedWidthOf(block) + (int) Memory.bits(block, SHARED_WIDTH_BITS, END_WIDTH_BITS);
  }

  private static long entryOf(long block, int place, int width) {
    return Memory.bits(block, WIDTHS_BITS + (long) place * width, width);
  }

  /** The number of a term's first code in its block. */
  private static int startOf(long block, int place, int width, int sharedWidth) {
    return (int) (entryOf(block, Math.max(0, place - 1), width) >>> sharedWidth) & (-place >> 31);
  }

  @Override
  int find(byte[] array, int offset, int length, Slice scratch) {
    // It halves whole blocks first, since their first terms are the quickest to read.
    int low = 0;
    for (int step = Integer.highestOneBit(count); ; step >>>= 1) {
      if (low + step < count) {
        read(low + step, scratch, length + 1);
        int order =
            Arrays.compareUnsigned(
                scratch.array(), 0, scratch.length(), array, offset, offset + length);
        if (order == 0) {
          return low + step;
        }
        low += order < 0 ? step : 0;
      }
      if (step == 0 || (step == 1 && low > 0)) {
        return -1;
      }
    }
  }

  @Override
  long addressOf(int index, int step) {
    if (step == 0) {
      return directory + (((long) (index >>> BLOCK_BITS) * positionWidth) >>> 3);
    }
    if (step != 2) {
      return step == 1 ? blockOf(index) : 0;
    }
    long block = blockOf(index);
    int width = widthOf(block);
    long end = entryOf(block, index & (BLOCK - 1), width) >>> sharedWidthOf(block);
    return block + ((WIDTHS_BITS + (long) BLOCK * width + end * symbols.codeBits) >>> 3);
  }

  /** Writes some terms, and adds to the header. */
  static void write(
      TermBuffer terms, int from, int to, Symbols.Matcher matcher, BitBuffer out, Encoder header) {
    Symbols symbols = matcher.symbols();
    int common = Math.min(MOST_SHARED, terms.shared(from, to - 1));
    int[] positions = new int[Math.ceilDiv(to - from, BLOCK)];
    int[] shared = new int[BLOCK];
    int[] ends = new int[BLOCK];
    int[] codes = new int[0];
    for (int block = 0; block < positions.length; block++) {
      int first = from + block * BLOCK;
      int size = Math.min(BLOCK, to - first);
      int bytes = terms.start(first + size) - terms.start(first);
      codes = codes.length < bytes ? new int[bytes + bytes / 4] : codes;
      int codeCount = 0;
      int anyShared = 0;
      for (int i = 0; i < size; i++) {
        int most = i <= 1 ? MOST_SHARED : shared[i - 1];
        shared[i] = i == 0 ? 0 : Math.min(most, terms.sharedWithPrevious(first + i) - common);
        anyShared |= shared[i];
        int end = terms.start(first + i + 1);
        for (int at = terms.start(first + i) + common + shared[i]; at < end; codeCount++) {
          codes[codeCount] = matcher.longest(terms.bytes, at, end);
          at += symbols.length(codes[codeCount]);
        }
        ends[i] = codeCount;
      }
      positions[block] = out.align(1);
      int sharedWidth = Memory.widthOf(anyShared);
      int endWidth = Memory.widthOf(codeCount);
      out.add((long) endWidth << SHARED_WIDTH_BITS | sharedWidth, WIDTHS_BITS);
      for (int i = 0; i < BLOCK; i++) {
        out.add(i < size ? (long) ends[i] << sharedWidth | shared[i] : 0, endWidth + sharedWidth);
      }
      out.addAll(codes, 0, codeCount, symbols.codeBits);
    }
    int directory = out.align(1);
    int width = Memory.widthOf(positions[positions.length - 1]);
    Arrays.stream(positions).forEach(position -> out.add(position, width));
    header.number(Kind.TEXT.ordinal()).number(to - from).bytes(terms.prefix(from, common));
    header.number(directory).number(width);
  }
}
