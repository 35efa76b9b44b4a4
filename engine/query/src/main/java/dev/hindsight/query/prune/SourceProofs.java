package dev.hindsight.query.prune;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.NamespaceProof;
import dev.hindsight.query.plan.NamespaceProof.End;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.plan.QueryBlocks;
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
public final class SourceProofs {
  private SourceProofs() {}

  public static List<Map<String, Object>> of(Query query, QueryBlocks blocks) {
    Sources sources = new Sources(blocks, query.catalog(), query.stores(), true);
    List<Map<String, Object>> patterns = new ArrayList<>();
    for (int item = 0; item < blocks.items(); item++) {
      Pattern pattern = blocks.pattern(item);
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
                  blocks.describe(item),
                  "kept",
                  kept,
                  "skipped",
                  skipped)));
    }
    return patterns;
  }

  private static @Nullable String proof(Query query, Pattern pattern, Store store, long sources) {
    Summary summary = query.catalog().summary();
    Dataset dataset = query.dataset();
    List<Term> graphs = pattern.graph() == null ? dataset.defaultGraphs() : dataset.namedGraphs();
    if ((ShardRouter.homes(query.catalog(), graphs) & store.mask()) == 0) {
      return "holds no graph of the dataset";
    }
    Term graph = termOf(query, pattern.graph());
    if (graph != null && (query.catalog().holders(graph) & store.mask()) == 0) {
      return "does not hold the graph";
    }
    Term predicate = pattern.fixedPredicate();
    if (predicate == null) {
      return null;
    }
    if ((summary.stores(predicate) & store.mask()) == 0) {
      return "has never held the predicate";
    }
    if (excludes(
        query,
        pattern.subject(),
        new NamespaceProof(summary, store.mask(), predicate, End.SUBJECT))) {
      return "has no subject in the constant's namespace";
    }
    if (excludes(
        query,
        pattern.object(),
        new NamespaceProof(summary, store.mask(), predicate, End.OBJECT))) {
      return "has no object in the constant's namespace";
    }
    return (sources & store.mask()) == 0 ? "shares no namespace with a joined pattern" : null;
  }

  private static boolean excludes(Query query, Operand place, NamespaceProof proof) {
    Term term = termOf(query, place);
    return term != null && proof.stores(term.namespace()) == 0;
  }

  /** Null if it varies, as does a parameter that the plan sets for each graph. */
  private static @Nullable Term termOf(Query query, @Nullable Operand place) {
    return switch (place) {
      case Operand.Constant(Term term) -> term;
      case Operand.Parameter(int index) when index < query.parameters().length ->
          query.parameters()[index];
      case null, default -> null;
    };
  }
}
