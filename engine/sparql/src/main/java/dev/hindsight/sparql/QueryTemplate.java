package dev.hindsight.sparql;

import dev.hindsight.core.Term;
import dev.hindsight.functions.KnownCall;
import dev.hindsight.sparql.ParsedQuery.Place;
import dev.hindsight.sparql.ParsedQuery.TemplateTriple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query that was parsed with markers in its open holes, ready to take any constants there. */
final class QueryTemplate {
  private final ParsedQuery marked;
  private final List<KnownCall> calls;
  private final Map<Term, Integer> holeOfMarker;

  /** For each parameter its hole, or -1 if it comes from the rest of the text. */
  private final int[] holeOfParameter;

  /** For each call, the holes that it reads. */
  private final int[][] holesOfCall;

  QueryTemplate(Translation translation, Map<Term, Integer> holeOfMarker) {
    marked = translation.query();
    calls = translation.calls();
    this.holeOfMarker = holeOfMarker;
    holeOfParameter =
        Stream.of(marked.parameters())
            .mapToInt(term -> holeOfMarker.getOrDefault(term, -1))
            .toArray();
    holesOfCall = calls.stream().map(call -> holesOf(call, holeOfMarker)).toArray(int[][]::new);
  }

  private static int[] holesOf(KnownCall call, Map<Term, Integer> holeOfMarker) {
    return call.arguments().stream()
        .mapToInt(it -> it == null ? -1 : holeOfMarker.getOrDefault(it.term(), -1))
        .filter(hole -> hole >= 0)
        .toArray();
  }

  /**
   * The constants of a query that {@link #fill} can replace. A template's predicates are not among
   * them: in CONSTRUCT WHERE, the same tokens are predicates of the shape. Nor is any of a template
   * with a search, whose arguments are part of the shape too.
   */
  static Set<Term> replaceable(ParsedQuery query) {
    Set<Term> terms = new HashSet<>(List.of(query.parameters()));
    terms.addAll(query.described());
    Place search = new Place.Fixed(TextQueries.PREDICATE);
    if (query.template().stream().anyMatch(triple -> triple.predicate().equals(search))) {
      return terms;
    }
    for (TemplateTriple triple : query.template()) {
      for (Place place : List.of(triple.subject(), triple.object())) {
        if (place instanceof Place.Fixed(Term term)) {
          terms.add(term);
        }
      }
    }
    return terms;
  }

  /**
   * The query with these terms, indexed by hole. Null if one equals a parameter from the rest of
   * the text, since the two would then be one parameter of another shape. Null too if one turns a
   * SERVICE into a path search.
   */
  @Nullable ParsedQuery fill(Term[] terms) {
    return fill(terms, (Term[]) null);
  }

  /**
   * The query with these terms, or null. A call is not checked again for terms that it has passed
   * with.
   */
  @Nullable ParsedQuery fill(Term[] terms, Term @Nullable [] passed) {
    Term[] parameters = marked.parameters().clone();
    for (int i = 0; i < parameters.length; i++) {
      if (holeOfParameter[i] >= 0) {
        parameters[i] = terms[holeOfParameter[i]];
        if (parameters[i].equals(PathSearches.SERVICE)) {
          return null;
        }
      } else if (Arrays.asList(terms).contains(parameters[i])) {
        return null;
      }
    }
    for (int call = 0; call < holesOfCall.length; call++) {
      if (passed == null || differ(terms, passed, holesOfCall[call])) {
        calls.get(call).replacing(term -> fill(term, terms)).check();
      }
    }
    if (marked.form() == ParsedQuery.Form.SELECT) {
      return new ParsedQuery(
          marked.shape(),
          parameters,
          marked.form(),
          marked.variables(),
          List.of(),
          List.of(),
          marked.dataset());
    }
    List<TemplateTriple> template = new ArrayList<>(marked.template());
    template.replaceAll(
        it ->
            new TemplateTriple(
                fill(it.subject(), terms), it.predicate(), fill(it.object(), terms)));
    List<Term> described = new ArrayList<>(marked.described());
    described.replaceAll(term -> fill(term, terms));
    return new ParsedQuery(
        marked.shape(),
        parameters,
        marked.form(),
        marked.variables(),
        List.copyOf(template),
        described.isEmpty() ? List.of() : described.stream().distinct().toList(),
        marked.dataset());
  }

  private static boolean differ(Term[] one, Term[] other, int[] holes) {
    for (int hole : holes) {
      if (!one[hole].equals(other[hole])) {
        return true;
      }
    }
    return false;
  }

  private Place fill(Place place, Term[] terms) {
    return place instanceof Place.Fixed(Term term) ? new Place.Fixed(fill(term, terms)) : place;
  }

  private Term fill(Term term, Term[] terms) {
    Integer hole = holeOfMarker.get(term);
    return hole == null ? term : terms[hole];
  }
}
