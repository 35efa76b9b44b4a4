package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.PackedSequence;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import java.util.stream.IntStream;

/**
 * Numbered terms with a few longer ones among them, as {@code 123-a} is beside {@code 123}. Those
 * are kept apart as text. Otherwise each place of their suffixes would be a digit of every number.
 */
final class MixedPiece extends Piece {
  private static final int LEAST_TERMS_PER_EXCEPTION = 16;

  private final Piece regular;
  private final Piece exceptions;

  /** The number that each exception has in this piece. */
  private final PackedSequence places;

  MixedPiece(Blob blob, Decoder header, Symbols symbols) {
    super(blob, header.natural());
    regular = Piece.of(blob, header, symbols);
    exceptions = Piece.of(blob, header, symbols);
    places = PackedSequence.read(blob, header);
  }

  @Override
  void read(int index, Slice into) {
    int own = ownIndex(index);
    (own < 0 ? exceptions : regular).read(own < 0 ? ~own : own, into);
  }

  @Override
  int spell(int index, TermSpelling spelling, byte[] into, int at) {
    int own = ownIndex(index);
    return own < 0 ? -1 : regular.spell(own, spelling, into, at);
  }

  @Override
  SpelledStart spellStart(TermSpelling spelling) {
    return regular.spellStart(spelling);
  }

  /** A term's number among the regular ones, or the complement of that among the exceptions. */
  private int ownIndex(int index) {
    int last = places.lastUpTo(index, exceptions.count);
    long place = places.get(last);
    return place == index ? ~last : place > index ? index : index - last - 1;
  }

  @Override
  int find(byte[] array, int offset, int length, Slice scratch) {
    int own = regular.find(array, offset, length, scratch);
    if (own >= 0) {
      return own + TermSearches.firstWhere(0, exceptions.count, i -> places.get(i) - i > own);
    }
    int exception = exceptions.find(array, offset, length, scratch);
    return exception < 0 ? -1 : (int) places.get(exception);
  }

  @Override
  long addressOf(int index, int step) {
    return 0;
  }

  /** The places of the terms that are longer than nearly all, counted from {@code from}. */
  static int[] exceptionsIn(TermBuffer terms, int from, int to) {
    int[] ofLength = new int[NumberPiece.MOST_LENGTH + 1];
    for (int term = from; term < to; term++) {
      ofLength[terms.length(term)]++;
    }
    int length = NumberPiece.MOST_LENGTH;
    for (int left = (to - from) / LEAST_TERMS_PER_EXCEPTION; left >= ofLength[length]; length--) {
      left -= ofLength[length];
    }
    int usual = length;
    return IntStream.range(0, to - from)
        .filter(place -> terms.length(from + place) > usual)
        .toArray();
  }

  /** Writes terms that could be a {@link NumberPiece}, and adds to the header. */
  static void write(
      TermBuffer terms,
      int from,
      int to,
      int[] places,
      Symbols.Matcher matcher,
      BitBuffer out,
      Encoder header) {
    TermBuffer regular = new TermBuffer();
    TermBuffer exceptions = new TermBuffer();
    Slice term = new Slice();
    for (int at = from; at < to; at++) {
      boolean isException =
          exceptions.count < places.length && places[exceptions.count] == at - from;
      (isException ? exceptions : regular)
          .add(term.set(terms.bytes, terms.start(at), terms.length(at)));
    }
    header.number(Kind.MIXED.ordinal()).number(to - from);
    new NumberPiece.Writer().write(regular, 0, regular.count, out, header);
    TextPiece.write(exceptions, 0, exceptions.count, matcher, out, header);
    PackedSequence.write(i -> places[i], places.length, out, header);
  }
}
