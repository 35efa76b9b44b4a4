package dev.hindsight.text;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.text.Operators.Conjunction;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.queryparser.classic.TokenMgrError;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/** Lucene's classic syntax, read into {@link Clause}s. No deadline stops it, so it has limits. */
final class SearchParser extends QueryParser {
  private static final String NO_FIELD = "";
  private static final int MOST_CHARS = 2048;
  private static final int MOST_WORDS = Long.SIZE;
  private static final int MOST_BRACKETS = 64;

  private static final Clause NO_WORDS = Clause.anyOf(List.of());

  /** With nothing to join, an operator can only be meant as a word. */
  private static final Pattern LONE_OPERATOR = Pattern.compile("\\s*(AND|OR|NOT)\\s*");

  private static final Pattern QUOTED =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"", Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  /** By Lucene's numbers. */
  private static final List<Conjunction> CONJUNCTIONS =
      List.of(Conjunction.NONE, Conjunction.AND, Conjunction.OR);

  /** Carries a clause through Lucene's parser. */
  private static final class Parsed extends Query {
    final Clause clause;

    final Conjunction conjunction;

    Parsed(Clause clause) {
      this(Conjunction.NONE, clause);
    }

    Parsed(Conjunction conjunction, Clause clause) {
      this.conjunction = conjunction;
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
  private boolean isName = true;

  private SearchParser(String search) {
    super(NO_FIELD, Words.SPLITTER);
    this.search = search;
    setSplitOnWhitespace(true);
  }

  static Search read(Term words) {
    String search = words.text();
    if (search.length() > MOST_CHARS) {
      throw tooLarge("has more than " + MOST_CHARS + " characters");
    }
    if (search.chars().filter(next -> next == '(').count() > MOST_BRACKETS) {
      throw tooLarge("has more than " + MOST_BRACKETS + " pairs of brackets");
    }
    SearchParser parser = new SearchParser(search);
    Clause clause = search.isBlank() ? NO_WORDS : parser.read();
    return new Search(words, clause, parser.isName ? parser.name() : null);
  }

  private String name() {
    Matcher quoted = QUOTED.matcher(search);
    return ESCAPE.matcher(quoted.matches() ? quoted.group(1) : search).replaceAll("$1");
  }

  private Clause read() {
    boolean isLone = LONE_OPERATOR.matcher(search).matches();
    try {
      return clause(parse(isLone ? Folding.fold(search) : Folding.levelled(search)));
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
    return query instanceof Parsed parsed ? parsed.clause : NO_WORDS;
  }

  /** Lucene sees one clause at a time, so that it reads only the clause's own sign. */
  @Override
  protected void addClause(
      List<BooleanClause> clauses, int conjunction, int sign, @Nullable Query query) {
    isName &= conjunction == 0 && sign == 0;
    List<BooleanClause> alone = new ArrayList<>();
    super.addClause(
        alone,
        0,
        sign,
        new Parsed(CONJUNCTIONS.get(conjunction), query == null ? NO_WORDS : clause(query)));
    clauses.addAll(alone);
  }

  @Override
  protected @Nullable Query getBooleanQuery(List<BooleanClause> clauses) {
    Operators operators = new Operators();
    boolean hasWords = false;
    // A term with no words, such as a dash, passes on the operator before it.
    Conjunction waiting = Conjunction.NONE;
    for (BooleanClause each : clauses) {
      Parsed parsed = (Parsed) each.query();
      waiting = parsed.conjunction == Conjunction.NONE ? waiting : parsed.conjunction;
      if (!parsed.clause.equals(NO_WORDS)) {
        operators.add(waiting, each.occur(), parsed.clause);
        hasWords = true;
        waiting = Conjunction.NONE;
      }
    }
    return hasWords ? new Parsed(operators.finish()) : null;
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
    isName = false;
    return words(field, text).isEmpty()
        ? null
        : new Parsed(new Glob(List.of(text, ""), "*").clause());
  }

  @Override
  protected @Nullable Query getFuzzyQuery(String field, String text, float similarity) {
    isName = false;
    List<String> all = words(field, text);
    List<Clause.Fuzzy> parts = new ArrayList<>();
    for (String word : all) {
      int length = word.codePointCount(0, word.length());
      int edits = FuzzyQuery.floatToEdits(similarity, length);
      // The short parts of "il-6~" would otherwise match any short word.
      parts.add(new Clause.Fuzzy(word, all.size() > 1 ? Math.min(edits, (length - 1) / 2) : edits));
    }
    return parts.isEmpty()
        ? null
        : new Parsed(parts.size() == 1 ? parts.getFirst() : new Clause.FuzzyPhrase(parts));
  }

  @Override
  protected float getFuzzyDistance(Token distance, String text) {
    // Lucene also takes a similarity below 1, and would pass over what is no number.
    if (!distance.image.matches("~(\\d*|\\d+\\.0*|0?\\.\\d+)")) {
      throw refusal(distance.beginColumn, "'~' takes a whole number of edits, or nothing");
    }
    return super.getFuzzyDistance(distance, text);
  }

  /** Lucene has checked the text's escapes, but leaves them in. */
  @Override
  protected Query getWildcardQuery(String field, String text) {
    isName = false;
    if (text.length() > Words.MOST_CHARS) {
      throw tooLarge("has too long a wildcard at character " + (token.beginColumn + 1));
    }
    List<String> parts = new ArrayList<>();
    StringBuilder wildcards = new StringBuilder();
    StringBuilder part = new StringBuilder();
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next == '*' || next == '?') {
        wildcards.append(next);
        parts.add(part.toString());
        part.setLength(0);
      } else if (text.startsWith("\\u", at)) {
        part.append((char) HexFormat.fromHexDigits(text, at + 2, at + 6));
        at += 5;
      } else {
        part.append(next == '\\' ? text.charAt(++at) : next);
      }
    }
    parts.add(part.toString());
    Glob glob = new Glob(parts, wildcards.toString());
    count(field.equals("*") ? NO_FIELD : field, glob.words());
    return new Parsed(glob.clause());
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
