package dev.hindsight.sparql;

import dev.hindsight.core.Term;
import java.util.Map;

/**
 * A query as a request gives it.
 *
 * @param base resolves relative IRIs
 * @param bindings by a variable's name, the term that takes its place throughout the query
 */
public record QueryText(String text, String base, Map<String, Term> bindings) {
  /** With its base and its terms. */
  public long length() {
    return text.length()
        + base.length()
        + bindings.values().stream().mapToLong(term -> term.bytes().length).sum();
  }
}
