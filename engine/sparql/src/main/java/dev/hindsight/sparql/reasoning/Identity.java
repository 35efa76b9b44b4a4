package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.IndexedRows;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups of terms that some links say are one thing. The least of a group stands for it, and
 * the others are its <em>aliases</em>. IRIs come before blank nodes.
 */
public final class Identity {
  public static final Identity NONE = new Identity(Map.of());

  /** Finds the links. */
  public static final Canonical QUERY =
      TripleQueries.of(List.of(Vocabulary.SAME_AS), List.of(), List.of());

  private static final Comparator<Term> ORDER =
      Comparator.comparing((Term term) -> term.kind() != TermKind.IRI)
          .thenComparing(Comparator.naturalOrder());

  /** For each linked term its group, with the least first. */
  private final Map<Term, List<Term>> groups;

  private final IndexedRows aliases;
  private final int[] aliasNamespaces;

  private Identity(Map<Term, List<Term>> groups) {
    this.groups = groups;
    List<Term> cells = new ArrayList<>();
    groups.forEach(
        (term, group) -> {
          if (!term.equals(group.getFirst())) {
            cells.add(term);
            cells.add(group.getFirst());
          }
        });
    aliases = IndexedRows.of(2, cells);
    aliasNamespaces =
        groups.keySet().stream()
            .filter(this::isAlias)
            .mapToInt(Term::namespace)
            .distinct()
            .sorted()
            .toArray();
  }

  /** From the triples that {@link #QUERY} finds. A link to a literal means nothing. */
  public static Identity of(List<Axiom> links) {
    Map<Term, List<Term>> groups = new HashMap<>();
    for (Axiom link : links) {
      if (!link.object().kind().isLiteral() && !link.subject().equals(link.object())) {
        merge(groups, link.subject(), link.object());
      }
    }
    groups.entrySet().stream()
        .filter(entry -> entry.getKey().equals(entry.getValue().getFirst()))
        .toList()
        .forEach(entry -> entry.getValue().sort(ORDER));
    return new Identity(groups);
  }

  private static void merge(Map<Term, List<Term>> groups, Term one, Term other) {
    List<Term> first = groups.computeIfAbsent(one, _ -> new ArrayList<>(List.of(one)));
    List<Term> second = groups.computeIfAbsent(other, _ -> new ArrayList<>(List.of(other)));
    if (!first.getFirst().equals(second.getFirst())) {
      List<Term> larger = first.size() >= second.size() ? first : second;
      for (Term moved : first.size() >= second.size() ? second : first) {
        larger.add(moved);
        groups.put(moved, larger);
      }
    }
  }

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  public int aliasCount() {
    return aliases.rows();
  }

  /** Whether an alias has this {@link Term#namespace}. */
  public boolean hasAliasIn(int namespace) {
    return Arrays.binarySearch(aliasNamespaces, namespace) >= 0;
  }

  public boolean isAlias(Term term) {
    return !least(term).equals(term);
  }

  boolean isLinked(Term term) {
    return groups.containsKey(term);
  }

  public Term least(Term term) {
    List<Term> group = groups.get(term);
    return group == null ? term : group.getFirst();
  }

  /** With the term itself. */
  List<Term> groupOf(Term term) {
    return groups.getOrDefault(term, List.of(term));
  }

  /** A row for each alias: itself, and the least of its group. */
  IndexedRows aliases() {
    return aliases;
  }
}
