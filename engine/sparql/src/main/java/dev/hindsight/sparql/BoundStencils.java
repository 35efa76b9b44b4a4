package dev.hindsight.sparql;

import com.github.benmanes.caffeine.cache.Cache;
import dev.hindsight.core.Sightings;
import dev.hindsight.core.Term;
import dev.hindsight.functions.EqualValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Parses a query with bindings, and skips Jena when its text comes again with other terms. */
final class BoundStencils {
  /** By the query with a marker for each term. Equal terms share one. */
  private final Cache<QueryText, Stencil> stencils =
      StencilCache.cache((query, _) -> 2048 + 16 * (query.text().length() + query.base().length()));

  private final Sightings sightings = new Sightings();

  ParsedQuery parse(QueryText query) {
    SortedMap<String, Term> markers = new TreeMap<>(query.bindings());
    Map<Term, Integer> holeOfTerm = new HashMap<>();
    Map<Term, Integer> holeOfMarker = new HashMap<>();
    List<Term> terms = new ArrayList<>();
    for (Map.Entry<String, Term> binding : markers.entrySet()) {
      Term term = binding.getValue();
      int hole = holeOfTerm.computeIfAbsent(term, _ -> terms.size());
      terms.add(term);
      Term marker = Skeleton.literalMarker(hole, !EqualValues.equalsOnlyItself(term));
      holeOfMarker.put(marker, hole);
      binding.setValue(marker);
    }
    QueryText marked = new QueryText(query.text(), query.base(), markers);
    Stencil stencil = stencils.getIfPresent(marked);
    ParsedQuery filled = stencil == null ? null : stencil.fill(terms.toArray(Term[]::new));
    if (filled != null) {
      return filled;
    }
    Bindings bindings = new Bindings(query.bindings());
    ParsedQuery parsed = Queries.translate(query.text(), query.base(), bindings).checked();
    // A text with no skeleton may have so many constants that they are packed, markers and all.
    if (stencil == null
        && !bindings.areInShape()
        && sightings.again(marked.hashCode())
        && Skeleton.of(query.text(), query.base()) != null
        && terms.size() < Skeleton.MAX_HOLES) {
      Translation translation =
          Queries.translate(query.text(), query.base(), new Bindings(markers));
      stencils.put(marked, new Stencil(translation, holeOfMarker));
    }
    return parsed;
  }
}
