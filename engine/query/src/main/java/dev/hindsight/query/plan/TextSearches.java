package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.operators.TextConditions;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.Query;
import dev.hindsight.text.index.Searchable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Which patterns of a query search text, and whether they have an index. */
public final class TextSearches {
  private TextSearches() {}

  public static List<Map<String, Object>> explain(
      Query query, QueryBlocks outline, Sources sources) {
    List<Map<String, Object>> report = new ArrayList<>();
    for (Item item : searching(outline.root()).toList()) {
      Term predicate = requireNonNull(((Pattern) item.operation()).fixedPredicate());
      boolean readsCopy = sources.of(item.id()) != 0 && sources.isLocal(item.id());
      String index = readsCopy ? indexOf(predicate, query) : "none, since no serving copy is read";
      report.add(
          new TreeMap<>(
              Map.of("item", item.id(), "predicate", predicate.toString(), "textIndex", index)));
    }
    return report;
  }

  private static Stream<Item> searching(Block block) {
    return block.items().stream()
        .flatMap(
            item ->
                item.operation() instanceof Pattern pattern && isSearched(pattern, block)
                    ? Stream.of(item)
                    : item.operation().blocks().stream().flatMap(TextSearches::searching));
  }

  /** Whether an item is a searched pattern with no end among the bound variables. */
  static boolean startsAt(Item item, Block block, Slots bound) {
    return item.operation()
            instanceof Pattern(Operand.Variable subject, _, Operand.Variable object, _)
        && !bound.has(subject)
        && !bound.has(object)
        && !block.isHuge()
        && isSearched((Pattern) item.operation(), block);
  }

  private static boolean isSearched(Pattern pattern, Block block) {
    for (Item item : block.items()) {
      if (item.operation() instanceof Operation.Test(var filter)
          && TextConditions.include(filter, pattern.object())) {
        return pattern.fixedPredicate() != null;
      }
    }
    return false;
  }

  private static String indexOf(Term predicate, Query query) {
    // An index follows from the triples of all stores, and from what others search.
    if (query.stores() != Query.ALL_STORES) {
      return Query.HIDDEN_PLAN;
    }
    try (ShardView view = query.copy().at(query.catalog()).open(query.stores())) {
      return view instanceof Searchable copy
              && copy.textIndex(view.find(predicate.bytes(), 0, predicate.bytes().length)) != null
          ? "ready"
          : "none yet; repeated scans of many triples build one, if the copy leaves room";
    }
  }
}
