package dev.hindsight.sparql;

import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.ANON;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.DATATYPE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.IRI;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LANGTAG;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LIMIT;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.NIL;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.OFFSET;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.RBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.URI;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.VAR1;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.VAR2;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.apache.jena.sparql.syntax.ElementService;
import org.jspecify.annotations.Nullable;

/**
 * A SERVICE, with the query that asks for its body. That has the body's own tokens, since Jena's
 * printer writes some patterns as others.
 */
final class WrittenService extends ElementService {
  private static final Pattern UNQUOTED = Pattern.compile("[-+]?\\.?[0-9].*|(?i)true|false");

  /** The token SERVICE, which the whole body follows, and how many came before it. */
  record Keyword(Token token, int number) {}

  /** A variable's token in the body. */
  private record Mention(Var variable, int start, int end) {}

  /** The place in the body of an IRI, a string, or a number or truth value, which has no term. */
  private record Constant(@Nullable Term term, int start, int end) {}

  private final String prologue;
  private final String body;
  private final List<Mention> mentions = new ArrayList<>();
  private final List<Constant> written = new ArrayList<>();

  /**
   * Writes the query.
   *
   * @param constants the term of a token that is an IRI, a prefixed name or a string
   */
  WrittenService(
      ElementService parsed,
      Keyword keyword,
      String base,
      Function<Token, @Nullable Term> constants) {
    super(parsed.getServiceNode(), parsed.getElement(), parsed.getSilent());
    Token token = keyword.token;
    while (token.next.kind != LBRACE) {
      token = token.next;
    }
    StringBuilder text = new StringBuilder("SELECT * WHERE");
    boolean needsBase = false;
    int depth = 0;
    do {
      boolean joined = token.kind == DATATYPE;
      boolean isWindow = token.kind == LIMIT || token.kind == OFFSET;
      token = token.next;
      depth += token.kind == LBRACE ? 1 : token.kind == RBRACE ? -1 : 0;
      needsBase |= token.kind == IRI || token.kind == URI;
      Term constant = constants.apply(token);
      text.append(joined || token.kind == DATATYPE || token.kind == LANGTAG ? "" : " ");

      if (token.kind == VAR1 || token.kind == VAR2) {
        Var variable = Var.alloc(token.image.substring(1));
        mentions.add(new Mention(variable, text.length(), text.length() + token.image.length()));
      }
      int start = text.length();
      text.append(
          switch (token.kind) {
            case NIL -> "()";
            case ANON -> "[]";
            default -> constant == null ? token.image : constant;
          });
      if (constant != null || (!isWindow && UNQUOTED.matcher(token.image).matches())) {
        written.add(new Constant(constant, start, text.length()));
      }
    } while (depth > 0);
    prologue = "#%06d\n".formatted(keyword.number) + (needsBase ? "BASE <" + base + "> " : "");
    body = text.toString();
  }

  int length() {
    return prologue.length() + body.length();
  }

  /**
   * The query with a blank for each literal, and for each of some IRIs. Its first line is a comment
   * by which templates sort as they were written.
   */
  String template(Bindings bindings, Set<Term> parameters) {
    List<Constant> places = new ArrayList<>(written);
    for (Mention mention : mentions) {
      Term term = bindings.termOfShape(mention.variable);
      if (term != null) {
        places.add(new Constant(term, mention.start, mention.end));
      }
    }
    places.sort(Comparator.comparingInt(Constant::start));
    StringBuilder text = new StringBuilder(prologue);
    int copied = 0;
    for (Constant place : places) {
      boolean stays =
          place.term != null
              && place.term.kind() == TermKind.IRI
              && !parameters.contains(place.term);
      text.append(body, copied, place.start).append(stays ? place.term : "_");
      copied = place.end;
    }
    return text.append(body, copied, body.length()).toString();
  }

  String query(Bindings bindings) {
    StringBuilder text = new StringBuilder(prologue);
    int copied = 0;
    boolean keepsMeaning = true;
    for (Mention mention : mentions) {
      Term term = bindings.termOfShape(mention.variable);
      if (term != null) {
        ParseMeter.current().accept(term.bytes().length);
        text.append(body, copied, mention.start).append(term);
        copied = mention.end;
        keepsMeaning &= term.kind() != TermKind.BLANK;
      }
    }
    String query = text.append(body, copied, body.length()).toString();
    if (copied > 0 && !(keepsMeaning && isValid(query))) {
      throw Bindings.refusal(
          "inside a SERVICE, a variable can be bound only where a constant could be written,  and not to a blank node");
    }
    return query;
  }

  private static boolean isValid(String query) {
    try {
      JenaParser.parse(query, Queries.DEFAULT_BASE);
      return true;
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.QUERY_SYNTAX) {
        throw failure;
      }
      return false;
    }
  }
}
