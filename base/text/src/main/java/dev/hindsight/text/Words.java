package dev.hindsight.text;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Splits {@linkplain Folding folded} text into words, by Unicode's rules. */
public final class Words {
  /** A longer word is cut into several. */
  public static final int MOST_CHARS = 255;

  /** For text that is folded already. It keeps one tokenizer for each thread. */
  public static final Analyzer SPLITTER =
      new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
          StandardTokenizer tokenizer = new StandardTokenizer();
          tokenizer.setMaxTokenLength(MOST_CHARS);
          return new TokenStreamComponents(tokenizer);
        }
      };

  private Words() {}

  public static List<String> of(String text) {
    List<String> words = new ArrayList<>();
    split(Folding.fold(text), word -> words.add(word.toString()));
    return words;
  }

  /** The action must not keep a word, give way to other work, or split another text. */
  static void split(String folded, Consumer<CharTermAttribute> action) {
    try (TokenStream words = SPLITTER.tokenStream("", folded)) {
      CharTermAttribute word = words.getAttribute(CharTermAttribute.class);
      words.reset();
      while (words.incrementToken()) {
        action.accept(word);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }
}
