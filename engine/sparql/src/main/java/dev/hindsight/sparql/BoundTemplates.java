package dev.hindsight.sparql;

import com.github.benmanes.caffeine.cache.Cache;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.Term;
import dev.hindsight.functions.EqualValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Parses a query with bindings, and skips Jena when its text comes again with other terms. */
final class BoundTemplates {
  /** By the query with a marker for each term. Equal terms share one. */
  private final Cache<QueryText, QueryTemplate> stencils =
      TemplateCache.cache(
          (query, _) -> 2048 + 16 * (query.text().length() + query.base().length()));

  private final Doorkeeper doorkeeper = new Doorkeeper();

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
    QueryTemplate template = stencils.getIfPresent(marked);
    ParsedQuery filled = template == null ? null : template.fill(terms.toArray(Term[]::new));
    if (filled != null) {
      return filled;
    }
    Bindings bindings = new Bindings(query.bindings());
    ParsedQuery parsed = Queries.translate(query.text(), query.base(), bindings).checked();
    // A text with no skeleton may have so many constants that they are packed, markers and all.
    if (template == null
        && !bindings.areInShape()
        && doorkeeper.again(marked.hashCode())
        && Skeleton.of(query.text(), query.base()) != null
        && terms.size() < Skeleton.MAX_HOLES) {
      Translation translation =
          Queries.translate(query.text(), query.base(), new Bindings(markers));
      stencils.put(marked, new QueryTemplate(translation, holeOfMarker));
    }
    return parsed;
  }
}
