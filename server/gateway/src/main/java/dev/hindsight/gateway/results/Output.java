package dev.hindsight.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ByteWords;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import dev.hindsight.core.Terms;
import dev.hindsight.core.ThreadLocalBuffers;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** A growing array of text. Each thread keeps a few for its next answers. */
final class Output {

  /** Doubled five times it just holds the mebibyte that an answer keeps back, and its last row. */
  private static final int FIRST_BYTES = 34 << 10;

  static final int MAX_SPARE_BYTES = FIRST_BYTES << 5;
  private static final int MOST_SPARES = 6;

  /** A longer text is written in pieces, each of which may be sent before the next. */
  private static final int LONG_TEXT_BYTES = 1 << 20;

  /** Escapes make a piece up to six times as long. */
  private static final int PIECE_BYTES = 8 << 10;

  static final int SHORT_BYTES = 2 * Long.BYTES;

  static final ThreadLocalBuffers<Output> SPARES =
      new ThreadLocalBuffers<>(
          MOST_SPARES,
          Output::new,
          spare -> {
            spare.clear();
            spare.betweenPieces = _ -> {};
            return spare.bytes.length <= MAX_SPARE_BYTES;
          });

  private byte[] bytes = new byte[FIRST_BYTES];
  private final WrittenCells writtenCells = new WrittenCells();
  private int length;
  private IntConsumer betweenPieces = _ -> {};

  /** Whether the cell that is being written has a long text, so that its start may be gone. */
  private boolean cellIsLong;

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  /** The size of the array, once this text has needed more than it would start with. */
  int grownBytes() {
    return length > FIRST_BYTES ? bytes.length : 0;
  }

  /**
   * Sets what runs before and after each piece of a long text, with that text's length. It may
   * clear this.
   */
  void betweenPieces(IntConsumer step) {
    betweenPieces = step;
  }

  void clear() {
    length = 0;
    forgetIds();
  }

  /** Notes that the text from a place on is a column's cell for an id. */
  void wrote(int column, int id, int start) {
    if (!cellIsLong) {
      writtenCells.note(column, id, start, length);
    }
    cellIsLong = false;
  }

  /** Writes such a cell again, if it is remembered. */
  boolean repeat(int column, int id) {
    long passage = writtenCells.find(column, id);
    if (passage != 0) {
      put(bytes, (int) (passage >>> Integer.SIZE), (int) passage);
    }
    return passage != 0;
  }

  /** For when ids may have come to mean other terms. */
  void forgetIds() {
    writtenCells.forget();
  }

  Output put(char ascii) {
    reserve(1);
    bytes[length++] = (byte) ascii;
    return this;
  }

  /** Writes a text that is mostly short. Its array goes on for {@link #SHORT_BYTES} after it. */
  void putShort(byte[] text, int start, int end) {
    if (end - start > SHORT_BYTES) {
      put(text, start, end);
      return;
    }
    reserve(SHORT_BYTES);
    ByteWords.set(bytes, length, ByteWords.get(text, start));
    ByteWords.set(bytes, length + Long.BYTES, ByteWords.get(text, start + Long.BYTES));
    length += end - start;
  }

  /** Writes the lowest so many bytes of a word. */
  void putWord(long word, int count) {
    reserve(Long.BYTES);
    ByteWords.set(bytes, length, word);
    length += count;
  }

  /** Writes a term's opening and text straight from its dictionary, and says whether it could. */
  boolean spell(Terms terms, int id, TermSpelling spelling) {
    reserve(TermSpelling.ROOM_BYTES);
    int end = terms.spell(id, spelling, bytes, length);
    length = Math.max(length, end);
    return end >= 0;
  }

  Output put(String text) {
    return put(encode(text));
  }

  Output put(byte[] text) {
    return put(text, 0, text.length);
  }

  Output put(byte[] text, int start, int end) {
    reserve(end - start);
    System.arraycopy(text, start, bytes, length, end - start);
    length += end - start;
    return this;
  }

  /** A term's IRI, label or lexical form. */
  Output text(Slice term, Escapes escapes) {
    return escaped(term.array(), term.textOffset(), term.end(), escapes);
  }

  /** A term's text that is known to need none of the escapes. */
  Output plain(Slice term, Escapes escapes) {
    return term.length() > LONG_TEXT_BYTES
        ? text(term, escapes)
        : put(term.array(), term.textOffset(), term.end());
  }

  /**
   * The rest of a string of JSON or N-Triples that is open: a term's text, and the closing quote.
   */
  Output quotedRest(Slice term) {
    return quoted(term.array(), term.textOffset(), term.end());
  }

  Output quoted(byte[] text, int start, int end) {
    if (end - start > LONG_TEXT_BYTES) {
      return escaped(text, start, end, Escapes.QUOTED).put('"');
    }
    reserve(end - start + Long.BYTES);
    if (!Escapes.copyIfPlain(text, start, end, bytes, length)) {
      return escaped(text, start, end, Escapes.QUOTED).put('"');
    }
    length += end - start;
    bytes[length++] = '"';
    return this;
  }

  /** A term's language tag or datatype. */
  Output qualifier(Slice term, Escapes escapes) {
    return term.kind().isQualified()
        ? escaped(term.array(), term.offset() + 1, term.textOffset() - 1, escapes)
        : put(requireNonNull(term.kind().datatype()));
  }

  Output escaped(byte[] text, int start, int end, Escapes escapes) {
    if (end - start > LONG_TEXT_BYTES) {
      return inPieces(text, start, end, escapes);
    }
    int plain = start;
    for (int at = escapes.next(text, start, end); at < end; at = escapes.next(text, plain, end)) {
      put(text, plain, at).put(escapes.of(text[at]));
      plain = at + 1;
    }
    return put(text, plain, end);
  }

  private Output inPieces(byte[] text, int start, int end, Escapes escapes) {
    betweenPieces.accept(end - start);
    escapes.requireWritable(text, start, end);
    for (int from = start; from < end; from += PIECE_BYTES) {
      escaped(text, from, Math.min(end, from + PIECE_BYTES), escapes);
      betweenPieces.accept(end - start);
    }
    cellIsLong = true;
    return this;
  }

  private void reserve(int more) {
    if (more > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, Math.addExact(length, more)));
    }
  }
}
