package dev.hindsight.algebra;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.algebra.Tree.Tag;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a tree's bags into an order that depends neither on how they were written nor on how the
 * symbols (variables and parameters) are numbered.
 *
 * <p>Each symbol has a colour, which is refined from the places where it occurs until no class of
 * equal colours splits. Symbols that still tie are almost always symmetric: one is singled out, and
 * refinement goes on. Any order is correct, so the worst outcome is two shapes where one would do.
 */
final class CanonicalOrder {
  /** Bounds the work on a huge query, in visits to nodes. */
  private static final int VISIT_BUDGET = 200_000;

  private final Map<Long, Symbol> symbols = new LinkedHashMap<>();
  private int visits;

  private static final class Symbol {
    long colour;
    long places;
  }

  private static final class Node {
    final Tree tree;
    final @Nullable Symbol symbol;
    final List<Node> children = new ArrayList<>();
    final long label;
    long hash;

    Node(Tree tree, @Nullable Symbol symbol) {
      this.tree = tree;
      this.symbol = symbol;
      long content = Hashing.xxh3_64().hashBytesToLong(tree.bytes());
      label = mix(mix(tree.tag().ordinal(), content), symbol == null ? tree.number() : 0);
    }
  }

  private CanonicalOrder() {}

  static Tree sort(Tree tree) {
    CanonicalOrder order = new CanonicalOrder();
    Node root = order.node(tree, 0, 0);
    int classes = 0;
    while (order.visits < VISIT_BUDGET) {
      order.hash(root);
      spread(root, 0);
      Map<Long, Symbol> firstOfColour = new HashMap<>();
      Symbol tied = null;
      for (Symbol symbol : order.symbols.values()) {
        symbol.colour = mix(symbol.colour, symbol.places);
        symbol.places = 0;
        boolean ties = firstOfColour.putIfAbsent(symbol.colour, symbol) != null;
        if (ties && (tied == null || symbol.colour < tied.colour)) {
          tied = symbol;
        }
      }
      if (tied == null) {
        break;
      }
      if (firstOfColour.size() == classes) {
        tied.colour++;
      }
      classes = firstOfColour.size();
    }
    order.hash(root);
    return sorted(root);
  }

  /**
   * The BINDs of a group, or a SELECT's expressions, are written side by side, though each is an
   * operand of the next. So they count as {@code chained}, and not toward the depth.
   */
  private Node node(Tree tree, int depth, int chained) {
    SizeLimit.CHAINED.check(chained);
    if (depth > Tree.MAX_DEPTH) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED,
          "the query chains or nests operators more than " + Tree.MAX_DEPTH + " levels deep");
    }
    boolean variable = tree.tag() == Tag.VARIABLE;
    Symbol symbol =
        variable || tree.tag() == Tag.PARAMETER
            ? symbols.computeIfAbsent(variable ? tree.number() : ~tree.number(), _ -> new Symbol())
            : null;
    Node node = new Node(tree, symbol);
    for (Tree child : tree.children()) {
      boolean link = node.children.isEmpty() && tree.tag() == Tag.EXTEND;
      node.children.add(link ? node(child, depth, chained + 1) : node(child, depth + 1, chained));
    }
    return node;
  }

  private void hash(Node node) {
    visits++;
    long content = node.symbol == null ? 0 : node.symbol.colour;
    for (Node child : node.children) {
      hash(child);
      content = node.tree.tag() == Tag.BAG ? content + child.hash : mix(content, child.hash);
    }
    node.hash = mix(node.label, content);
  }

  /** Tells each symbol about the path from the root to each of its places. */
  private static void spread(Node node, long context) {
    long here = mix(context, node.hash);
    if (node.symbol != null) {
      node.symbol.places += here;
    }
    for (int i = 0; i < node.children.size(); i++) {
      spread(node.children.get(i), node.tree.tag() == Tag.BAG ? here : here + i);
    }
  }

  private static Tree sorted(Node node) {
    if (node.children.isEmpty()) {
      return node.tree;
    }
    if (node.tree.tag() == Tag.BAG) {
      node.children.sort(Comparator.comparingLong(child -> child.hash));
    }
    List<Tree> children = new ArrayList<>(node.children.size());
    for (Node child : node.children) {
      children.add(sorted(child));
    }
    return Tree.of(node.tree.tag(), children);
  }

  private static long mix(long first, long second) {
    return Hashing.xxh3_64().hashLongLongToLong(first, second);
  }
}
