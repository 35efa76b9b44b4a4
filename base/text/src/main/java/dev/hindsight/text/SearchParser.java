package dev.hindsight.text;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.queryparser.classic.TokenMgrError;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** Lucene's classic syntax, read into {@link Clause}s. No deadline stops it, so it has limits. */
final class SearchParser extends QueryParser {
  private static final String NO_FIELD = "";
  private static final int MOST_CHARS = 2048;
  private static final int MOST_WORDS = Long.SIZE;
  private static final int MOST_BRACKETS = 64;
  private static final int MOST_AUTOMATON_WORK = 500;

  /** Carries a clause through Lucene's parser. */
  private static final class Parsed extends Query {
    final Clause clause;

    Parsed(Clause clause) {
      this.clause = clause;
    }

    @Override
    public String toString(String field) {
      return clause.toString();
    }

    @Override
    public void visit(QueryVisitor visitor) {
      visitor.visitLeaf(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Parsed parsed && clause.equals(parsed.clause);
    }

    @Override
    public int hashCode() {
      return clause.hashCode();
    }
  }

  private final String search;
  private int words;

  private SearchParser(String search) {
    super(NO_FIELD, Words.SPLITTER);
    this.search = search;
    setSplitOnWhitespace(true);
  }

  static Clause read(String search) {
    if (search.length() > MOST_CHARS) {
      throw tooLarge("has more than " + MOST_CHARS + " characters");
    }
    if (search.chars().filter(next -> next == '(').count() > MOST_BRACKETS) {
      throw tooLarge("has more than " + MOST_BRACKETS + " pairs of brackets");
    }
    return new SearchParser(search).read();
  }

  private Clause read() {
    try {
      return clause(parse(search));
    } catch (ParseException malformed) {
      Token next = token.next;
      if (next == null || malformed.getCause() instanceof TokenMgrError) {
        Token last = token;
        while (last.next != null) {
          last = last.next;
        }
        String rest = search.substring(Math.min(search.length(), last.endColumn)).stripLeading();
        throw refusal(search.length() - rest.length(), "a quote, bracket or escape is unfinished");
      }
      throw next.kind == EOF
          ? refusal(search.length(), "it ends too early")
          : refusal(next.beginColumn, "'" + next.image + "' is not expected");
    }
  }

  private Clause clause(Query query) {
    if (query instanceof BoostQuery) {
      throw refusal(search.indexOf('^'), "boosts are not supported");
    }
    return query instanceof Parsed parsed ? parsed.clause : Clause.anyOf(List.of());
  }

  /** Unlike in Lucene, a group that only excludes matches everything else. */
  @Override
  protected @Nullable Query getBooleanQuery(List<BooleanClause> clauses) {
    List<Clause> required = new ArrayList<>();
    List<Clause> optional = new ArrayList<>();
    List<Clause> excluded = new ArrayList<>();
    for (BooleanClause each : clauses) {
      (each.isProhibited() ? excluded : each.isRequired() ? required : optional)
          .add(clause(each.query()));
    }
    if (required.isEmpty() && optional.isEmpty()) {
      required.add(new Clause.Everything());
    }
    return clauses.isEmpty() ? null : new Parsed(new Clause.Group(required, optional, excluded));
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, boolean quoted) {
    List<String> phrase = words(field, text);
    return phrase.isEmpty() ? null : new Parsed(new Clause.Phrase(phrase));
  }

  @Override
  protected @Nullable Query getFieldQuery(String field, String text, int slop) {
    if (slop != 0) {
      throw refusal(token.beginColumn, "a phrase takes no distance");
    }
    return getFieldQuery(field, text, true);
  }

  @Override
  protected @Nullable Query getPrefixQuery(String field, String text) {
    List<String> all = words(field, text);
    List<Clause> parts = new ArrayList<>();
    if (all.size() > 1) {
      parts.add(new Clause.Phrase(all.subList(0, all.size() - 1)));
    }
    if (!all.isEmpty()) {
      parts.add(new Clause.Prefix(all.getLast()));
    }
    return allOf(parts);
  }

  @Override
  protected @Nullable Query getFuzzyQuery(String field, String text, float similarity) {
    List<String> all = words(field, text);
    List<Clause> parts = new ArrayList<>();
    for (String word : all) {
      int length = word.codePointCount(0, word.length());
      int edits = FuzzyQuery.floatToEdits(similarity, length);
      // The short parts of "il-6~" would otherwise match any short word.
      parts.add(new Clause.Fuzzy(word, all.size() > 1 ? Math.min(edits, (length - 1) / 2) : edits));
    }
    return allOf(parts);
  }

  private static @Nullable Query allOf(List<Clause> parts) {
    return parts.isEmpty() ? null : new Parsed(Clause.allOf(parts));
  }

  @Override
  protected float getFuzzyDistance(Token distance, String text) {
    // Lucene also takes a similarity below 1, and would pass over what is no number.
    if (!distance.image.matches("~(\\d*|\\d+\\.0*|0?\\.\\d+)")) {
      throw refusal(distance.beginColumn, "'~' takes a whole number of edits, or nothing");
    }
    return super.getFuzzyDistance(distance, text);
  }

  /** As with a prefix, a literal must have each word of "il-?r". */
  @Override
  protected @Nullable Query getWildcardQuery(String field, String text) {
    String own = field.equals("*") ? NO_FIELD : field;
    List<Clause> parts = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (int at = 0; at <= text.length(); at++) {
      int start = at;
      at += text.startsWith("\\", at) ? 1 : 0;
      if (at < text.length() && !Words.isSeparator(text.charAt(at))) {
        word.append(text, start, at + 1);
      } else if (!word.isEmpty()) {
        count(own, 1);
        parts.add(wildcard(word.toString()));
        word.setLength(0);
      }
    }
    return allOf(parts);
  }

  private Clause wildcard(String text) {
    if (text.equals("*")) {
      return new Clause.Everything();
    }
    List<String> parts = new ArrayList<>();
    List<Automaton> steps = new ArrayList<>();
    StringBuilder part = new StringBuilder();
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next == '*' || next == '?') {
        parts.add(Folding.fold(part.toString()));
        part.setLength(0);
        steps.add(Automata.makeString(parts.getLast()));
        steps.add(next == '*' ? Automata.makeAnyString() : Automata.makeAnyChar());
      } else {
        part.append(next == '\\' ? text.charAt(++at) : next);
      }
    }
    parts.add(Folding.fold(part.toString()));
    steps.add(Automata.makeString(parts.getLast()));
    try {
      if (text.length() <= Words.MOST_CHARS) {
        Automaton whole =
            Operations.determinize(Operations.concatenate(steps), MOST_AUTOMATON_WORK);
        return new Clause.Wildcard(parts, new CharacterRunAutomaton(whole)::run);
      }
    } catch (TooComplexToDeterminizeException _) {
      // It is refused as a long one is.
    }
    throw tooLarge("has too complex a wildcard at character " + (token.beginColumn + 1));
  }

  @Override
  protected Query getRegexpQuery(String field, String text) {
    throw refusal(token.beginColumn, "write \\/ for a slash, or use REGEX for an expression");
  }

  @Override
  protected Query getRangeQuery(
      String field, String from, String to, boolean withFrom, boolean withTo) {
    throw refusal(token.beginColumn, "ranges are not supported");
  }

  private List<String> words(String field, String text) {
    List<String> all = Words.of(text);
    count(field, all.size());
    return all;
  }

  private void count(String field, int more) {
    if (!field.equals(NO_FIELD)) {
      throw refusal(
          search.lastIndexOf(':', token.beginColumn),
          "there are no fields; put a word with a colon in quotes");
    }
    words += more;
    if (words > MOST_WORDS) {
      throw tooLarge("has more than " + MOST_WORDS + " words");
    }
  }

  private HindsightException refusal(int index, String problem) {
    return new HindsightException(
        ErrorCode.QUERY_SYNTAX,
        "in the search '%.200s', at character %s: %s".formatted(search, index + 1, problem));
  }

  private static HindsightException tooLarge(String problem) {
    return new HindsightException(ErrorCode.LIMIT_EXCEEDED, "a search " + problem);
  }
}
