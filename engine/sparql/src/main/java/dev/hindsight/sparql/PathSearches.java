package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import dev.hindsight.algebra.PathQuery.Field;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementService;
import org.jspecify.annotations.Nullable;

/**
 * Translates the body of one {@code SERVICE path:search}, which is GraphDB's syntax. The triples
 * with a {@code path:} predicate are its settings. All else is the pattern of an edge.
 */
final class PathSearches {
  private static final String NAMESPACE = "http://www.ontotext.com/path#";
  static final Term SERVICE = Term.iri(NAMESPACE + "search");

  /** The inner SERVICE of this name, or of the settings' subject, holds the edge pattern. */
  private static final String EDGES = "urn:path";

  private static final int DEFAULT_MAX_LENGTH = 8;

  private static final Set<String> SETTINGS =
      Set.of(
          "findPath",
          "sourceNode",
          "destinationNode",
          "minPathLength",
          "maxPathLength",
          "bidirectional",
          "startNode",
          "propertyBinding",
          "endNode",
          "pathIndex",
          "resultBindingIndex",
          "distanceBinding",
          "poolSize");

  private final Names names;
  private final Map<String, Node> settings = new HashMap<>();
  private final Set<Var> exported = new LinkedHashSet<>();
  private final Set<Node> subjects = new HashSet<>();
  private final ElementGroup edge = new ElementGroup();

  /** The part of the edge pattern that stands beside the settings. */
  private final ElementGroup beside = new ElementGroup();

  private final List<Node> services = new ArrayList<>();

  PathSearches(Names names) {
    this.names = names;
  }

  Algebra translate(Element body) {
    names.countPathSearch();
    (body instanceof ElementGroup group ? group.getElements() : List.of(body)).forEach(this::read);
    require(subjects.size() <= 1, "takes one search, so all its settings need one subject");
    services.forEach(this::requireEdges);
    requireNothingOuterBeside();
    PathQuery.Kind kind = kind();
    Operand source = end("sourceNode");
    Operand destination = end("destinationNode");
    boolean givenSource = isGiven("sourceNode");
    boolean givenDestination = isGiven("destinationNode");
    require(
        givenSource || givenDestination,
        "needs a path:sourceNode or a path:destinationNode that is a constant, or that an earlier pattern binds");
    require(
        !edge.isEmpty() || exported.isEmpty(),
        "has no edge pattern for path:exportBinding to read; for the predicate, use path:propertyBinding");
    require(
        edge.isEmpty() || (settings.containsKey("startNode") && settings.containsKey("endNode")),
        "needs path:startNode and path:endNode, to know the ends of its edge pattern");

    Var start = variable("startNode");
    Var end = variable("endNode");
    Var property = variable("propertyBinding");
    require(!start.equals(end), "needs different variables for path:startNode and path:endNode");
    Names inner = names.inner(List.of());
    Algebra pattern = edgePattern(start, property, end, inner);
    List<Var> labels = labels(start, property, end);

    List<PathQuery.Output> outputs = new ArrayList<>();
    output(outputs, variable("distanceBinding"), Field.LENGTH, 0);
    if (kind != PathQuery.Kind.DISTANCE) {
      output(outputs, start, Field.START, 0);
      output(outputs, end, Field.END, 0);
      output(outputs, variable("pathIndex"), Field.PATH_INDEX, 0);
      output(outputs, variable("resultBindingIndex"), Field.EDGE_INDEX, 0);
      for (Var label : labels) {
        if (label.equals(property) || exported.contains(label)) {
          output(outputs, label, Field.LABEL, labels.indexOf(label));
        }
      }
    }
    int minLength = Math.max(1, length("minPathLength", 1, 1));
    int maxLength = length("maxPathLength", DEFAULT_MAX_LENGTH, Integer.MAX_VALUE);
    require(
        minLength == 1 || minLength <= maxLength,
        "has a path:minPathLength over its path:maxPathLength, which is " + maxLength);
    Algebra.PathSearch search =
        new Algebra.PathSearch(
            source,
            destination,
            pattern,
            new PathQuery(
                kind,
                minLength,
                maxLength,
                isBidirectional(),
                givenSource,
                givenDestination,
                inner.slot(start),
                inner.slot(end),
                kind == PathQuery.Kind.DISTANCE ? List.of() : inner.slots(labels),
                outputs));
    require(
        search.slots().count()
            == outputs.size() + source.slots().count() + destination.slots().count(),
        "needs a variable of its own for each end and each binding");
    return search;
  }

  private void read(Element element) {
    switch (element) {
      case ElementService nested -> {
        services.add(names.bindings().writtenIn(nested.getServiceNode()));
        edge.addElement(nested.getElement());
      }
      case ElementPathBlock block -> {
        ElementPathBlock others = new ElementPathBlock();
        for (TriplePath triple : block.getPattern()) {
          String name = triple.isTriple() ? nameOf(triple.getPredicate()) : null;
          if (name != null) {
            subjects.add(triple.getSubject());
            set(name, triple.getObject());
          } else {
            others.addTriplePath(triple);
          }
        }
        if (!others.isEmpty()) {
          edge.addElement(others);
          beside.addElement(others);
        }
      }
      default -> {
        edge.addElement(element);
        beside.addElement(element);
      }
    }
  }

  private void requireEdges(Node service) {
    require(
        service.hasURI(EDGES) || (service.isURI() && subjects.contains(service)),
        "cannot take edges from SERVICE %.200s; only SERVICE <%s> may stand in it, around the edge pattern"
            .formatted(service.isVariable() ? service : Nodes.term(service), EDGES));
  }

  /** The search's own variables, which are no part of an edge. */
  private List<Var> ownVariables() {
    return names
        .bindings()
        .free(
            Stream.of(
                    "sourceNode",
                    "destinationNode",
                    "pathIndex",
                    "resultBindingIndex",
                    "distanceBinding")
                .map(settings::get)
                .filter(node -> node != null && Var.isNamedVar(node))
                .map(Var::alloc)
                .filter(variable -> !isOfEdge(variable))
                .toList());
  }

  private boolean isOfEdge(Var variable) {
    return exported.contains(variable)
        || Stream.of("startNode", "propertyBinding", "endNode")
            .map(settings::get)
            .anyMatch(variable::equals);
  }

  /** In the edge pattern, such a variable would be another one of the same name. */
  private void requireNothingOuterBeside() {
    Names used = Names.remote().binding(names.bindings());
    new Patterns(used).translate(beside);
    List<Var> own = ownVariables();
    for (Var variable : used.named()) {
      if (own.contains(variable)
          || (!isOfEdge(variable) && names.surroundings().choose(variable, names.bindings()))) {
        throw misplaced(variable);
      }
    }
  }

  /** Refuses a setting, and a condition on the search's own variables that no edge is tied to. */
  private void requireOnlyEdges(Algebra pattern, Names inner, Var start, Var end) {
    require(
        pattern.parts().noneMatch(PathSearches::isSetting),
        "has a setting inside its edge pattern; write it beside path:findPath");
    List<Var> bound = Patterns.inScope(edge);
    JoinGraph links = new JoinGraph(pattern);
    int[] ends = {inner.slot(start), inner.slot(end)};
    for (Var variable : ownVariables()) {
      if (inner.named().contains(variable)) {
        Operand.Variable own = new Operand.Variable(inner.slot(variable));
        boolean isRequired = FilterSeeds.alwaysBinds(pattern, own) || !links.isScanned(own);
        if (!bound.contains(variable) || (isRequired && links.areApart(own, ends))) {
          throw misplaced(variable);
        }
      }
    }
  }

  private static boolean isSetting(Algebra part) {
    return part instanceof Algebra.Triple(_, Operand.Constant(Term predicate), _)
        && predicate.text().startsWith(NAMESPACE);
  }

  private static HindsightException misplaced(Var variable) {
    return refusal(
        "takes all but its settings for the pattern of an edge, which cannot see %s; write what restricts it outside SERVICE path:search"
            .formatted(variable));
  }

  static boolean isEnd(Node predicate) {
    return "sourceNode".equals(nameOf(predicate)) || "destinationNode".equals(nameOf(predicate));
  }

  private static @Nullable String nameOf(Node node) {
    return node.isURI() && node.getURI().startsWith(NAMESPACE)
        ? node.getURI().substring(NAMESPACE.length())
        : null;
  }

  private void set(String name, Node value) {
    if (name.equals("exportBinding")) {
      exported.add(asVariable(name, value));
      return;
    }
    if (name.equals("resultBinding")) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "path:resultBinding gives RDF-star triples; use path:startNode, path:propertyBinding and path:endNode");
    }
    require(SETTINGS.contains(name), "has no setting path:%.100s".formatted(name));
    require(settings.put(name, value) == null, "has path:" + name + " twice");
  }

  private PathQuery.Kind kind() {
    Node written = settings.get("findPath");
    return switch (written == null ? null : nameOf(names.bindings().writtenIn(written))) {
      case "shortestPath" -> PathQuery.Kind.SHORTEST;
      case "allPaths" -> PathQuery.Kind.ALL;
      case "distance" -> PathQuery.Kind.DISTANCE;
      case null, default ->
          throw refusal(
              "needs path:findPath with path:shortestPath, path:allPaths or path:distance");
    };
  }

  private Operand end(String setting) {
    Node node = settings.get(setting);
    return node == null ? new Operand.Variable(names.freshSlot()) : names.operand(node);
  }

  private boolean isGiven(String setting) {
    Node node = settings.get(setting);
    return node != null
        && (!node.isVariable()
            || names.bindings().has(node)
            || names.surroundings().choose(Var.alloc(node), names.bindings()));
  }

  /** The variable of a setting, or else one that no query can name. */
  private Var variable(String setting) {
    Node node = settings.get(setting);
    return node == null ? Var.alloc("?" + setting) : asVariable(setting, node);
  }

  private Var asVariable(String setting, Node node) {
    require(
        Var.isNamedVar(node) && !names.bindings().has(node),
        "needs a variable for path:" + setting + ", which it will bind");
    return Var.alloc(node);
  }

  private void output(List<PathQuery.Output> outputs, Var variable, Field field, int label) {
    if (Var.isNamedVar(variable)) {
      outputs.add(new PathQuery.Output(names.slot(variable), field, label));
    }
  }

  /** The property, the exported variables, and then the pattern's others by name. */
  private List<Var> labels(Var start, Var property, Var end) {
    List<Var> inPattern = new ArrayList<>(names.bindings().free(Patterns.inScope(edge)));
    for (Var variable : exported) {
      require(
          inPattern.contains(variable), "exports " + variable + ", which its edge pattern lacks");
    }
    inPattern.sort(Comparator.comparing(Var::getVarName));
    Set<Var> labels = new LinkedHashSet<>();
    if (edge.isEmpty() || Var.isNamedVar(property)) {
      labels.add(property);
    }
    labels.addAll(exported);
    labels.addAll(inPattern);
    labels.removeAll(List.of(start, end));
    return List.copyOf(labels);
  }

  private Algebra edgePattern(Var start, Var property, Var end, Names inner) {
    if (edge.isEmpty()) {
      return new Paths(inner).triple(Triple.create(start, property, end));
    }
    List<Var> bound = Patterns.inScope(edge);
    require(
        bound.contains(start) && bound.contains(end),
        "needs an edge pattern that binds both " + start + " and " + end);
    Algebra pattern = new Patterns(inner).translate(edge);
    requireOnlyEdges(pattern, inner, start, end);
    require(
        new Volatility().isDetermined(pattern),
        "needs edges that are the same each time: no SERVICE, RAND, SAMPLE, GROUP_CONCAT, or LIMIT without ORDER BY");
    Operand.Variable from = new Operand.Variable(inner.slot(start));
    Operand.Variable to = new Operand.Variable(inner.slot(end));
    if (Var.isNamedVar(property) && !bound.contains(property)) {
      pattern = withPredicate(pattern, Set.of(from, to), inner.slot(property));
    }
    List<Expression> tests = new ArrayList<>();
    for (Operand.Variable node : List.of(from, to)) {
      if (!FilterSeeds.alwaysBinds(pattern, node)) {
        tests.add(new Expression.Call("bound", List.of(node)));
      }
    }
    return tests.isEmpty() ? pattern : new Algebra.Filter(pattern, tests);
  }

  /** Binds a slot to the predicate of the triple that joins an edge's ends, where there is one. */
  private static Algebra withPredicate(Algebra pattern, Set<Operand> ends, int slot) {
    return switch (pattern) {
      case Algebra.Triple(var subject, var predicate, var object)
          when !subject.equals(object) && ends.contains(subject) && ends.contains(object) ->
          new Algebra.Extend(pattern, slot, predicate);
      case Algebra.Union(var inputs) ->
          new Algebra.Union(inputs.stream().map(it -> withPredicate(it, ends, slot)).toList());
      case Algebra.Join(var inputs) -> {
        List<Algebra> all = new ArrayList<>(inputs);
        for (int at = 0; at < all.size() && all.equals(inputs); at++) {
          all.set(at, withPredicate(all.get(at), ends, slot));
        }
        yield new Algebra.Join(all);
      }
      case Algebra.Filter(var input, var conditions) ->
          new Algebra.Filter(withPredicate(input, ends, slot), conditions);
      case Algebra.Graph(var name, var input) ->
          new Algebra.Graph(name, withPredicate(input, ends, slot));
      case Algebra.LeftJoin(var left, var right, var conditions) ->
          new Algebra.LeftJoin(withPredicate(left, ends, slot), right, conditions);
      case Algebra.Minus(var left, var right) ->
          new Algebra.Minus(withPredicate(left, ends, slot), right);
      case Algebra.Extend(var input, int own, var value) ->
          new Algebra.Extend(withPredicate(input, ends, slot), own, value);
      default -> pattern;
    };
  }

  /** GraphDB writes -1 for no limit. */
  private int length(String setting, int unset, int unlimited) {
    Term term = constant(setting);
    if (term == null) {
      return unset;
    }
    require(
        term.kind().isLiteral() && term.text().matches("-1|\\+?[0-9]{1,9}"),
        "needs a whole number for path:" + setting + ", or -1 for no limit");
    int length = Integer.parseInt(term.text());
    return length < 0 ? unlimited : length;
  }

  private boolean isBidirectional() {
    Term term = constant("bidirectional");
    require(
        term == null || (term.kind().isLiteral() && term.text().matches("true|false")),
        "needs true or false for path:bidirectional");
    return term != null && term.text().equals("true");
  }

  private @Nullable Term constant(String setting) {
    Node written = settings.get(setting);
    if (written == null) {
      return null;
    }
    Node node = names.bindings().writtenIn(written);
    require(
        !node.isVariable(), "needs a constant for path:" + setting + ", written out or as $NAME");
    return Nodes.term(node);
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw refusal(problem);
    }
  }

  private static HindsightException refusal(String problem) {
    return new HindsightException(ErrorCode.QUERY_SYNTAX, "path:search " + problem);
  }
}
