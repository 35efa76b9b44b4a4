package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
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
    int widths = (int) Memory.word(block);
    int sharedWidth = widths & ((1 << SHARED_WIDTH_BITS) - 1);
    int width = sharedWidth + ((widths >>> SHARED_WIDTH_BITS) & ((1 << END_WIDTH_BITS) - 1));
    int place = index & (BLOCK - 1);
    long entry = Memory.bits(block, WIDTHS_BITS + (long) place * width, width);
    int start =
        place == 0
            ? 0
            : (int) (Memory.bits(block, WIDTHS_BITS + (place - 1L) * width, width) >>> sharedWidth);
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
    int widths = (int) Memory.word(block);
    int sharedWidth = widths & ((1 << SHARED_WIDTH_BITS) - 1);
    int width = sharedWidth + ((widths >>> SHARED_WIDTH_BITS) & ((1 << END_WIDTH_BITS) - 1));
    long end =
        Memory.bits(block, WIDTHS_BITS + (long) (index & (BLOCK - 1)) * width, width)
            >>> sharedWidth;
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
    char[] codes = new char[0];
    for (int block = 0; block < positions.length; block++) {
      int first = from + block * BLOCK;
      int size = Math.min(BLOCK, to - first);
      int bytes = terms.start(first + size) - terms.start(first);
      codes = codes.length < bytes ? new char[bytes + bytes / 4] : codes;
      int codeCount = 0;
      int anyShared = 0;
      for (int i = 0; i < size; i++) {
        shared[i] = i == 0 ? 0 : Math.min(MOST_SHARED, terms.shared(first, first + i) - common);
        anyShared |= shared[i];
        int end = terms.start(first + i + 1);
        for (int at = terms.start(first + i) + common + shared[i]; at < end; codeCount++) {
          codes[codeCount] = (char) matcher.longest(terms.bytes, at, end);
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
      for (int i = 0; i < codeCount; i++) {
        out.add(codes[i], symbols.codeBits);
      }
    }
    int directory = out.align(1);
    int width = Memory.widthOf(positions[positions.length - 1]);
    Arrays.stream(positions).forEach(position -> out.add(position, width));
    header.number(Kind.TEXT.ordinal()).number(to - from).bytes(terms.prefix(from, common));
    header.number(directory).number(width);
  }
}
