package dev.hindsight.sparql;

import dev.hindsight.core.Term;
import dev.hindsight.functions.EqualValues;
import dev.hindsight.sparql.Lexer.Token;
import dev.hindsight.sparql.Skeleton.Hole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exact text of a recurring query around its open holes. A text that matches it has the same
 * {@link QueryTemplate}, and only its constants need the lexer.
 */
final class Wording {
  private static final int MAX_CHARACTERS = 8 << 10;

  /** Each is compared with all before it. */
  private static final int MAX_GAPS = 64;

  /**
   * An open hole, with all that the choice of a stencil asks of its constant.
   *
   * @param after how much of the fixed text comes before it
   * @param example how the text that it was learned from wrote the constant
   */
  private record Gap(
      int after, int hole, Token token, int firstEqual, boolean equalsOnlyItself, String example) {}

  private final String base;
  private final String fixed;
  private final Gap[] gaps;

  /**
   * The examples' terms, by hole. Many holes always hold the same class or tag, which then needs no
   * new term, hash or check.
   */
  private final Term[] examples;

  private final Map<String, String> prefixes;
  private final QueryTemplate template;

  private Wording(
      String base,
      String fixed,
      Gap[] gaps,
      Term[] examples,
      Map<String, String> prefixes,
      QueryTemplate template) {
    this.base = base;
    this.fixed = fixed;
    this.gaps = gaps;
    this.examples = examples;
    this.prefixes = prefixes;
    this.template = template;
  }

  /**
   * Null if the text is long, or other constants could change how the rest is split into tokens.
   *
   * @param terms by hole; null where it is not open
   */
  static @Nullable Wording of(
      Skeleton skeleton,
      String base,
      Map<String, String> prefixes,
      Term[] terms,
      int[] firstEqual,
      QueryTemplate template) {
    String text = skeleton.text();
    if (text.length() + base.length() + bytesOf(terms) > MAX_CHARACTERS) {
      return null;
    }
    StringBuilder fixed = new StringBuilder(text.length());
    List<Gap> gaps = new ArrayList<>();
    int copied = 0;
    for (int index = 0; index < terms.length; index++) {
      if (terms[index] != null) {
        Hole hole = skeleton.holes().get(index);
        if (gaps.size() == MAX_GAPS || !Lexer.alwaysStartsToken(text, hole.start())) {
          return null;
        }
        fixed.append(text, copied, hole.start());
        copied = hole.end();
        gaps.add(
            new Gap(
                fixed.length(),
                index,
                hole.token(),
                firstEqual[index],
                EqualValues.equalsOnlyItself(terms[index]),
                text.substring(hole.start(), hole.end())));
      }
    }
    fixed.append(text, copied, text.length());
    return new Wording(base, fixed.toString(), gaps.toArray(Gap[]::new), terms, prefixes, template);
  }

  private static long bytesOf(Term[] terms) {
    return Stream.of(terms).filter(Objects::nonNull).mapToLong(term -> term.bytes().length).sum();
  }

  /** With its stencil, which it may be the last to keep. */
  int weightBytes() {
    return 2048 + 16 * (fixed.length() + base.length()) + 4 * (int) bytesOf(examples);
  }

  /** Null if the text has another wording. */
  @Nullable ParsedQuery parse(String text, String itsBase) {
    if (!base.equals(itsBase)) {
      return null;
    }
    Lexer lexer = new Lexer(text);
    Term[] terms = new Term[examples.length];
    LongConsumer meter = ParseMeter.current();
    int matched = 0;
    for (Gap gap : gaps) {
      int start = lexer.end() + gap.after - matched;
      if (!text.regionMatches(lexer.end(), fixed, matched, gap.after - matched)
          || lexer.nextFrom(start) != gap.token) {
        return null;
      }
      matched = gap.after;
      boolean isExample =
          lexer.end() - lexer.start() == gap.example.length()
              && text.startsWith(gap.example, lexer.start());
      Term term =
          isExample
              ? examples[gap.hole]
              : lexer.term(gap.token, lexer.start(), lexer.end(), prefixes);
      if (term == null) {
        return null;
      }
      meter.accept(term.bytes().length);
      terms[gap.hole] = term;
      if ((!isExample && EqualValues.equalsOnlyItself(term) != gap.equalsOnlyItself)
          || firstEqual(term, terms) != gap.firstEqual) {
        return null;
      }
    }
    int rest = fixed.length() - matched;
    return text.length() - lexer.end() == rest
            && text.regionMatches(lexer.end(), fixed, matched, rest)
        ? template.fill(terms, examples)
        : null;
  }

  private static int firstEqual(Term term, Term[] terms) {
    int hole = 0;
    while (!term.equals(terms[hole])) {
      hole++;
    }
    return hole;
  }
}
