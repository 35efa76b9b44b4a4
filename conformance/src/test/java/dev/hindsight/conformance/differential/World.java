package dev.hindsight.conformance.differential;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Random quads in a few graphs that overlap, and the constants that queries draw from. */
record World(List<Quad> quads, List<Term> literals) {
  static final int NODES = 5;
  static final int PREDICATES = 3;
  static final int GRAPHS = 4;

  /** Literals on which every engine's operators and order agree. */
  private static final List<Term> PLAIN =
      List.of(Term.integer(1), Term.integer(2), Term.integer(10), Term.integer(-3));

  private static final List<Term> AWKWARD =
      List.of(
          Term.integer(1),
          Term.integer(2),
          Term.of(TermKind.INTEGER, "01"),
          Term.of(TermKind.INTEGER, "2.5"),
          Term.of(TermKind.DECIMAL, "1.0"),
          Term.of(TermKind.DOUBLE, "2.5e0"),
          Term.of(TermKind.DOUBLE, "NaN"),
          Term.of(TermKind.DATE_TIME, "2020-02-29T10:00:00Z"),
          Term.TRUE,
          Term.string(""),
          Term.string("a1"),
          Term.language("a1", "en-GB"),
          Term.typed("1", "urn:x:unknown"));

  static Term node(int number) {
    // Several namespaces, so that source selection has something to prove.
    return Term.iri("urn:n" + number % 3 + ":" + number);
  }

  static Term predicate(int number) {
    return Term.iri("urn:x:p" + number);
  }

  static Term graph(int number) {
    return Term.iri("urn:x:g" + number);
  }

  /** A plain world has only IRIs and integers. Others add blank nodes and awkward literals. */
  static World draw(Random random, boolean plain) {
    List<Term> literals = plain ? PLAIN : AWKWARD;
    Supplier<Term> resource =
        () ->
            (!plain && random.nextInt(8) == 0)
                ? Term.blank("b" + random.nextInt(2))
                : node(random.nextInt(NODES));
    Set<Quad> quads = new LinkedHashSet<>();
    int style = random.nextInt(3);
    for (int i = 2 + random.nextInt(28); i > 0; i--) {
      Term subject = resource.get();
      int predicate = random.nextInt(PREDICATES);
      Term object =
          random.nextInt(PREDICATES + 1) < predicate
              ? literals.get(random.nextInt(literals.size()))
              : resource.get();
      // Graphs are disjoint by predicate, nearly so, or mixed.
      int graph =
          (style == 0 || (style == 1 && random.nextInt(6) > 0))
              ? predicate
              : random.nextInt(GRAPHS);
      do {
        quads.add(new Quad(subject, predicate(predicate), object, graph(graph)));
        graph = random.nextInt(GRAPHS);
      } while (style > 0 && random.nextInt(4) == 0);
    }
    return new World(List.copyOf(quads), literals);
  }

  boolean isPlain() {
    return literals == PLAIN;
  }

  /** The distinct triples of the named graphs, or of all graphs for null. */
  Set<List<Term>> triples(@Nullable List<Term> graphs) {
    Set<List<Term>> triples = new LinkedHashSet<>();
    for (Quad quad : quads) {
      if (graphs == null || graphs.contains(quad.graph())) {
        triples.add(List.of(quad.subject(), quad.predicate(), quad.object()));
      }
    }
    return triples;
  }

  /** The graphs that GRAPH can reach. A graph exists while it has a triple. */
  List<Term> namedGraphs(Dataset dataset) {
    return quads.stream()
        .map(Quad::graph)
        .distinct()
        .filter(graph -> dataset.namedGraphs() == null || dataset.namedGraphs().contains(graph))
        .toList();
  }

  @Override
  public String toString() {
    return quads.stream()
        .map(
            it -> it.subject() + " " + it.predicate() + " " + it.object() + " " + it.graph() + " .")
        .collect(Collectors.joining("\n"));
  }
}
