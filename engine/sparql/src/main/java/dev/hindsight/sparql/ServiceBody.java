package dev.hindsight.sparql;

import dev.hindsight.core.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.path.P_Alt;
import org.apache.jena.sparql.path.P_Link;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.Path;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementUnion;
import org.apache.jena.sparql.syntax.ElementVisitorBase;
import org.apache.jena.sparql.syntax.ElementWalker;
import org.jspecify.annotations.Nullable;

/** What holds for every solution of a SERVICE's body, whatever the endpoint's data. */
public final class ServiceBody {
  /**
   * A pattern that leads from a variable's value to a subject. It matches those two terms of every
   * solution.
   *
   * @param subject a variable of the body that is never a literal
   */
  public record LookUp(String subject, String pattern) {}

  /** The predicates by which Jena, Blazegraph and Virtuoso search, and Blazegraph's parameters. */
  private static final Set<String> EXTENSIONS =
      Set.of(
          "http://jena.apache.org/text#query",
          "http://www.bigdata.com/rdf/search#search",
          "bif:contains",
          "http://www.bigdata.com/rdf#serviceParam");

  private final Set<String> arguments = new HashSet<>();
  private final Set<String> bound = new HashSet<>();
  private final Map<String, LookUp> lookUps = new HashMap<>();
  private final Set<String> mustBeNodes = new HashSet<>();
  private final Set<String> pathConstants = new HashSet<>();
  private boolean isSteered;

  private ServiceBody() {}

  /** For the query of an {@code Algebra.Service}. */
  public static ServiceBody of(String query) {
    Element pattern = JenaParser.parse(query, Queries.DEFAULT_BASE).getQueryPattern();
    ServiceBody body = ofWhole(pattern);
    EarlyValues early = EarlyValues.in(pattern);
    body.bound.removeIf(early::changeSolutions);
    body.pathConstants.addAll(early.fixedEnds());
    body.bound.stream().filter(early::mustBeNodes).forEach(body.mustBeNodes::add);
    body.lookUps.values().removeIf(lookUp -> early.changeSolutions(lookUp.subject));
    return body;
  }

  static Set<String> alwaysBoundBy(Element element) {
    return of(element).bound;
  }

  static ServiceBody ofWhole(Element pattern) {
    ServiceBody body = of(pattern);
    ElementWalker.walk(
        pattern,
        new ElementVisitorBase() {
          @Override
          public void visit(ElementPathBlock block) {
            body.addArguments(block);
          }

          @Override
          public void visit(ElementSubQuery inner) {
            body.isSteered |= ofWhole(inner.getQuery().getQueryPattern()).isSteered;
          }

          @Override
          public void visit(ElementService inner) {
            body.isSteered |= inner.getServiceNode().hasURI(PathSearches.SERVICE.text());
          }
        });
    if (body.isSteered) {
      body.arguments.addAll(OpenEnds.of(pattern));
      body.bound.clear();
      body.lookUps.clear();
    }
    return body;
  }

  /**
   * Whether values that are bound early would change its solutions. An endpoint might look for a
   * search's best matches among them alone, or number the paths to each of them anew.
   */
  boolean isSteeredByValues() {
    return isSteered;
  }

  /** Whether an extension reads the variable, so that the body has no answer without its value. */
  public boolean takesArgument(String variable) {
    return arguments.contains(variable);
  }

  /**
   * Whether VALUES with this IRI for the variable only picks among the solutions, even at an
   * endpoint that writes each value into the pattern. It must also pass {@link #takesOnlyNodes}.
   */
  public boolean takesValue(String variable, String iri) {
    return bound.contains(variable) && !pathConstants.contains(iri);
  }

  /** Whether a value that is no subject or object in the default graph has to be left out. */
  public boolean takesOnlyNodes(String variable) {
    return mustBeNodes.contains(variable);
  }

  public @Nullable LookUp lookUp(String variable) {
    return lookUps.get(variable);
  }

  private static ServiceBody of(Element element) {
    ServiceBody body = new ServiceBody();
    switch (element) {
      case ElementGroup group -> group.getElements().forEach(part -> body.join(of(part)));
      case ElementPathBlock block -> block.getPattern().forEach(body::add);
      case ElementUnion union ->
          union.getElements().stream()
              .map(ServiceBody::of)
              .reduce(ServiceBody::or)
              .ifPresent(body::join);
      case ElementNamedGraph graph ->
          body.join(of(graph.getElement()).in(graph.getGraphNameNode()));
      case ElementSubQuery inner -> body.join(selectedBy(inner.getQuery()));
      case ElementService inner when !inner.getSilent() ->
          body.bound.addAll(of(inner.getElement()).bound);
      default -> {}
    }
    return body;
  }

  /** The triples of a list follow the one whose object it is. */
  private void addArguments(ElementPathBlock block) {
    for (TriplePath triple : block.getPattern()) {
      Node subject = triple.getSubject();
      Node object = triple.getObject();
      boolean inList = Var.isBlankNodeVar(subject) && arguments.contains(subject.getName());
      if (object.isVariable()
          && (inList || isExtension(subject) || isExtension(triple.getPredicate()))) {
        arguments.add(object.getName());
      }
      isSteered |= inList && object.isLiteral() && NodeValue.makeNode(object).isNumber();
    }
  }

  private static boolean isExtension(@Nullable Node node) {
    return node != null && node.isURI() && EXTENSIONS.contains(node.getURI());
  }

  private void add(TriplePath triple) {
    Node subject = triple.getSubject();
    Node object = triple.getObject();
    bind(subject);
    bind(object);
    bind(triple.getPredicate());
    if (Var.isNamedVar(subject) && Var.isNamedVar(object)) {
      String verb =
          triple.isTriple()
              ? write(triple.getPredicate(), subject.getName() + object.getName() + "_p")
              : forward(triple.getPath());
      if (verb != null) {
        lookUps.putIfAbsent(
            object.getName(),
            new LookUp(subject.getName(), "{ %s %s %s }".formatted(subject, verb, object)));
      }
    }
  }

  private void bind(@Nullable Node node) {
    if (node != null && Var.isNamedVar(node)) {
      bound.add(node.getName());
    }
  }

  /** A variable is renamed, so that it is neither of a look-up's two ends. */
  private static String write(Node node, String freeName) {
    return node.isURI() ? Term.iri(node.getURI()).toString() : "?" + freeName;
  }

  /** Null unless the path only has sequences and alternatives of predicates. */
  private static @Nullable String forward(Path path) {
    if (path instanceof P_Path2 pair) {
      String left = forward(pair.getLeft());
      String right = forward(pair.getRight());
      return left == null || right == null
          ? null
          : "(" + left + (pair instanceof P_Alt ? "|" : "/") + right + ")";
    }
    return path instanceof P_Link link ? write(link.getNode(), "") : null;
  }

  private void join(ServiceBody other) {
    bound.addAll(other.bound);
    other.lookUps.forEach(lookUps::putIfAbsent);
  }

  private ServiceBody or(ServiceBody other) {
    ServiceBody either = new ServiceBody();
    bound.stream().filter(other.bound::contains).forEach(either.bound::add);
    lookUps.forEach(
        (name, left) -> {
          LookUp right = other.lookUp(name);
          if (right != null && right.subject.equals(left.subject)) {
            either.lookUps.put(
                name, new LookUp(left.subject, left.pattern + " UNION " + right.pattern));
          }
        });
    return either;
  }

  private ServiceBody in(Node graph) {
    bind(graph);
    lookUps.replaceAll(
        (name, inner) ->
            new LookUp(
                inner.subject,
                "{ GRAPH %s { %s } }"
                    .formatted(write(graph, inner.subject + name + "_g"), inner.pattern)));
    return this;
  }

  private static ServiceBody selectedBy(Query query) {
    ServiceBody body = of(query.getQueryPattern());
    if (query.hasGroupBy()) {
      body.keep(query.getGroupBy());
    }
    if (!query.isQueryResultStar()) {
      body.keep(query.getProject());
    }
    return body;
  }

  private void keep(VarExprList passed) {
    bound.removeIf(name -> !passed.contains(Var.alloc(name)) || passed.hasExpr(Var.alloc(name)));
    lookUps.keySet().retainAll(bound);
    lookUps.values().removeIf(lookUp -> !bound.contains(lookUp.subject));
  }
}
