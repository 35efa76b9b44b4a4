package dev.hindsight.algebra;

import dev.hindsight.algebra.Tree.Tag;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A query with its patterns in canonical order, and its symbols numbered as they then appear.
 *
 * @param slots from the numbers that were given to the shape's
 */
public record Canonical(Shape shape, Term[] parameters, Map<Long, Integer> slots) {
  /** Takes any numbering of slots, and the value of each parameter by its index. */
  public static Canonical of(
      Algebra root, List<Integer> outputs, List<List<Integer>> readers, List<Term> values) {
    Map<Long, Integer> parameters = new LinkedHashMap<>();
    Map<Long, Integer> slots = new HashMap<>();
    Tree sorted = CanonicalOrder.sort(TreeWriter.query(root, outputs, readers));
    Shape shape = TreeReader.shape(renamed(sorted, slots, parameters));
    return new Canonical(
        shape,
        parameters.keySet().stream().map(old -> values.get(old.intValue())).toArray(Term[]::new),
        slots);
  }

  private static Tree renamed(Tree tree, Map<Long, Integer> slots, Map<Long, Integer> parameters) {
    if (tree.tag() == Tag.VARIABLE || tree.tag() == Tag.PARAMETER) {
      Map<Long, Integer> numbers = tree.tag() == Tag.VARIABLE ? slots : parameters;
      return Tree.leaf(tree.tag(), numbers.computeIfAbsent(tree.number(), _ -> numbers.size()));
    }
    List<Tree> children = new ArrayList<>(tree.children().size());
    for (Tree child : tree.children()) {
      children.add(renamed(child, slots, parameters));
    }
    return new Tree(tree.tag(), tree.number(), tree.bytes(), children);
  }
}
