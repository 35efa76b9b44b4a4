package dev.hindsight.query;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the names under which other engines read data that was never put in such a graph. Here
 * they would match nothing, and the empty answer would look true. A name is ordinary while its
 * graph holds a triple.
 *
 * @param holdsTriples whether the caller can see a triple in a graph
 */
public record PseudoGraphs(Predicate<Term> holdsTriples) {
  public static final String RDFLIB_DEFAULT = "urn:x-rdflib:default";

  /** The names of rdflib, Jena, GraphDB, Stardog, RDF4J, Neptune and Blazegraph. */
  private static final Set<Term> NAMES =
      Stream.of(
              List.of(Term.iri(RDFLIB_DEFAULT)),
              under("urn:x-arq:", "UnionGraph", "DefaultGraph", "DefaultGraphNode"),
              under("http://www.ontotext.com/", "explicit", "implicit", "disable-sameAs"),
              under("http://www.ontotext.com/", "skip-redundant-implicit", "distinct", "count"),
              under("tag:stardog:api:context:", "all", "default", "named", "local", "virtual"),
              under("http://www.openrdf.org/schema/sesame#", "nil"),
              under("http://rdf4j.org/schema/rdf4j#", "nil"),
              under("http://aws.amazon.com/neptune/vocab/v01/", "DefaultNamedGraph"),
              under("http://www.bigdata.com/rdf#", "nullGraph"))
          .flatMap(List::stream)
          .collect(Collectors.toUnmodifiableSet());

  private static List<Term> under(String namespace, String... names) {
    return Stream.of(names).map(name -> Term.iri(namespace + name)).toList();
  }

  public static boolean include(Term graph) {
    return graph.kind() == TermKind.IRI && NAMES.contains(graph);
  }

  /** For a graph that a request reads, or removes from. */
  public void check(Term graph) {
    if (include(graph) && !holdsTriples.test(graph)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          graph
              + " is another engine's pseudo-graph, and no graph here; name no graph to reach all graphs");
    }
  }

  /** For every graph that a query names. */
  public void check(Shape shape, Term[] parameters, Dataset dataset) {
    checkAll(dataset.defaultGraphs());
    checkAll(dataset.namedGraphs());
    boolean mayNameOne = false;
    for (Term parameter : parameters) {
      mayNameOne |= mayHoldOne(parameter);
    }
    if (!mayNameOne) {
      return;
    }
    Set<Operand> names =
        shape
            .root()
            .parts()
            .flatMap(
                part -> part instanceof Algebra.Graph it ? Stream.of(it.name()) : Stream.empty())
            .collect(Collectors.toSet());
    for (Operand name : names) {
      (name instanceof Operand.Variable(int slot)
              ? shape.root().parts().flatMap(part -> givenTo(slot, part, parameters))
              : constant(name, parameters))
          .filter(PseudoGraphs::include)
          .distinct()
          .forEach(this::check);
    }
  }

  private void checkAll(@Nullable List<Term> graphs) {
    if (graphs != null) {
      graphs.forEach(this::check);
    }
  }

  /** A long parameter may be the packed rows of a VALUES. */
  private static boolean mayHoldOne(Term parameter) {
    return parameter.bytes().length > 256 || include(parameter);
  }

  /** The constants that an operator gives a variable. */
  private static Stream<Term> givenTo(int slot, Algebra part, Term[] parameters) {
    return switch (part) {
      case Algebra.Extend it when it.slot() == slot -> constant(it.value(), parameters);
      case Algebra.Values(var slots, var rows) when slots.contains(slot) ->
          rows.stream().flatMap(row -> constant(row.get(slots.indexOf(slot)), parameters));
      case Algebra.Table(var slots, _, Operand.Parameter(int index), _)
          when slots.contains(slot) -> {
        Stream.Builder<Term> column = Stream.builder();
        int[] cells = {0};
        PackedRows.forEachCell(
            parameters[index],
            cell -> {
              if (slots.get(cells[0]++ % slots.size()) == slot && cell.length() > 0) {
                column.add(cell.toTerm());
              }
            });
        yield column.build();
      }
      default -> Stream.empty();
    };
  }

  private static Stream<Term> constant(Expression value, Term[] parameters) {
    return value instanceof Operand.Parameter(int index)
        ? Stream.of(parameters[index])
        : Stream.empty();
  }
}
