package dev.hindsight.sparql.reasoning;

import dev.hindsight.core.Term;

/**
 * What the data that a query reads may hold. It lets a rewriting leave out what cannot match, so
 * true is always a safe answer.
 */
public interface StoredData {
  boolean mayHave(Term predicate);

  boolean mayHaveLiteralObject(Term predicate);

  boolean mayHaveAliasSubject(Term predicate);

  boolean mayHaveAliasObject(Term predicate);

  boolean mayHaveAliasPredicate();
}
