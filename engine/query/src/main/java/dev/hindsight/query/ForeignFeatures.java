package dev.hindsight.query;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The IRIs by which queries call on other engines' features: computed predicates and hints. Here
 * they would match nothing, and the empty answer would look true. So a query with one is refused,
 * unless the data that it may read really uses that IRI.
 */
public final class ForeignFeatures {
  private static final Pattern START =
      Pattern.compile(
          """
          tag:stardog:api: | bif: | java:                                 # Stardog, Virtuoso, Jena
          | https?://(?:www\\.)?(?:
              jena\\.(?:apache\\.org|hpl\\.hp\\.com)/(?:ARQ/|text\\#|spatial\\#)
            | openlinksw\\.com/schemas?/(?:bif|sparql/extensions)\\#      # Virtuoso
            | bigdata\\.com/                                              # Blazegraph
            | aws\\.amazon\\.com/neptune/vocab/v01/(?:QueryHints\\#|services/)
            | ontotext\\.com/(?!proton/)                                  # GraphDB
            | openrdf\\.org/(?:contrib/lucenesail|schema/sesame)\\#       # RDF4J
            | rdf\\.useekm\\.com/ext\\#                                   # uSeekM, for RDF4J
            | franz\\.com/ns/                                             # AllegroGraph
            | qlever\\.cs\\.uni-freiburg\\.de/
            | spinrdf\\.org/(?:spif\\#|spin\\#(?:select|construct)$)      # TopBraid, GraphDB
            | topbraid\\.org/tops\\#
            | openanzo\\.org/(?:predicates/|ontologies/2008/07/Anzo\\#)text
          )
          """,
          Pattern.COMMENTS);

  /** Predicates that were found not to be, since new shapes are mostly made of the same ones. */
  private static final @Nullable Term[] ORDINARY = new Term[1024];

  private static final int LONGEST_KEPT_BYTES = 256;

  private ForeignFeatures() {}

  /** The predicates of a shape that name such a feature. */
  public static List<Term> in(QueryBlocks blocks) {
    List<Term> foreign = new ArrayList<>(0);
    for (int item = 0; item < blocks.items(); item++) {
      var pattern = blocks.pattern(item);
      Term predicate = pattern == null ? null : pattern.fixedPredicate();
      if (predicate != null && isForeign(predicate)) {
        foreign.add(predicate);
      }
    }
    return List.copyOf(foreign);
  }

  private static boolean isForeign(Term predicate) {
    int slot = predicate.hashCode() & (ORDINARY.length - 1);
    if (predicate.equals(ORDINARY[slot])) {
      return false;
    }
    boolean foreign = START.matcher(predicate.text()).lookingAt();
    if (!foreign && predicate.bytes().length <= LONGEST_KEPT_BYTES) {
      ORDINARY[slot] = predicate;
    }
    return foreign;
  }

  /** Whether the query may find a triple with this predicate. */
  public static boolean isStored(Term predicate, Query query) {
    Transaction update = query.transaction();
    return (query.catalog().summary().stores(predicate) & query.stores()) != 0
        || (update != null && !update.inserted(null, predicate, null).isEmpty());
  }

  /**
   * Throws if the query calls on such a feature.
   *
   * @param predicates those {@linkplain #in in} its shape
   */
  public static void check(Query query, List<Term> predicates) {
    for (Term predicate : predicates) {
      if (!isStored(predicate, query)) {
        throw new HindsightException(
            ErrorCode.UNSUPPORTED,
            predicate
                + " is another engine's property function or hint, and no triple here has it as its predicate");
      }
    }
  }
}
