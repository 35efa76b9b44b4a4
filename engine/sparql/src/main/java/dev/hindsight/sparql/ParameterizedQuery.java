package dev.hindsight.sparql;

import static java.util.Objects.requireNonNull;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.EOF;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.IN;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LIMIT;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LPAREN;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.OFFSET;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.RBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.RPAREN;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.VALUES;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.VAR2;

import dev.hindsight.core.Budget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;

/**
 * A query in which each {@code $name} is a parameter, also where SPARQL allows no variable: in
 * VALUES, and after LIMIT or OFFSET.
 *
 * <p>Values do not enter the text that is parsed. They travel beside it as {@link Bindings}, and
 * the text has only placeholders. The one exception is the count after LIMIT or OFFSET, which is
 * part of a shape, and is written from a {@code long}.
 */
public final class ParameterizedQuery {
  private static final Pattern LINE_BREAK = Pattern.compile("\r\n|\r|\n");

  /** That of any query's text. */
  private static final int MOST_FILLED_CHARACTERS = 32 << 20;

  /** What a mention of a parameter stands for. */
  public enum Place {
    /** One term, where a variable could be. */
    VARIABLE,
    /** One term in a row of VALUES. */
    CELL,
    /** Any number of terms in the VALUES of one variable. */
    ROWS,
    /** Any number of terms, as all that follows IN. */
    MEMBERS,
    /** The number after LIMIT or OFFSET. */
    COUNT
  }

  private record Mention(String name, Place place, int start, int end) {}

  private final String text;

  /** Part of each placeholder. It is a hash of the text, so nothing in the text can equal one. */
  private final String mark;

  private final Map<String, Set<Place>> places = new LinkedHashMap<>();
  private final List<Mention> rewritten = new ArrayList<>();

  /**
   * Finds the parameters, but does not parse.
   *
   * @throws HindsightException if the text does not consist of SPARQL's tokens
   */
  public ParameterizedQuery(String text) {
    this.text = text;
    mark = Integer.toUnsignedString(Term.string(text).hashCode(), Character.MAX_RADIX);
    List<Token> tokens = tokensOf(text);
    int[] lineStarts =
        IntStream.concat(
                IntStream.of(0), LINE_BREAK.matcher(text).results().mapToInt(MatchResult::end))
            .toArray();
    boolean inValues = false;
    boolean inRows = false;
    int depth = 0;
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      inValues = token.kind == VALUES || (inValues && token.kind != RBRACE);
      inRows = inValues && (inRows || token.kind == LBRACE);
      depth = inRows ? depth + (token.kind == LPAREN ? 1 : token.kind == RPAREN ? -1 : 0) : 0;
      if (token.kind == VAR2) {
        Place place = inRows ? (depth > 0 ? Place.CELL : Place.ROWS) : placeAmong(tokens, at);
        note(token, place, lineStarts[token.beginLine - 1] + token.beginColumn - 1);
      }
    }
  }

  private static List<Token> tokensOf(String text) {
    LimitedTokens source = new LimitedTokens(text);
    return Stream.generate(source::getNextToken).takeWhile(token -> token.kind != EOF).toList();
  }

  private static Place placeAmong(List<Token> tokens, int at) {
    IntUnaryOperator kind =
        offset ->
            at + offset < 0 || at + offset >= tokens.size() ? EOF : tokens.get(at + offset).kind;
    if (kind.applyAsInt(-1) == LIMIT || kind.applyAsInt(-1) == OFFSET) {
      return Place.COUNT;
    }
    return kind.applyAsInt(-2) == IN
            && kind.applyAsInt(-1) == LPAREN
            && kind.applyAsInt(1) == RPAREN
        ? Place.MEMBERS
        : Place.VARIABLE;
  }

  private void note(Token token, Place place, int start) {
    String name = token.image.substring(1);
    places.computeIfAbsent(name, _ -> EnumSet.noneOf(Place.class)).add(place);
    if (place != Place.VARIABLE) {
      if (!text.startsWith(token.image, start)) {
        throw JenaParser.syntaxError(
            token.beginLine,
            token.beginColumn,
            "write " + token.image + " with no code point escape");
      }
      rewritten.add(new Mention(name, place, start, start + token.image.length()));
    }
  }

  /** By name, in the order of their first mention, where the parameters stand. */
  public Map<String, Set<Place>> places() {
    return Collections.unmodifiableMap(places);
  }

  /**
   * The query with values for its parameters. A name that has no {@code $} in the text binds the
   * variable of that name.
   *
   * @param values at least those of each parameter. Only {@link Place#ROWS} and {@link
   *     Place#MEMBERS} take other than one term, and {@link Place#COUNT} takes a natural number
   */
  public QueryText fill(Map<String, List<Term>> values, String base, Budget budget) {
    Map<String, Term> bindings = new HashMap<>();
    values.forEach(
        (name, terms) -> {
          Set<Place> own = places.get(name);
          if (own == null || own.contains(Place.VARIABLE)) {
            bindings.put(name, terms.getFirst());
          }
        });
    if (rewritten.isEmpty()) {
      return new QueryText(text, base, bindings);
    }
    Map<List<Object>, String> written = new HashMap<>();
    List<String> pieces = new ArrayList<>();
    int copied = 0;
    for (Mention mention : rewritten) {
      pieces.add(text.substring(copied, mention.start));
      pieces.add(
          written.computeIfAbsent(
              List.of(mention.name, mention.place),
              _ -> write(mention, requireNonNull(values.get(mention.name)), bindings, budget)));
      copied = mention.end;
    }
    pieces.add(text.substring(copied));
    long characters = pieces.stream().mapToLong(piece -> 1 + piece.length()).sum();
    if (characters > MOST_FILLED_CHARACTERS) {
      throw new HindsightException(
          ErrorCode.REQUEST_TOO_LARGE,
          "with its lists written out at each mention, the query is over the limit of 32 MiB");
    }
    budget.charge(Character.BYTES * characters);
    return new QueryText(String.join(" ", pieces), base, bindings);
  }

  /** What stands for a mention. It adds the bindings of its placeholders. */
  private String write(
      Mention mention, List<Term> terms, Map<String, Term> bindings, Budget budget) {
    if (mention.place == Place.COUNT) {
      return Long.toString(Long.parseLong(terms.getFirst().text()));
    }
    // A name is in each placeholder's key, and in the text as that grows.
    budget.charge(8L * mention.name.length() * terms.size());
    StringBuilder out = new StringBuilder();
    for (int at = 0; at < terms.size(); at++) {
      String key;
      if (mention.place == Place.MEMBERS) {
        key = mention.name + "__" + mark + "_" + at;
        out.append(at == 0 ? "?" : ", ?").append(key);
      } else {
        key = Bindings.PLACEHOLDER + mention.name + ":" + mark + ":" + at;
        out.append('<').append(key).append('>');
      }
      bindings.put(key, terms.get(at));
    }
    return out.toString();
  }
}
