package dev.hindsight.query.cache;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Footprint;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a shape's answers depend on, besides the keys that a run looks up: the catalog's proofs that
 * let it skip stores, and writes too large to list their keys.
 *
 * @param predicates those that its patterns name
 * @param anyPredicate whether a pattern's predicate is a variable
 * @param listsCatalog whether it takes the names of graphs or predicates from the catalog
 */
record Dependence(
    List<Pattern> patterns, List<Term> predicates, boolean anyPredicate, boolean listsCatalog) {
  /** Written when a graph is listed, or a prefix claimed or given up. */
  static final Region HOMES = ReadSet.GRAPH_NAMES;

  static Dependence of(QueryBlocks blocks) {
    List<Pattern> patterns = Pattern.allOf(blocks.shape());
    return new Dependence(
        patterns,
        patterns.stream()
            .map(Pattern::predicate)
            .flatMap(
                it ->
                    it instanceof Operand.Constant(Term named) ? Stream.of(named) : Stream.empty())
            .distinct()
            .toList(),
        patterns.stream().anyMatch(pattern -> !(pattern.predicate() instanceof Operand.Constant)),
        blocks.listsCatalog());
  }

  /** All that a query may look up, for when its run has looked up too much to list. */
  Footprint atMost(Term[] parameters) {
    Footprint footprint = new Footprint();
    for (Pattern pattern : patterns) {
      footprint.add(pattern.region(parameters));
    }
    return footprint;
  }

  /** Written when any triple of a store may have been. */
  static Region wholeStore(int store) {
    return new Region(store, 3, Region.ANY, Region.ANY);
  }

  int bytes() {
    return Math.toIntExact(200 + 100L * patterns.size() + Terms.bytesHeldBy(predicates));
  }

  /** The mask of the stores that may have a match for any of its patterns. */
  long stores(Summary summary) {
    // With any predicate, it may read a store that is added later.
    long stores = anyPredicate ? -1L : 0;
    for (Term predicate : predicates) {
      stores |= summary.stores(predicate);
    }
    return stores;
  }

  /** Adds its regions to those of a run. */
  void addTo(Footprint footprint, Summary summary) {
    for (Term predicate : predicates) {
      footprint.add(Region.of(null, predicate, null).unlisted());
    }
    for (long stores = stores(summary); stores != 0; stores &= stores - 1) {
      footprint.add(wholeStore(Long.numberOfTrailingZeros(stores)));
    }
    if (anyPredicate) {
      footprint.add(Region.of(null, null, null).unlisted());
    }
    if (listsCatalog) {
      footprint.add(HOMES);
    }
  }

  /** Whether all that one summary proved to a run on some stores follows from another too. */
  boolean holdsAcross(Summary then, Summary now, long stores) {
    return then == now
        || (then.hasSameOrigin(now)
            && (!listsCatalog || then.agreesWith(now, stores))
            && predicates.stream().allMatch(predicate -> then.agreesWith(now, predicate, stores)));
  }
}
