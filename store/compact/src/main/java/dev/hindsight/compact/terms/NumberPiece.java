package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.PackedSequence;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Terms that differ in only a few places, as numbered IRIs, numbers and dates do. Each such place
 * is a digit, whose radix is the count of bytes that occur there, with the term's end as the least.
 * So numbers are in the order of their terms, and consecutive ones are not stored at all.
 */
final class NumberPiece extends Piece {
  /** Fewer are not worth a piece. */
  static final int LEAST_TERMS = 128;

  static final int MOST_LENGTH = 255;
  private static final int MOST_TAIL = 40;
  private static final int PROBED_TERMS = 32;

  /** In an alphabet: the term has ended. No text in UTF-8 has this byte. */
  private static final byte END = (byte) 0xFF;

  /** By radix from 2 on: 2^64 over it, rounded up. It divides any number below 2^56 exactly. */
  private static final long[] INVERSES =
      LongStream.range(0, 256)
          .map(radix -> radix < 2 ? 0 : Long.divideUnsigned(-1L, radix) + 1)
          .toArray();

  /** The longest term's length, with the bytes that do not vary. */
  private final byte[] template;

  /** For each digit, least significant first: its place, its radix, and its alphabet. */
  private final byte[] digits;

  private final long first;
  private final @Nullable PackedSequence numbers;

  NumberPiece(Blob blob, Decoder header) {
    super(blob, header.natural());
    template = header.bytes();
    digits = header.bytes();
    first = header.number();
    numbers = header.bool() ? PackedSequence.read(blob, header) : null;
  }

  @Override
  void read(int index, Slice into) {
    byte[] term = into.reserve(template.length);
    System.arraycopy(template, 0, term, 0, template.length);
    into.set(term, 0, writeDigits(index, term, 0));
  }

  @Override
  int spell(int index, TermSpelling spelling, byte[] into, int at) {
    byte[] start = start(spelling);
    if (start.length == 0) {
      return -1;
    }
    System.arraycopy(start, 0, into, at, start.length);
    int term = at + start.length - template.length;
    return term + writeDigits(index, into, term);
  }

  @Override
  SpelledStart spellStart(TermSpelling spelling) {
    int fixed = template.length;
    byte[] letter = new byte[1 + Long.BYTES];
    for (int at = 0, end; at < digits.length; at = end) {
      fixed = Math.min(fixed, Byte.toUnsignedInt(digits[at]));
      end = at + 2 + Byte.toUnsignedInt(digits[at + 1]);
      for (int digit = at + 2; digit < end; digit++) {
        letter[0] = digits[digit];
        if (letter[0] != END && !spelling.isPlain(letter, 0, 1)) {
          return SpelledStart.unfit(spelling);
        }
      }
    }
    return SpelledStart.of(spelling, template, fixed);
  }

  /** Writes a term's varying places over a template that starts somewhere, and gives its length. */
  private int writeDigits(int index, byte[] into, int term) {
    long number = numbers == null ? first + index : numbers.get(index);
    int length = template.length;
    for (int at = 0; at < digits.length; ) {
      int place = Byte.toUnsignedInt(digits[at]);
      int radix = Byte.toUnsignedInt(digits[at + 1]);
      long rest = Math.unsignedMultiplyHigh(number, INVERSES[radix]);
      byte letter = digits[at + 2 + (int) (number - rest * radix)];
      into[term + place] = letter;
      length = letter == END ? place : length;
      number = rest;
      at += 2 + radix;
    }
    return length;
  }

  @Override
  int find(byte[] array, int offset, int length, Slice scratch) {
    long number = length > template.length ? -1 : numberOf(digits, array, offset, length);
    if (number < first) {
      return -1;
    }
    int index =
        numbers == null
            ? (int) Math.min(count - 1, number - first)
            : numbers.lastUpTo(number, count);
    read(index, scratch);
    return Arrays.equals(scratch.array(), 0, scratch.length(), array, offset, offset + length)
        ? index
        : -1;
  }

  /** By a term's varying places alone, or -1 if one has a byte that none of the piece's has. */
  private static long numberOf(byte[] digits, byte[] array, int offset, int length) {
    long number = 0;
    long weight = 1;
    for (int at = 0; at < digits.length; ) {
      int place = Byte.toUnsignedInt(digits[at]);
      int radix = Byte.toUnsignedInt(digits[at + 1]);
      byte letter = place < length ? array[offset + place] : END;
      int digit = 0;
      while (digits[at + 2 + digit] != letter) {
        if (++digit == radix) {
          return -1;
        }
      }
      number += weight * digit;
      weight *= radix;
      at += 2 + radix;
    }
    return number;
  }

  @Override
  long addressOf(int index, int step) {
    return numbers == null || step > 1
        ? 0
        : step == 0 ? numbers.entryOf(index) : numbers.addressOf(index);
  }

  /** Finds how many terms fit one template, and writes them. For one thread. */
  static final class Writer {
    /** By place, a bit for the end and then one for each byte but {@link #END}. */
    private final long[] seen = new long[4 * (MOST_LENGTH + 1)];

    private final int[] radixes = new int[MOST_LENGTH + 1];

    /** By place and letter, its digit. A place that does not vary has no weight. */
    private final byte[] values = new byte[(MOST_LENGTH + 1) << Byte.SIZE];

    /**
     * The end of the last {@link #reach}, if just the letters of its terms have been seen; or -1.
     */
    private int notedEnd = -1;

    /** The end of the terms from one on that can be a piece. */
    int reach(TermBuffer terms, int from) {
      return reach(terms, from, terms.count);
    }

    private int reach(TermBuffer terms, int from, int to) {
      notedEnd = -1;
      int common = terms.length(from);
      int longest = common;
      if (longest > MOST_LENGTH || longest - sharedAhead(terms, from) > MOST_TAIL) {
        return from + 1;
      }
      begin(terms, from, longest);
      double numbersNeeded = 1;
      int end = from + 1;
      boolean isExact = true;
      for (; end < to && terms.length(end) <= MOST_LENGTH; end++) {
        int shared = terms.sharedWithPrevious(end);
        // Another namespace might fit too, but would be spelt more slowly.
        if (shared < common
            && (end - from < LEAST_TERMS
                ? sharedAhead(terms, end) > shared + 1
                : !isDigit(terms.bytes[terms.start(end) + shared]))) {
          break;
        }
        common = Math.min(common, shared);
        for (; longest < terms.length(end); longest++) {
          open(longest, END);
        }
        for (int place = shared; place < longest; place++) {
          if (note(place, letter(terms, end, place))) {
            numbersNeeded *= radixes[place] / (radixes[place] - 1.0);
          }
        }
        if (numbersNeeded > 0x1p54
            || longest - common > MOST_TAIL
            || hasEndByte(terms, end, shared)) {
          isExact = false;
          break;
        }
      }
      notedEnd = isExact ? end : -1;
      return hasEndByte(terms, from, 0) ? from + 1 : end;
    }

    /**
     * Where a piece may begin, if none does at a term. Trying each term of a text would read them
     * all several times. But a piece that began soon after it would also hold some terms further
     * on.
     */
    int firstPossible(TermBuffer terms, int from) {
      int probe = from + LEAST_TERMS - PROBED_TERMS;
      return probe >= terms.count
          ? terms.count
          : reach(terms, probe, Math.min(terms.count, probe + PROBED_TERMS)) < probe + PROBED_TERMS
              ? probe + 1
              : from;
    }

    /** The prefix that a piece from a term on would have at best. */
    private static int sharedAhead(TermBuffer terms, int from) {
      return terms.shared(from, Math.min(terms.count, from + LEAST_TERMS) - 1);
    }

    /**
     * Writes terms that {@link #reach} allows, right after it if it was called, and adds to the
     * header.
     */
    void write(TermBuffer terms, int from, int to, BitBuffer out, Encoder header) {
      int longest = from;
      for (int term = from; term < to; term++) {
        longest = terms.length(term) > terms.length(longest) ? term : longest;
      }
      byte[] template = terms.prefix(longest, terms.length(longest));
      if (notedEnd != to) {
        noteAll(terms, from, to, template.length);
      }
      notedEnd = -1;
      byte[] digits = digits(template.length);
      long[] numbers = numbersOf(terms, from, to, digits, template.length);
      long first = numbers[0];
      boolean hasGaps = numbers[to - from - 1] - first != to - from - 1;
      header.number(Kind.NUMBER.ordinal()).number(to - from).bytes(template).bytes(digits);
      header.number(first).bool(hasGaps);
      if (hasGaps) {
        PackedSequence.write(index -> numbers[index], to - from, out, header);
      }
    }

    private void noteAll(TermBuffer terms, int from, int to, int length) {
      begin(terms, from, length);
      for (int term = from + 1; term < to; term++) {
        for (int place = terms.sharedWithPrevious(term); place < length; place++) {
          note(place, letter(terms, term, place));
        }
      }
    }

    /** A term's number is its predecessor's up to the place where they differ. */
    private long[] numbersOf(TermBuffer terms, int from, int to, byte[] digits, int length) {
      long[] weights = new long[length];
      long weight = 1;
      for (int at = 0; at < digits.length; ) {
        int place = Byte.toUnsignedInt(digits[at]);
        int radix = Byte.toUnsignedInt(digits[at + 1]);
        for (int digit = 0; digit < radix; digit++) {
          values[place << Byte.SIZE | Byte.toUnsignedInt(digits[at + 2 + digit])] = (byte) digit;
        }
        weights[place] = weight;
        weight *= radix;
        at += 2 + radix;
      }
      long[] sums = new long[length + 1];
      long[] numbers = new long[to - from];
      for (int term = from; term < to; term++) {
        int place = term == from ? 0 : terms.sharedWithPrevious(term);
        long sum = sums[place];
        while (place < length) {
          int letter = Byte.toUnsignedInt(letter(terms, term, place));
          sum += weights[place] * Byte.toUnsignedInt(values[place << Byte.SIZE | letter]);
          sums[++place] = sum;
        }
        numbers[term - from] = sum;
      }
      return numbers;
    }

    private byte[] digits(int length) {
      ByteBuffer digits = ByteBuffer.allocate(Arrays.stream(radixes, 0, length).sum() + 2 * length);
      for (int place = length - 1; place >= 0; place--) {
        if (radixes[place] > 1) {
          digits.put((byte) place).put((byte) radixes[place]);
          BitSet.valueOf(Arrays.copyOfRange(seen, 4 * place, 4 * place + 4)).stream()
              .forEach(bit -> digits.put((byte) (bit - 1)));
        }
      }
      return Arrays.copyOf(digits.array(), digits.position());
    }

    private void begin(TermBuffer terms, int term, int length) {
      for (int place = 0; place < length; place++) {
        open(place, letter(terms, term, place));
      }
    }

    private void open(int place, byte letter) {
      Arrays.fill(seen, 4 * place, 4 * place + 4, 0);
      radixes[place] = 0;
      note(place, letter);
    }

    /** Returns whether the letter is new there. */
    private boolean note(int place, byte letter) {
      int bit = (letter + 1) & 0xFF;
      int word = 4 * place + (bit >>> 6);
      if ((seen[word] >>> bit & 1) != 0) {
        return false;
      }
      seen[word] |= 1L << bit;
      radixes[place]++;
      return true;
    }

    private static byte letter(TermBuffer terms, int term, int place) {
      return place < terms.length(term) ? terms.bytes[terms.start(term) + place] : END;
    }

    /** Leaving out the byte before it too keeps a radix below 256. */
    private static boolean hasEndByte(TermBuffer terms, int term, int from) {
      for (int place = from; place < terms.length(term); place++) {
        if ((terms.bytes[terms.start(term) + place] | 1) == END) {
          return true;
        }
      }
      return false;
    }

    private static boolean isDigit(byte letter) {
      return letter >= '0' && letter <= '9';
    }
  }
}
