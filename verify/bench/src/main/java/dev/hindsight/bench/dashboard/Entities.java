package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.graph.Text;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The entities of one kind in the graph's first unit, numbered by their places. */
final class Entities {
  private static final long ENGLISH = Fingerprint.literal("en", "");

  private final Graph graph;
  private final Kind kind;
  private final String[] iris;
  private final long[] iriHashes;
  private final long[] labelHashes;
  private final int[] ranks;

  Entities(Graph graph, String kindName) {
    this.graph = graph;
    this.kind =
        graph.schema().kinds().stream()
            .filter(it -> it.name().equals(kindName))
            .findFirst()
            .orElseThrow();
    Attribute label =
        graph.schema().attributes().stream()
            .filter(it -> it.kind() == kind && it.property().name().equals("rdfs:label"))
            .findFirst()
            .orElseThrow();
    this.iris = places().mapToObj(place -> spell(term(place))).toArray(String[]::new);
    this.iriHashes = Stream.of(iris).mapToLong(Fingerprint::hash).toArray();
    this.labelHashes =
        places().mapToLong(it -> Fingerprint.hash(spell(graph.value(label, term(it))))).toArray();
    String[] sorted = Stream.of(iris).sorted().toArray(String[]::new);
    this.ranks = Stream.of(iris).mapToInt(iri -> Arrays.binarySearch(sorted, iri)).toArray();
  }

  int size() {
    return graph.size(kind);
  }

  IntStream places() {
    return IntStream.range(0, size());
  }

  String iri(int place) {
    return iris[place];
  }

  /** Where {@code ORDER BY} puts the entity. */
  int rank(int place) {
    return ranks[place];
  }

  void cells(Fingerprint row, long variable, long labelVariable, int place) {
    row.cell(variable, iriHashes[place], Fingerprint.IRI);
    row.cell(labelVariable, labelHashes[place], ENGLISH);
  }

  /** For each entity, the places of the objects that the predicate gives it in this unit. */
  int[][] objects(String predicate) {
    Link link =
        graph.schema().links().stream()
            .filter(it -> it.from() == kind && it.property().name().equals(predicate))
            .findFirst()
            .orElseThrow();
    return places()
        .mapToObj(
            place ->
                IntStream.range(0, graph.degree(link, true, term(place)))
                    .mapToLong(edge -> Terms.value(graph.neighbour(link, true, term(place), edge)))
                    .filter(value -> value < graph.size(link.to()))
                    .mapToInt(value -> (int) value)
                    .toArray())
        .toArray(int[][]::new);
  }

  private long term(int place) {
    return Terms.entity(kind, 0, place);
  }

  private String spell(long term) {
    return graph.spell(term, new Text()).toString();
  }
}
