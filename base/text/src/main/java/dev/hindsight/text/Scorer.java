package dev.hindsight.text;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Scores literals for one search, on one thread. A score is the {@linkplain Clause weight} of what
 * matches, over the literal's length plus the weight of the words that it lacks. So it is about the
 * share that the literal and the search have in common. A literal that is the search's {@linkplain
 * Search#name name}, but for case and accents, scores 1, and no other then scores more.
 */
public final class Scorer {
  /** Longer literals count as this long. */
  public static final int MOST_LENGTH = 4095;

  /** Weighs the next word of a text. */
  private interface WordTest {
    float weigh(CharTermAttribute word, boolean isFirst);
  }

  /** What a clause comes to in the current text. */
  private interface Tally {
    /** It is 0 unless the clause matches. */
    float weight();

    /** What the text lacks of a clause that matches. */
    default float lacking() {
      return 0;
    }
  }

  private final List<WordTest> tests = new ArrayList<>();
  private final String language;
  private final Runnable pause;
  private final Tally total;
  private final float fullWeight;
  private final @Nullable String name;
  private final String foldedName;

  /** It is 0 if the search has no name. */
  private final int nameLength;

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
    fullWeight = search.clause().weight();
    name = search.name();
    foldedName = name == null ? "" : Folding.fold(name);
    nameLength = name == null ? 0 : name.codePointCount(0, name.length());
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
    float weight = weightOf(term);
    if (weight == 0) {
      return 0;
    }
    int length = length(term);
    if (mayBeName(weight, length) && Folding.fold(term.text()).equals(foldedName)) {
      return 1;
    }
    float share = weight / Math.max(length + total.lacking(), nameLength);
    return name == null ? share : Math.min(1, share);
  }

  /** See {@link Search#EARLIER_SCORE}. */
  public float earlierScore(Slice term) {
    return weightOf(term) / length(term);
  }

  private float weightOf(Slice term) {
    if (!term.kind().isLiteral() || !isInLanguage(term)) {
      return 0;
    }
    String written = term.text();
    String levelled = Folding.levelled(written);
    Arrays.fill(weights, 0);
    weighAll(written);
    if (!levelled.equals(written)) {
      weighAll(levelled);
    }
    return total.weight();
  }

  /** Whether a literal's text is the search's name, letter for letter. */
  public boolean isExact(Slice term) {
    return name != null && length(term) == nameLength && term.text().equals(name);
  }

  /** Whether a text of this weight and length can be the search's name. */
  public boolean mayBeName(float weight, int length) {
    return length == nameLength && weight >= fullWeight;
  }

  /**
   * The most that a text other than the name scores with this weight. It rises with the weight, and
   * falls with the length.
   */
  public float mostScore(float weight, int length) {
    return weight / (length + (name == null ? 0 : Math.max(0, fullWeight - weight)));
  }

  /** The weight at which {@link #mostScore} reaches a score. */
  public float leastWeight(float score, int length) {
    float ifWhole = score * length;
    return name == null ? ifWhole : Math.max(ifWhole, score * (length + fullWeight) / (1 + score));
  }

  /** The weight of the search's name if that has this length or more, and else infinity. */
  public float weightOfName(int leastLength) {
    return leastLength <= nameLength ? fullWeight : Float.POSITIVE_INFINITY;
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

  private Tally compile(Clause clause) {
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
      case Clause.Group group ->
          new Sum(
              group,
              compile(group.required()),
              compile(group.optional()),
              compile(group.excluded()));
    };
  }

  private List<Tally> compile(List<Clause> clauses) {
    return clauses.stream().map(this::compile).toList();
  }

  private Tally best(WordTest test) {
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
      Clause.Group group, List<Tally> required, List<Tally> optional, List<Tally> excluded)
      implements Tally {
    @Override
    public float weight() {
      float sum = 0;
      for (Tally clause : required) {
        float weight = clause.weight();
        if (weight == 0) {
          return 0;
        }
        sum += weight;
      }
      for (Tally clause : excluded) {
        if (clause.weight() > 0) {
          return 0;
        }
      }
      for (Tally clause : optional) {
        sum += clause.weight();
      }
      return sum;
    }

    @Override
    public float lacking() {
      float sum = 0;
      for (Tally clause : required) {
        sum += clause.lacking();
      }
      for (int at = 0; at < optional.size(); at++) {
        if (optional.get(at).weight() > 0) {
          sum += optional.get(at).lacking();
        } else if (!group.isChoice()) {
          sum += group.optional().get(at).weight();
        }
      }
      return sum;
    }
  }
}
