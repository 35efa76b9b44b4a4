package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Inverse;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_OneOrMore1;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;

/** Spells property paths out as joins, unions, filters and closures. */
final class Paths {
  private final Names names;

  Paths(Names names) {
    this.names = names;
  }

  Algebra translate(TriplePath pattern) {
    return pattern.isTriple()
        ? triple(pattern.asTriple())
        : path(
            names.operand(pattern.getSubject()),
            pattern.getPath(),
            names.operand(pattern.getObject()));
  }

  Algebra triple(Triple triple) {
    return new Algebra.Triple(
        names.operand(triple.getSubject()),
        predicate(triple.getPredicate()),
        names.operand(triple.getObject()));
  }

  Operand predicate(Node node) {
    Term bound = names.bindings().termOfShape(node);
    if (bound != null) {
      return new Operand.Constant(bound);
    }
    return node.isVariable() ? names.operand(node) : new Operand.Constant(Nodes.term(node));
  }

  private Algebra path(Operand from, Path path, Operand to) {
    return switch (path) {
      case P_Link link -> new Algebra.Triple(from, predicate(link.getNode()), to);
      case P_Inverse inverse -> path(to, inverse.getSubPath(), from);
      case P_Seq sequence -> {
        Operand middle = new Operand.Variable(names.freshSlot());
        yield Patterns.join(
            List.of(path(from, sequence.getLeft(), middle), path(middle, sequence.getRight(), to)));
      }
      case P_Alt either ->
          Patterns.union(
              List.of(path(from, either.getLeft(), to), path(from, either.getRight(), to)));
      case P_NegPropSet set -> {
        List<Algebra> directions = new ArrayList<>();
        if (!set.getFwdNodes().isEmpty() || set.getBwdNodes().isEmpty()) {
          directions.add(negated(from, set.getFwdNodes(), to));
        }
        if (!set.getBwdNodes().isEmpty()) {
          directions.add(negated(to, set.getBwdNodes(), from));
        }
        yield Patterns.union(directions);
      }
      case P_Path1 repeated -> {
        int start = names.freshSlot();
        int end = names.freshSlot();
        Algebra step =
            path(new Operand.Variable(start), repeated.getSubPath(), new Operand.Variable(end));
        yield new Algebra.Closure(
            from, to, step, start, end, isReflexive(path), !(path instanceof P_ZeroOrOne));
      }
      default ->
          throw new HindsightException(ErrorCode.UNSUPPORTED, "not a SPARQL 1.1 path: " + path);
    };
  }

  /**
   * Whether the path leads from any term to itself, in the graph or not. A sequence never does: its
   * middle is a variable, which ranges over the graph.
   */
  private static boolean isReflexive(Path path) {
    return switch (path) {
      case P_ZeroOrOne _, P_ZeroOrMore1 _ -> true;
      case P_OneOrMore1 repeated -> isReflexive(repeated.getSubPath());
      case P_Inverse inverse -> isReflexive(inverse.getSubPath());
      case P_Alt either -> isReflexive(either.getLeft()) || isReflexive(either.getRight());
      default -> false;
    };
  }

  private Algebra negated(Operand from, List<Node> excluded, Operand to) {
    Operand predicate = new Operand.Variable(names.freshSlot());
    List<Expression> arguments = new ArrayList<>(List.of(predicate));
    excluded.forEach(node -> arguments.add(predicate(node)));
    return new Algebra.Filter(
        new Algebra.Triple(from, predicate, to), List.of(new Expression.Call("notin", arguments)));
  }
}
