package dev.hindsight.functions;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.text.Scorer;
import dev.hindsight.text.Search;
import java.util.HashMap;

/** A literal's score for the words of a {@code text:query}. It is true if the literal matches. */
record TextScore(Formula literal, Formula words) implements Formula {
  @Override
  public Term term(Row row) {
    return Term.of(TermKind.FLOAT, Float.toString(score(row)));
  }

  @Override
  public Boolean truth(Row row) {
    return score(row) > 0;
  }

  /** See {@link Search#EARLIER_SCORE}. */
  Term earlier(Row row) {
    int id = literal.id(row);
    float score = id == Terms.UNBOUND ? 0 : scorer(row).earlierScore(row.read(id));
    return Term.of(TermKind.FLOAT, Float.toString(score));
  }

  Boolean isExact(Row row) {
    int id = literal.id(row);
    return id != Terms.UNBOUND && scorer(row).isExact(row.read(id));
  }

  private float score(Row row) {
    Scorer scorer = scorer(row);
    int id = literal.id(row);
    return id == Terms.UNBOUND ? 0 : scorer.score(row.read(id));
  }

  private Scorer scorer(Row row) {
    Scope scope = row.scope();
    return scope
        .local(this, HashMap<Term, Scorer>::new)
        .computeIfAbsent(
            requireNonNull(words.term(row)), it -> new Scorer(Search.of(it), scope::checkpoint));
  }
}
