package dev.hindsight.query;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Outline;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.plan.Sources;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says why each pattern goes to the stores that it does. Stores that may not be read are never
 * named.
 */
final class SourceProofs {
  private SourceProofs() {}

  static List<Map<String, Object>> of(Query query, Outline outline) {
    Sources sources = new Sources(outline, query.catalog(), query.stores(), true);
    List<Map<String, Object>> patterns = new ArrayList<>();
    for (int item = 0; item < outline.items(); item++) {
      Pattern pattern = outline.pattern(item);
      if (pattern == null) {
        continue;
      }
      List<String> kept = new ArrayList<>();
      Map<String, List<String>> skipped = new TreeMap<>();
      for (Store store : query.catalog().layout().liveStores()) {
        if ((query.stores() & store.mask()) != 0) {
          String proof = proof(query, pattern, store, sources.of(item));
          (proof == null ? kept : skipped.computeIfAbsent(proof, _ -> new ArrayList<>()))
              .add(store.name());
        }
      }
      patterns.add(
          new TreeMap<>(
              Map.of(
                  "item",
                  item,
                  "pattern",
                  outline.describe(item),
                  "kept",
                  kept,
                  "skipped",
                  skipped)));
    }
    return patterns;
  }

  private static @Nullable String proof(Query query, Pattern pattern, Store store, long sources) {
    Summary summary = query.catalog().summary();
    Term predicate = pattern.fixedPredicate();
    if (predicate == null) {
      return null;
    }
    if ((summary.stores(predicate) & store.mask()) == 0) {
      return "has never held the predicate";
    }
    if (excludes(query, pattern.subject(), summary.subjects(store.id(), predicate))) {
      return "has no subject in the constant's namespace";
    }
    if (excludes(query, pattern.object(), summary.objects(store.id(), predicate))) {
      return "has no object in the constant's namespace";
    }
    return (sources & store.mask()) == 0 ? "shares no namespace with a joined pattern" : null;
  }

  private static boolean excludes(Query query, Operand place, Namespaces held) {
    return switch (place) {
      case Operand.Constant(Term term) -> !held.contains(term.namespace());
      case Operand.Parameter(int index) -> !held.contains(query.parameters()[index].namespace());
      case Operand.Variable _ -> false;
    };
  }
}
