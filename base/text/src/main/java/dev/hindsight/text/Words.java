package dev.hindsight.text;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/** Splits {@linkplain Folding folded} text into words, by Unicode's rules. */
public final class Words {
  /** A longer word is cut into several. */
  public static final int MOST_CHARS = 255;

  private static final int LEAST_CUT_CHARS = MOST_CHARS - 5;
  private static final int PIECE_CHARS = 4 << 10;

  /** For text that is folded already. It keeps one tokenizer for each thread. */
  public static final Analyzer SPLITTER =
      new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
          return new TokenStreamComponents(tokenizer());
        }
      };

  private Words() {}

  private static Tokenizer tokenizer() {
    StandardTokenizer tokenizer = new StandardTokenizer();
    tokenizer.setMaxTokenLength(MOST_CHARS);
    return tokenizer;
  }

  public static List<String> of(String text) {
    List<String> words = new ArrayList<>();
    split(text, () -> {}, (word, _) -> words.add(word.toString()));
    return words;
  }

  /** Whether no word has this character, whatever stands beside it. */
  static boolean isSeparator(char character) {
    return " -+/()[]".indexOf(character) >= 0;
  }

  /** Whether it is so long that it may be a piece of a word. A substring can lie across two. */
  static boolean mayBeCut(CharSequence word) {
    return word.length() >= LEAST_CUT_CHARS;
  }

  public static boolean hasCutWord(String folded) {
    boolean[] isCut = {false};
    if (mayBeCut(folded)) {
      split(folded, () -> {}, (word, _) -> isCut[0] |= mayBeCut(word));
    }
    return isCut[0];
  }

  /**
   * Folds a text and passes its words, each with its offset in the folded text. The action must not
   * keep one, or split another text.
   *
   * @param pause called now and then within a long text. Other work may use the thread meanwhile.
   */
  static void split(String text, Runnable pause, ObjIntConsumer<CharTermAttribute> action) {
    try (TokenStream words = open(text, pause)) {
      CharTermAttribute word = words.getAttribute(CharTermAttribute.class);
      OffsetAttribute offset = words.getAttribute(OffsetAttribute.class);
      words.reset();
      while (words.incrementToken()) {
        action.accept(word, offset.startOffset());
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static TokenStream open(String text, Runnable pause) {
    if (text.length() <= PIECE_CHARS) {
      return SPLITTER.tokenStream("", Folding.fold(text));
    }
    Tokenizer own = tokenizer();
    own.setReader(new FoldingReader(text, pause));
    return own;
  }

  private static final class FoldingReader extends Reader {
    private final String text;
    private final Runnable pause;
    private Reader piece = Reader.of("");
    private int end;

    FoldingReader(String text, Runnable pause) {
      this.text = text;
      this.pause = pause;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      int count = piece.read(into, offset, length);
      while (count < 0 && end < text.length()) {
        pause.run();
        int start = end;
        end = Math.min(text.length(), start + PIECE_CHARS);
        end += end < text.length() && Character.isLowSurrogate(text.charAt(end)) ? 1 : 0;
        piece = Reader.of(Folding.fold(text.substring(start, end)));
        count = piece.read(into, offset, length);
      }
      return count;
    }

    @Override
    public void close() {}
  }
}
