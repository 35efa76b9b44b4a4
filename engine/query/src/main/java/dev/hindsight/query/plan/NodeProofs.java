package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spares the paths of a join from looking up each of their starts.
 *
 * <p>A path of no steps between two variables matches only nodes of the graph, and finding whether
 * a term is one asks every predicate. But the two ends of any match are either both nodes or the
 * same term. So among paths that share their ends, one check serves all. It falls to the path that
 * is nearest to what the join knows, and if that is a constant, only the constant is looked up.
 */
final class NodeProofs {
  /**
   * What a path may take for granted.
   *
   * @param nodes its ends, if the rest of the join makes sure that they are nodes
   * @param witness a constant that is a node just if its ends are
   */
  record Proof(Slots nodes, @Nullable Operand witness) {
    static final Proof NONE = new Proof(Slots.NONE, null);
  }

  private final IdentityHashMap<Algebra, Proof> proofs = new IdentityHashMap<>();
  private final Map<Operand, List<Algebra.Closure>> byEnd = new HashMap<>();

  /** For the inputs of a join. Paths at substituted variables are left out. */
  NodeProofs(List<Algebra> inputs, Variables.Analysis analysis, Slots substituted) {
    List<Operand> ends = new ArrayList<>();
    Slots nodes = Slots.NONE;
    Slots bound = Slots.NONE;
    for (Algebra input : inputs) {
      if (input instanceof Algebra.Closure path && path.reflexive()) {
        for (Operand end : endsOf(path).meets(substituted) ? List.<Operand>of() : both(path)) {
          byEnd.computeIfAbsent(end, _ -> new ArrayList<>()).add(path);
          ends.add(end);
        }
      } else {
        nodes = nodes.plus(analysis.of(input).nodes());
        bound = bound.plus(analysis.of(input).certain());
      }
    }
    for (Operand end : ends) {
      if (nodes.has(end)) {
        spread(end, true, null);
      }
    }
    for (Operand end : ends) {
      if (!(end instanceof Operand.Variable)) {
        spread(end, false, end);
      }
    }
    for (Operand end : ends) {
      if (bound.has(end)) {
        spread(end, false, null);
      }
    }
  }

  Proof of(Algebra.Closure path) {
    return proofs.getOrDefault(path, Proof.NONE);
  }

  /** Gives a proof to each path that paths link to an end, unless it has one. */
  private void spread(Operand first, boolean isNode, @Nullable Operand witness) {
    boolean isChecked = isNode;
    Deque<Operand> reached = new ArrayDeque<>(List.of(first));
    while (!reached.isEmpty()) {
      List<Algebra.Closure> paths = byEnd.remove(reached.remove());
      for (Algebra.Closure path : paths == null ? List.<Algebra.Closure>of() : paths) {
        if (!proofs.containsKey(path)) {
          proofs.put(
              path, isChecked ? new Proof(endsOf(path), null) : new Proof(Slots.NONE, witness));
          isChecked |= both(path).stream().allMatch(Operand.Variable.class::isInstance);
          reached.addAll(both(path));
        }
      }
    }
  }

  private static List<Operand> both(Algebra.Closure path) {
    return List.of(path.subject(), path.object());
  }

  private static Slots endsOf(Algebra.Closure path) {
    return Slots.of(path.subject(), path.object());
  }
}
