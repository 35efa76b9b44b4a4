package dev.hindsight.text;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Scores literals for one search, on one thread. A score is the {@linkplain Clause weight} of what
 * matches over the literal's length, so it is about the share of the literal that was searched for.
 */
public final class Scorer {
  /** Longer literals count as this long. */
  public static final int MOST_LENGTH = 4095;

  /** Weighs the next word of a text. */
  private interface WordTest {
    float weigh(CharTermAttribute word, boolean isFirst);
  }

  private final List<WordTest> tests = new ArrayList<>();
  private final String language;
  private final Runnable pause;
  private final DoubleSupplier total;

  /** By test, its best word so far. */
  private final float[] weights;

  private String text = "";
  private boolean atStart;

  /** That of the current word, in the folded text. */
  private int offset;

  /** It calls {@code pause} now and then within a long text. */
  public Scorer(Search search, Runnable pause) {
    this.pause = pause;
    language = search.words().language();
    total = compile(search.clause());
    weights = new float[tests.size()];
  }

  /** The length that divides a term's score, in characters. */
  public static int length(Slice term) {
    int length = 0;
    for (int at = term.textOffset(); at < term.end() && length < MOST_LENGTH; at++) {
      length += (term.array()[at] & 0xC0) == 0x80 ? 0 : 1;
    }
    return Math.max(1, length);
  }

  /** It is 0 unless the term is a literal that matches. */
  public float score(Slice term) {
    if (!term.kind().isLiteral() || !isInLanguage(term)) {
      return 0;
    }
    int length = length(term);
    String written = term.text();
    String levelled = Folding.levelled(written);
    Arrays.fill(weights, 0);
    weighAll(written);
    if (!levelled.equals(written)) {
      weighAll(levelled);
    }
    return (float) total.getAsDouble() / length;
  }

  private void weighAll(String reading) {
    text = reading;
    atStart = true;
    Words.split(text, pause, this::weigh);
    text = "";
  }

  private boolean isInLanguage(Slice term) {
    return language.isEmpty()
        || (term.kind() == TermKind.LANGUAGE
            && (term.qualifier() + "-").startsWith(language + "-"));
  }

  private void weigh(CharTermAttribute word, int wordOffset) {
    offset = wordOffset;
    for (int test = 0; test < weights.length; test++) {
      weights[test] = Math.max(weights[test], tests.get(test).weigh(word, atStart));
    }
    atStart = false;
  }

  private DoubleSupplier compile(Clause clause) {
    return switch (clause) {
      case Clause.Everything all -> all::weight;
      case Clause.Phrase phrase -> best(new PhraseTest(phrase));
      case Clause.Prefix prefix ->
          best((word, _) -> startsWith(word, prefix.start()) ? prefix.weight() : 0);
      case Clause.Wildcard wild ->
          best((word, _) -> wild.test().test(word.toString()) ? wild.weight() : 0);
      case Clause.CutWord cut -> best((word, _) -> Words.mayBeCut(word) ? cut.weight() : 0);
      case Clause.Pattern pattern -> best(new PatternTest(pattern));
      case Clause.Fuzzy fuzzy -> best(near(fuzzy));
      case Clause.FuzzyPhrase(var words) -> best(inARow(words.stream().map(Scorer::near).toList()));
      case Clause.Group(var required, var optional, var excluded) ->
          new Sum(compile(required), compile(optional), compile(excluded));
    };
  }

  private List<DoubleSupplier> compile(List<Clause> clauses) {
    return clauses.stream().map(this::compile).toList();
  }

  private DoubleSupplier best(WordTest test) {
    int index = tests.size();
    tests.add(test);
    return () -> weights[index];
  }

  private static WordTest near(Clause.Fuzzy fuzzy) {
    EditDistance distance = new EditDistance(fuzzy.word(), fuzzy.mostEdits());
    return (word, _) -> {
      int edits = distance.to(word.buffer(), word.length());
      return edits <= fuzzy.mostEdits() ? fuzzy.weightAfter(edits) : 0;
    };
  }

  private static WordTest inARow(List<WordTest> words) {
    // At n, the weight of the first n + 1 words if the text so far ends with them.
    float[] reached = new float[words.size()];
    return (word, isFirst) -> {
      for (int at = reached.length - 1; at >= 0; at--) {
        float before = at == 0 || isFirst ? 0 : reached[at - 1];
        float own = at == 0 || before > 0 ? words.get(at).weigh(word, isFirst) : 0;
        reached[at] = own > 0 ? before + own : 0;
      }
      return reached[reached.length - 1];
    };
  }

  private final class PatternTest implements WordTest {
    private final Glob glob;
    private final float weight;
    private Glob.@Nullable Run run;

    PatternTest(Clause.Pattern pattern) {
      glob = pattern.glob();
      weight = pattern.weight();
    }

    @Override
    public float weigh(CharTermAttribute word, boolean isFirst) {
      if (isFirst || run == null) {
        run = glob.new Run(text);
      }
      return run.endsWith(word, offset) ? weight : 0;
    }
  }

  private static boolean startsWith(CharTermAttribute word, String start) {
    boolean same = word.length() >= start.length();
    for (int at = 0; same && at < start.length(); at++) {
      same = word.buffer()[at] == start.charAt(at);
    }
    return same;
  }

  private static final class PhraseTest implements WordTest {
    private final List<String> words;
    private final float weight;

    /** Bit n is set if the text so far ends with the phrase's first n + 1 words. */
    private long reached;

    PhraseTest(Clause.Phrase phrase) {
      words = phrase.words();
      weight = phrase.weight();
    }

    @Override
    public float weigh(CharTermAttribute word, boolean isFirst) {
      long open = isFirst ? 1 : reached << 1 | 1;
      reached = 0;
      for (int at = 0; at < words.size() && open >>> at != 0; at++) {
        if (word.length() == words.get(at).length() && startsWith(word, words.get(at))) {
          reached |= open & (1L << at);
        }
      }
      return reached >>> (words.size() - 1) != 0 ? weight : 0;
    }
  }

  private record Sum(
      List<DoubleSupplier> required, List<DoubleSupplier> optional, List<DoubleSupplier> excluded)
      implements DoubleSupplier {
    @Override
    public double getAsDouble() {
      double sum = 0;
      for (DoubleSupplier clause : required) {
        double weight = clause.getAsDouble();
        if (weight == 0) {
          return 0;
        }
        sum += weight;
      }
      for (DoubleSupplier clause : excluded) {
        if (clause.getAsDouble() > 0) {
          return 0;
        }
      }
      for (DoubleSupplier clause : optional) {
        sum += clause.getAsDouble();
      }
      return sum;
    }
  }
}
