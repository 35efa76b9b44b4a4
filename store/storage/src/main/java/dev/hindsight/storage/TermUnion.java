package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Walks the dictionaries of several segments in order. Equal terms come oldest segment first.
 *
 * <p>It is a tournament with offset-value codes. A term's code says where, and with which byte, it
 * first differs from the term that last beat it. Two terms that meet were last beaten by the same
 * one, so their codes mostly decide the match, and long shared prefixes are not compared again.
 */
final class TermUnion {
  private static final long EQUAL = 0;
  private static final long ENDED = Long.MAX_VALUE;

  private static final class Source {
    final Dictionary.Reader terms;
    final int termCount;
    final @Nullable BitSet wanted;
    TermHead term;
    TermHead earlier;
    int ordinal;

    Source(Segment segment, @Nullable BitSet wanted) {
      this.wanted = wanted;
      terms = segment.dictionary.reader();
      term = terms.newHead();
      earlier = terms.newHead();
      termCount = segment.termCount();
    }

    /** Moves on, and gives the code of the next term against the one before. */
    long advance() {
      ordinal = wanted == null ? ordinal + 1 : wanted.nextSetBit(ordinal + 1);
      if (ordinal < 0 || ordinal > termCount) {
        return ENDED;
      }
      TermHead next = earlier;
      earlier = term;
      term = next;
      terms.read(ordinal, term);
      return code(term, term.mismatch(earlier, 0));
    }
  }

  Slice term = new Slice();

  /** The place in the list of the segment that the term comes from. */
  int segment = -1;

  int ordinal;

  /** Whether the term differs from the one before. */
  boolean isNew;

  private final Slice longTerm = new Slice();
  private final Source[] sources;
  private final long[] codes;

  /** Who lost each match. Match m is between the winners at 2m and 2m + 1; sources come last. */
  private final int[] losers;

  TermUnion(List<Segment> segments) {
    this(segments, _ -> null);
  }

  /** Walks only the ordinals that are given for a segment's place, or all where that is null. */
  TermUnion(List<Segment> segments, IntFunction<@Nullable BitSet> wanted) {
    sources = new Source[segments.size()];
    Arrays.setAll(sources, place -> new Source(segments.get(place), wanted.apply(place)));
    codes = Arrays.stream(sources).mapToLong(Source::advance).toArray();
    losers = new int[sources.length];
  }

  /** Not again once it has said false. */
  boolean advance() {
    if (sources.length == 0) {
      return false;
    }
    segment = segment < 0 ? playAll(1) : replay(segment);
    term = sources[segment].term.whole(longTerm);
    ordinal = sources[segment].ordinal;
    isNew = codes[segment] != EQUAL;
    return codes[segment] != ENDED;
  }

  private int playAll(int match) {
    if (match >= losers.length) {
      return match - losers.length;
    }
    losers[match] = playAll(2 * match);
    return play(match, playAll(2 * match + 1));
  }

  private int replay(int moved) {
    codes[moved] = sources[moved].advance();
    int winner = moved;
    for (int match = (moved + losers.length) / 2; match > 0; match /= 2) {
      winner = play(match, winner);
    }
    return winner;
  }

  private int play(int match, int challenger) {
    int holder = losers[match];
    long lead = codes[holder] - codes[challenger];
    boolean holderWins = lead == 0 ? breakTie(holder, challenger) : lead < 0;
    losers[match] = holderWins ? challenger : holder;
    return holderWins ? holder : challenger;
  }

  /** Whether the first wins. The loser gets its code against the winner. */
  private boolean breakTie(int one, int other) {
    long tied = codes[one];
    if (tied == EQUAL || tied == ENDED) {
      return one < other;
    }
    TermHead first = sources[one].term;
    TermHead second = sources[other].term;
    int at = first.mismatch(second, Integer.MAX_VALUE - (int) (tied >>> Byte.SIZE));
    boolean wins = at < 0 ? one < other : first.byteAt(at) < second.byteAt(at);
    codes[wins ? other : one] = code(wins ? second : first, at);
    return wins;
  }

  private static long code(TermHead term, int mismatch) {
    return mismatch < 0
        ? EQUAL
        : (long) (Integer.MAX_VALUE - mismatch) << Byte.SIZE | term.byteAt(mismatch);
  }
}
