package dev.hindsight.compact.terms;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.ByteWords;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Compresses text as codes of one width, each for a symbol of up to 15 bytes. The first 256 are the
 * single bytes, so nothing is escaped and decoding has no branch. The others are learned from a
 * sample, by the method of FSST (Boncz, Neumann and Leis, 2020).
 */
public final class Symbols {
  /** A symbol's bytes, and in the last one its length. So decoding may write this far ahead. */
  static final int ENTRY_BYTES = 16;

  private static final int MOST_LENGTH = ENTRY_BYTES - 1;
  private static final int SINGLES = 256;
  private static final int MOST_CODE_BITS = 12;
  private static final int SAMPLE_BYTES_PER_SYMBOL = 64;
  private static final int ROUNDS = 6;

  /** What a sample has more seldom may be chance. */
  private static final int LEAST_USES = 3;

  final int codeBits;
  private final byte[] table;

  Symbols(byte[] table) {
    this.table = table;
    codeBits = Memory.widthOf(table.length / ENTRY_BYTES - 1);
  }

  private static Symbols of(List<String> learned) {
    byte[] table = new byte[(SINGLES + learned.size()) * ENTRY_BYTES];
    for (int code = 0; code < SINGLES + learned.size(); code++) {
      byte[] symbol =
          code < SINGLES
              ? new byte[] {(byte) code}
              : learned.get(code - SINGLES).getBytes(ISO_8859_1);
      System.arraycopy(symbol, 0, table, code * ENTRY_BYTES, symbol.length);
      table[code * ENTRY_BYTES + MOST_LENGTH] = (byte) symbol.length;
    }
    return new Symbols(table);
  }

  /** Learns more symbols from a larger sample. */
  static Symbols train(List<byte[]> sample) {
    int bytes = sample.stream().mapToInt(text -> text.length).sum();
    int wanted =
        Math.min(1 << MOST_CODE_BITS, Integer.highestOneBit(bytes / SAMPLE_BYTES_PER_SYMBOL))
            - SINGLES;
    Symbols symbols = of(List.of());
    for (int round = 1; wanted > 0 && round <= ROUNDS; round++) {
      symbols = symbols.improved(sample, bytes, wanted, round < ROUNDS);
    }
    return symbols;
  }

  /** Keeps the symbols, and the pairs of them, that cover the most of the sample. */
  private Symbols improved(List<byte[]> sample, int bytes, int wanted, boolean joins) {
    Matcher matcher = matcher();
    int[] uses = new int[table.length / ENTRY_BYTES];
    int[] pairs = new int[bytes];
    int pairCount = 0;
    for (byte[] text : sample) {
      for (int at = 0, previous = -1; at < text.length; ) {
        int code = matcher.longest(text, at, text.length);
        uses[code]++;
        if (joins && previous >= 0) {
          pairs[pairCount++] = previous << MOST_CODE_BITS | code;
        }
        previous = code;
        at += length(code);
      }
    }
    Map<String, Integer> gains = new HashMap<>();
    for (int code = SINGLES; code < uses.length; code++) {
      offer(gains, text(code), uses[code]);
    }
    Arrays.sort(pairs, 0, pairCount);
    for (int first = 0, end = 1; end <= pairCount; end++) {
      if (end == pairCount || pairs[end] != pairs[first]) {
        if (end - first >= LEAST_USES) {
          String both =
              text(pairs[first] >>> MOST_CODE_BITS)
                  + text(pairs[first] & ((1 << MOST_CODE_BITS) - 1));
          offer(gains, both.substring(0, Math.min(MOST_LENGTH, both.length())), end - first);
        }
        first = end;
      }
    }
    return of(
        gains.entrySet().stream()
            .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
            .limit(wanted)
            .map(Map.Entry::getKey)
            .toList());
  }

  private static void offer(Map<String, Integer> gains, String symbol, int uses) {
    if (uses > 0) {
      gains.merge(symbol, uses * symbol.length(), Integer::sum);
    }
  }

  private String text(int code) {
    return new String(table, code * ENTRY_BYTES, length(code), ISO_8859_1);
  }

  int length(int code) {
    return table[code * ENTRY_BYTES + MOST_LENGTH];
  }

  byte[] table() {
    return table;
  }

  /** Writes the text of some codes, but stops once it reaches an index. Returns where it ends. */
  int decode(long address, long bit, int codes, byte[] into, int from, int enough) {
    int at = from;
    for (int i = 0; i < codes && at < enough; i++) {
      int entry = (int) Memory.bits(address, bit + (long) i * codeBits, codeBits) * ENTRY_BYTES;
      long high = ByteWords.get(table, entry + Long.BYTES);
      ByteWords.set(into, at, ByteWords.get(table, entry));
      ByteWords.set(into, at + Long.BYTES, high);
      at += (int) (high >>> (Long.SIZE - Byte.SIZE));
    }
    return at;
  }

  /** At least the length of some codes' text, and exactly that if they are many. */
  int roomFor(long address, long bit, int codes) {
    if (codes <= SINGLES) {
      return codes * MOST_LENGTH;
    }
    int bytes = 0;
    for (int i = 0; i < codes; i++) {
      bytes += length((int) Memory.bits(address, bit + (long) i * codeBits, codeBits));
    }
    return bytes;
  }

  Matcher matcher() {
    return new Matcher();
  }

  /** A trie of the symbols, for encoding. Any thread may use it. */
  final class Matcher {
    /**
     * Edges: {@code parent << 40 | byte << 32 | child << 12 | its code or 0}. Each is hashed by the
     * text that leads to its child, so that a walk's reads do not wait for each other.
     */
    private final long[] edges;

    private final int shift;

    private Matcher() {
      int codes = table.length / ENTRY_BYTES;
      int bytes = IntStream.range(SINGLES, codes).map(Symbols.this::length).sum();
      edges = new long[4 * Integer.highestOneBit(bytes + 1)];
      shift = Integer.numberOfLeadingZeros(edges.length - 1);
      int nodes = SINGLES;
      for (int code = SINGLES; code < codes; code++) {
        int node = Byte.toUnsignedInt(table[code * ENTRY_BYTES]);
        int hash = hash(0, table[code * ENTRY_BYTES]);
        for (int i = 1; i < length(code); i++) {
          int label = label(node, table[code * ENTRY_BYTES + i]);
          hash = hash(hash, table[code * ENTRY_BYTES + i]);
          int place = placeOf(label, hash);
          if (edges[place] == 0) {
            edges[place] = (long) label << Integer.SIZE | (long) nodes++ << MOST_CODE_BITS;
          }
          edges[place] |= i == length(code) - 1 ? code : 0;
          node = (int) edges[place] >>> MOST_CODE_BITS;
        }
      }
    }

    Symbols symbols() {
      return Symbols.this;
    }

    /** The code of the longest symbol at a place. */
    int longest(byte[] text, int from, int end) {
      int node = Byte.toUnsignedInt(text[from]);
      int best = node;
      int hash = hash(0, text[from]);
      for (int at = from + 1; at < end; at++) {
        hash = hash(hash, text[at]);
        long edge = edges[placeOf(label(node, text[at]), hash)];
        if (edge == 0) {
          break;
        }
        int code = (int) edge & ((1 << MOST_CODE_BITS) - 1);
        best = code | (best & ((code - 1) >> 31));
        node = (int) edge >>> MOST_CODE_BITS;
      }
      return best;
    }

    private static int label(int node, byte next) {
      return node << Byte.SIZE | Byte.toUnsignedInt(next);
    }

    private static int hash(int before, byte next) {
      return (before + Byte.toUnsignedInt(next) + 1) * 0x9E3779B1;
    }

    private int placeOf(int label, int hash) {
      int mask = edges.length - 1;
      int place = hash >>> shift;
      while (edges[place] != 0 && (int) (edges[place] >>> Integer.SIZE) != label) {
        place = (place + 1) & mask;
      }
      return place;
    }
  }
}
