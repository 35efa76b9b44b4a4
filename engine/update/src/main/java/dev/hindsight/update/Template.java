package dev.hindsight.update;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.BlankLabels;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;

/** The quads of a DELETE or INSERT clause, or of a DATA block, ready to be filled in. */
final class Template {
  /** Stands as the graph of a triple that names none. No IRI is empty. */
  static final Term NO_GRAPH = Term.iri("");

  private static final int QUADS_PER_BREATH = 512;

  private sealed interface Place {}

  private record Fixed(Term term) implements Place {}

  private record Column(int index) implements Place {}

  private record Fresh(int number) implements Place {}

  private final List<Place[]> quads = new ArrayList<>();
  private final Map<Node, Integer> blanks = new HashMap<>();
  private final String blankPrefix = BlankLabels.freshPrefix();
  private long solutions;
  private int filledCount;

  /** The template's variables are added to the list, whose order is that of a solution. */
  Template(List<org.apache.jena.sparql.core.Quad> source, Term usualGraph, List<String> variables) {
    for (var quad : source) {
      Fiber.maybeYield();
      quads.add(
          new Place[] {
            place(quad.getSubject(), variables),
            place(quad.getPredicate(), variables),
            place(quad.getObject(), variables),
            namesGraph(quad) ? place(quad.getGraph(), variables) : new Fixed(usualGraph)
          });
    }
  }

  /**
   * Jena marks a triple with no graph by one node. A graph that is written with its IRI is not it.
   */
  @SuppressWarnings("ReferenceEquality")
  static boolean namesGraph(org.apache.jena.sparql.core.Quad quad) {
    return quad.getGraph() != org.apache.jena.sparql.core.Quad.defaultGraphNodeGenerated;
  }

  private Place place(Node node, List<String> variables) {
    if (node.isVariable()) {
      if (!variables.contains(node.getName())) {
        variables.add(node.getName());
      }
      return new Column(variables.indexOf(node.getName()));
    }
    return node.isBlank()
        ? new Fresh(blanks.computeIfAbsent(node, _ -> blanks.size()))
        : new Fixed(Nodes.term(node));
  }

  /** The graphs that are written out in it. */
  Set<Term> fixedGraphs() {
    return quads.stream()
        .flatMap(
            places -> places[3] instanceof Fixed(Term graph) ? Stream.of(graph) : Stream.empty())
        .collect(Collectors.toSet());
  }

  /** Fills in one solution. As SPARQL says, what is unbound or not RDF is left out. */
  void fill(@Nullable Term[] solution, Consumer<Quad> filled) {
    for (Place[] places : quads) {
      if (++filledCount % QUADS_PER_BREATH == 0) {
        Fiber.maybeYield();
      }
      Term subject = term(places[0], solution);
      Term predicate = term(places[1], solution);
      Term object = term(places[2], solution);
      Term graph = term(places[3], solution);
      if (subject != null
          && predicate != null
          && object != null
          && graph != null
          && !subject.kind().isLiteral()
          && predicate.kind() == TermKind.IRI
          && !graph.kind().isLiteral()
          && !(places[3] instanceof Column && graph.equals(NO_GRAPH))) {
        filled.accept(new Quad(subject, predicate, object, graph));
      }
    }
    solutions++;
  }

  private @Nullable Term term(Place place, @Nullable Term[] solution) {
    return switch (place) {
      case Fixed(Term term) -> term;
      case Column(int index) -> solution[index];
      case Fresh(int number) -> Term.blank(blankPrefix + solutions + "_" + number);
    };
  }
}
