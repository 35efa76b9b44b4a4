package dev.hindsight.sparql;

import java.util.List;
import org.apache.jena.sparql.syntax.Element;
import org.jspecify.annotations.Nullable;

/** Turns SPARQL into shapes. Any thread may call it. */
@SuppressWarnings("DoNotCallSuggester")
public final class Queries {
  private Queries() {}

  /**
   * Parses a query.
   *
   * @param base resolves relative IRIs; with null, a fixed base that names no place does
   * @throws HindsightException {@code QUERY_SYNTAX} with line and column, or {@code LIMIT_EXCEEDED}
   */
  public static ParsedQuery parse(String text, @Nullable String base) {
    throw new UnsupportedOperationException();
  }

  /** The SELECT of the named variables, in that order, from an update's WHERE clause. */
  public static ParsedQuery select(Element where, List<String> variables) {
    throw new UnsupportedOperationException();
  }
}
