package dev.hindsight.sparql;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Seq;
import org.apache.jena.sparql.path.P_ZeroOrMore1;
import org.apache.jena.sparql.path.P_ZeroOrOne;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementLateral;
import org.apache.jena.sparql.syntax.ElementMinus;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementOptional;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementUnion;

/**
 * The variables of a pattern whose solutions change if they have a value from the start. An
 * endpoint such as Jena runs a join with VALUES in that way: it writes each value into the pattern.
 */
final class EarlyValues {
  /** Read while they may be unbound: by OPTIONAL, MINUS, BIND, FILTER, or below a LIMIT. */
  private final Set<String> readUnbound = new HashSet<>();

  /**
   * The ends of paths that may take no step. Between two free variables such a path matches the
   * nodes of the graph, and from a given value it matches that value, whether it is a node or not.
   */
  private final Set<String> pathEnds = new HashSet<>();

  /** The free ends of such paths whose other end is an earlier variable. */
  private final Set<String> farEnds = new HashSet<>();

  /** The IRIs at the ends of such paths. Given at both ends, one matches only if it is a node. */
  private final Set<String> fixedEnds = new HashSet<>();

  private final Set<String> mentioned = new HashSet<>();

  /** Whether every value that the pattern binds is a subject or object in the default graph. */
  private boolean bindsOnlyNodes = true;

  private EarlyValues() {}

  /** Whether an early value may add or remove solutions even if it is a node of the graph. */
  boolean changeSolutions(String variable) {
    return readUnbound.contains(variable)
        || (!bindsOnlyNodes && (pathEnds.contains(variable) || farEnds.contains(variable)));
  }

  Set<String> fixedEnds() {
    return fixedEnds;
  }

  /** Whether an early value adds a solution unless it is a node of the default graph. */
  boolean mustBeNodes(String variable) {
    return pathEnds.contains(variable);
  }

  static EarlyValues in(Element element) {
    EarlyValues early = new EarlyValues();
    early.add(element, new HashSet<>());
    return early;
  }

  /** Takes in a part that follows those which bind some variables for certain. */
  private void add(Element element, Set<String> bound) {
    switch (element) {
      case ElementGroup group -> join(inGroup(group.getElements()), bound);
      case ElementPathBlock block -> block.getPattern().forEach(triple -> add(triple, bound));
      case ElementUnion union -> union.getElements().forEach(branch -> join(in(branch), bound));
      case ElementOptional optional -> read(in(optional.getOptionalElement()), bound);
      case ElementLateral lateral -> read(in(lateral.getLateralElement()), bound);
      case ElementMinus minus -> read(in(minus.getMinusElement()), bound);
      case ElementFilter filter -> read(filter.getExpr(), bound);
      case ElementBind bind -> {
        read(bind.getExpr(), bound);
        bindsAnyTerm(List.of(bind.getVar()));
      }
      case ElementData data -> bindsAnyTerm(data.getVars());
      case ElementNamedGraph graph -> {
        join(in(graph.getElement()), bound);
        bindsAnyTerm(List.of(graph.getGraphNameNode()));
      }
      case ElementService service -> {
        join(in(service.getElement()), bound);
        bindsAnyTerm(List.of(service.getServiceNode()));
      }
      case ElementSubQuery inner -> add(inner.getQuery(), bound);
      default -> bindsOnlyNodes = false;
    }
  }

  /** A group's filters apply after all its other parts. */
  private static EarlyValues inGroup(List<Element> parts) {
    EarlyValues early = new EarlyValues();
    Set<String> bound = new HashSet<>();
    for (Element part : parts) {
      if (!(part instanceof ElementFilter)) {
        early.add(part, bound);
        bound.addAll(ServiceBody.alwaysBoundBy(part));
      }
    }
    parts.stream().filter(ElementFilter.class::isInstance).forEach(part -> early.add(part, bound));
    return early;
  }

  private void add(Query subquery, Set<String> bound) {
    EarlyValues inner = in(subquery.getQueryPattern());
    if (subquery.hasLimit() || subquery.hasOffset()) {
      read(inner, bound);
    } else {
      join(inner, bound);
    }
    if (subquery.hasValues() || !subquery.getProject().getExprs().isEmpty()) {
      bindsAnyTerm(subquery.getProjectVars());
    }
  }

  private void add(TriplePath triple, Set<String> bound) {
    List<String> ends = names(Stream.of(triple.getSubject(), triple.getObject()));
    if (triple.isTriple() && triple.getPredicate().isVariable()) {
      bindsAnyTerm(List.of(triple.getPredicate()));
    } else if (!triple.isTriple() && mayBeEmpty(triple.getPath())) {
      bindsOnlyNodes &= ends.size() == 2;
      List<String> free = ends.stream().filter(name -> !bound.contains(name)).toList();
      if (ends.size() == 2) {
        (free.size() == 2 ? pathEnds : farEnds).addAll(free);
      }
      Stream.of(triple.getSubject(), triple.getObject())
          .filter(Node::isURI)
          .forEach(end -> fixedEnds.add(end.getURI()));
    }
    mentioned.addAll(ends);
    bound.addAll(ends);
  }

  private static boolean mayBeEmpty(Path path) {
    return switch (path) {
      case P_ZeroOrMore1 _, P_ZeroOrOne _ -> true;
      case P_Path1 wrapper -> mayBeEmpty(wrapper.getSubPath());
      case P_Alt either -> mayBeEmpty(either.getLeft()) || mayBeEmpty(either.getRight());
      case P_Seq both -> mayBeEmpty(both.getLeft()) && mayBeEmpty(both.getRight());
      default -> false;
    };
  }

  private void join(EarlyValues part, Set<String> bound) {
    part.readUnbound.stream().filter(name -> !bound.contains(name)).forEach(readUnbound::add);
    part.pathEnds.stream().filter(name -> !bound.contains(name)).forEach(pathEnds::add);
    part.farEnds.stream().filter(name -> !bound.contains(name)).forEach(farEnds::add);
    fixedEnds.addAll(part.fixedEnds);
    mentioned.addAll(part.mentioned);
    bindsOnlyNodes &= part.bindsOnlyNodes;
  }

  private void read(EarlyValues part, Set<String> bound) {
    part.mentioned.forEach(name -> read(name, bound));
    bindsOnlyNodes &= part.bindsOnlyNodes;
  }

  private void read(Expr expression, Set<String> bound) {
    if (expression instanceof ExprFunctionOp exists) {
      in(exists.getElement()).mentioned.forEach(name -> read(name, bound));
    } else if (expression instanceof ExprFunction call) {
      call.getArgs().forEach(argument -> read(argument, bound));
    } else if (expression.isVariable()) {
      read(expression.getVarName(), bound);
    }
  }

  private void read(String variable, Set<String> bound) {
    mentioned.add(variable);
    if (!bound.contains(variable)) {
      readUnbound.add(variable);
    }
  }

  private void bindsAnyTerm(List<? extends Node> places) {
    mentioned.addAll(names(places.stream()));
    bindsOnlyNodes = false;
  }

  private static List<String> names(Stream<? extends Node> places) {
    return places.filter(Var::isVar).map(Node::getName).toList();
  }
}
