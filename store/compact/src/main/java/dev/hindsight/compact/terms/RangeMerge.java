package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.HeadStart;
import dev.hindsight.core.ByteWords;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.quads.QuadSource;
import dev.hindsight.quads.TermScan;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Merges one range of some sources' terms, by a tree of losers with offset-value codes. A term's
 * code says where it first differs from the term that last beat it, and with what byte. So most
 * matches compare two numbers, and no prefix is read twice. For one use on one thread.
 */
final class RangeMerge {
  static final int NUMBERS_PER_BLOB = 1 << 12;

  /** A count of terms says nothing of the time and room that long ones take. */
  private static final int BYTES_PER_CHECK = 256 << 10;

  /** The code of a term that is the one which beat it. */
  private static final long EQUAL = 0;

  /** The code of a source that has no more terms. */
  private static final long OUT = Long.MAX_VALUE;

  /**
   * What became of each term of a range.
   *
   * @param blobs by source, in blobs of equal count: each term's id, or its number among the new
   *     terms less 2^31
   */
  record Numbers(int newTerms, Blob[][] blobs) {
    void encode(Encoder out) {
      out.number(newTerms)
          .list(List.of(blobs), (_, own) -> out.list(List.of(own), (_, blob) -> blob.encode(out)));
    }

    static Numbers decode(Decoder in, Allocator memory) {
      return new Numbers(
          in.natural(),
          in.list(_ -> in.list(_ -> Blob.decode(in, memory)).toArray(Blob[]::new))
              .toArray(Blob[][]::new));
    }
  }

  private final List<QuadSource> sources;
  private final Allocator scratch;
  private final Runnable checkCancelled;
  private final BitBuffer out = new BitBuffer();
  private Head[] heads = {};

  // By node: who lost there, and with what code. Node 0 has the winner.
  private int[] players = {};
  private long[] codes = {};

  /** The numbers are written to the scratch memory. */
  RangeMerge(List<QuadSource> sources, Allocator scratch, Runnable checkCancelled) {
    this.sources = sources;
    this.scratch = scratch;
    this.checkCancelled = checkCancelled;
  }

  /**
   * Merges each source's terms from one ordinal on and below another.
   *
   * @param known gives a term's id, or 0 if it is new
   * @param fresh takes each new term, and the length that it shares with the last
   */
  Numbers run(int[] firsts, int[] ends, ToIntFunction<Slice> known, ObjIntConsumer<Slice> fresh) {
    Blob[][] blobs = new Blob[sources.size()][];
    Arrays.setAll(blobs, at -> new Blob[Math.ceilDiv(ends[at] - firsts[at], NUMBERS_PER_BLOB)]);
    List<Integer> present =
        IntStream.range(0, blobs.length).filter(at -> firsts[at] < ends[at]).boxed().toList();
    heads =
        HeadStart.openAll(present, at -> new Head(sources.get(at), firsts[at], ends[at], blobs[at]))
            .toArray(Head[]::new);
    return new Numbers(heads.length == 0 ? 0 : merge(known, fresh), blobs);
  }

  /** Counts the new terms. */
  private int merge(ToIntFunction<Slice> known, ObjIntConsumer<Slice> fresh) {
    players = new int[heads.length];
    codes = new long[heads.length];
    play(1);
    Slice term = new Slice();
    int count = 0;
    int number = 0;
    int sharedWithFresh = 0;
    int uncheckedBytes = 0;
    for (long code; (code = codes[0]) != OUT; ) {
      Head least = heads[players[0]];
      if (code != EQUAL) {
        sharedWithFresh = Math.min(sharedWithFresh, offsetOf(code));
        number = known.applyAsInt(term.set(least.terms.bytes(), 0, least.terms.length()));
        uncheckedBytes += term.length();
        if (uncheckedBytes > BYTES_PER_CHECK) {
          uncheckedBytes = 0;
          checkCancelled.run();
        }
        if (number == 0) {
          fresh.accept(term, sharedWithFresh);
          sharedWithFresh = Integer.MAX_VALUE;
          number = Integer.MIN_VALUE + count++;
        }
      }
      codes[0] = least.advance(number);
      for (int node = (players[0] + heads.length) >>> 1; node > 0; node >>>= 1) {
        if (codes[node] <= codes[0]) {
          match(node);
        }
      }
    }
    return count;
  }

  /** Plays all matches below a node for the first time, and leaves their winner in node 0. */
  private void play(int node) {
    if (node >= heads.length) {
      players[0] = node - heads.length;
      codes[0] = heads[players[0]].codeAt(0);
      return;
    }
    play(2 * node);
    players[node] = players[0];
    codes[node] = codes[0];
    play(2 * node + 1);
    match(node);
  }

  /** Leaves the lesser of a node's player and that of node 0 in node 0, and the other there. */
  private void match(int node) {
    long code = codes[0];
    int player = players[0];
    if (codes[node] < code) {
      codes[0] = codes[node];
      codes[node] = code;
      players[0] = players[node];
      players[node] = player;
    } else if (codes[node] == code && code != EQUAL && code != OUT) {
      Head one = heads[player];
      Head other = heads[players[node]];
      int offset = one.sharedWith(other, offsetOf(code) + 1);
      if (other.letterAt(offset) < one.letterAt(offset)) {
        players[0] = players[node];
        players[node] = player;
      }
      codes[node] = heads[players[node]].codeAt(offset);
    }
  }

  private static int offsetOf(long code) {
    return Integer.MAX_VALUE - (int) (code >>> Byte.SIZE);
  }

  /** One source's place in the range. */
  private final class Head {
    final TermScan terms;
    private final Blob[] blobs;
    private final int[] found;
    private final int count;
    private int at;

    /** Stands on its first term. It may block. */
    Head(QuadSource source, int first, int end, Blob[] blobs) {
      this.blobs = blobs;
      count = end - first;
      found = new int[Math.min(count, NUMBERS_PER_BLOB)];
      terms = source.scan(first, end);
      terms.next();
    }

    /** Its code beside a term that is not greater, with which it shares so much. */
    long codeAt(int offset) {
      return offset == terms.length()
          ? EQUAL
          : (long) (Integer.MAX_VALUE - offset) << Byte.SIZE | letterAt(offset);
    }

    /** Negative at its end. */
    int letterAt(int offset) {
      return offset < terms.length() ? Byte.toUnsignedInt(terms.bytes()[offset]) : -1;
    }

    int sharedWith(Head other, int known) {
      int most = Math.min(terms.length(), other.terms.length());
      for (int place = known; place < most; place += Long.BYTES) {
        long differences =
            ByteWords.get(terms.bytes(), place) ^ ByteWords.get(other.terms.bytes(), place);
        if (differences != 0) {
          return Math.min(most, place + (Long.numberOfTrailingZeros(differences) >>> 3));
        }
      }
      return most;
    }

    /** Gives its term a number, and returns the code of the next. */
    long advance(int number) {
      int place = at++ & (NUMBERS_PER_BLOB - 1);
      found[place] = number;
      if (place == found.length - 1 || at == count) {
        blobs[(at - 1) / NUMBERS_PER_BLOB] = IdPage.write(found, place + 1, out, scratch);
      }
      return at < count ? codeAt(terms.next()) : OUT;
    }
  }
}
