package dev.hindsight.sparql;

import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.ANON;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.DATATYPE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.IRI;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LANGTAG;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.LBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.NIL;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.RBRACE;
import static org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11Constants.URI;

import dev.hindsight.core.Term;
import java.util.function.Function;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.apache.jena.sparql.syntax.ElementService;
import org.jspecify.annotations.Nullable;

/**
 * A SERVICE, with the query that asks for its body. That has the body's own tokens, since Jena's
 * printer writes some patterns as others.
 */
final class WrittenService extends ElementService {
  /** The token SERVICE, which the whole body follows, and how many came before it. */
  record Keyword(Token token, int number) {}

  private final String query;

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
      token = token.next;
      depth += token.kind == LBRACE ? 1 : token.kind == RBRACE ? -1 : 0;
      needsBase |= token.kind == IRI || token.kind == URI;
      Term constant = constants.apply(token);
      text.append(joined || token.kind == DATATYPE || token.kind == LANGTAG ? "" : " ");
      text.append(
          switch (token.kind) {
            case NIL -> "()";
            case ANON -> "[]";
            default -> constant == null ? token.image : constant;
          });
    } while (depth > 0);
    query = "#%06d\n".formatted(keyword.number) + (needsBase ? "BASE <" + base + "> " : "") + text;
  }

  /** Its first line is a comment by which queries sort as they were written. */
  String query() {
    return query;
  }
}
