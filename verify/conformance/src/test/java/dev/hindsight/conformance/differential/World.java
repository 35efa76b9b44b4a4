package dev.hindsight.conformance.differential;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private static final List<Term> TIMED =
      List.of(
          xsd("2020-02-29T23:30:00-05:00", "dateTime"),
          xsd("2020-03-01T04:30:00Z", "dateTimeStamp"),
          xsd("2020-03-01", "date"),
          xsd("1999-12-31Z", "date"),
          xsd("23:00:00", "time"),
          xsd("2020", "gYear"),
          xsd("-4540000000", "gYear"),
          xsd("2020-03", "gYearMonth"),
          xsd("--02-29", "gMonthDay"),
          xsd("P2D", "duration"),
          xsd("PT48H", "dayTimeDuration"),
          xsd("P10D", "dayTimeDuration"),
          xsd("P1M", "yearMonthDuration"),
          Term.integer(3),
          xsd("0.25e0", "double"),
          Term.language("a_1", "en-gb"),
          Term.language("a_02", "en-gb"));

  /** Many spellings and types of a few values, and values that differ only just. */
  private static final List<Term> NEARLY_EQUAL =
      Stream.of(
              AWKWARD,
              TIMED,
              List.of(
                  xsd("1", "float"),
                  xsd("1", "byte"),
                  xsd("0.1", "float"),
                  xsd("0.1", "decimal"),
                  xsd("0.1", "double"),
                  xsd("0.10000000149011612", "double"),
                  xsd("0", "integer"),
                  xsd("-0", "double"),
                  xsd("-0", "float"),
                  xsd("16777217", "integer"),
                  xsd("16777216", "integer"),
                  xsd("16777216", "float"),
                  xsd("INF", "float"),
                  xsd("INF", "double"),
                  xsd("1", "boolean"),
                  xsd("2020-03-01T04:30:00.000", "dateTime"),
                  xsd("P1Y", "duration"),
                  xsd("P12M", "yearMonthDuration"),
                  Term.string("A1"),
                  Term.string("en-gb")))
          .flatMap(List::stream)
          .toList();

  /** The nodes of a crowded world. */
  static final int CROWD = 70;

  /** The nodes that a many-to-many world links to each other. */
  static final int LINKED = 9;

  private static final int HUB_DEGREE = 20;

  /** Numbers of every type, so that sums do not fail. One passes a long once it is doubled. */
  private static final List<Term> NUMBERS =
      List.of(
          Term.integer(3),
          Term.integer(Long.MAX_VALUE - 1),
          xsd("01", "integer"),
          xsd("0.1", "decimal"),
          xsd("0.1", "float"),
          xsd("0.1", "double"));

  private static Term xsd(String text, String type) {
    return Term.typed(text, TermKind.XSD + type);
  }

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
    return draw(random, plain ? PLAIN : AWKWARD);
  }

  /**
   * A world of dates, times and durations, whose queries also call the functions that IRIs name.
   */
  static World drawTimed(Random random) {
    return draw(random, TIMED);
  }

  /**
   * A larger world with a few hubs, whose lists and paths are long enough for joins to cut short.
   */
  static World drawCrowded(Random random) {
    int hubOdds = 2 + random.nextInt(8);
    Supplier<Term> resource = () -> node(random.nextInt(random.nextInt(hubOdds) == 0 ? 2 : CROWD));
    boolean mixed = random.nextBoolean();
    Set<Quad> quads = new LinkedHashSet<>();
    for (int i = 200 + random.nextInt(150); i > 0; i--) {
      int predicate = random.nextInt(PREDICATES);
      Term object =
          predicate == 2 && random.nextInt(6) > 0
              ? NEARLY_EQUAL.get(random.nextInt(NEARLY_EQUAL.size()))
              : resource.get();
      quads.add(
          new Quad(
              resource.get(),
              predicate(predicate),
              object,
              graph(mixed ? random.nextInt(GRAPHS) : predicate)));
    }
    return new World(List.copyOf(quads), NEARLY_EQUAL);
  }

  /**
   * A world in which {@code :p0}, {@code :p1} and {@code :p3} each link a few nodes many to many,
   * and {@code :p2} gives most nodes several values. One node has a long list, and some triples are
   * in two graphs.
   */
  static World drawManyToMany(Random random, boolean plain) {
    List<Term> literals = plain ? PLAIN : AWKWARD;
    List<Term> values = plain || random.nextBoolean() ? literals : NUMBERS;
    boolean mixed = random.nextInt(3) == 0;
    Set<Quad> quads = new LinkedHashSet<>();
    for (int predicate = 0; predicate < GRAPHS; predicate++) {
      List<Term[]> pairs = new ArrayList<>();
      for (int i = LINKED + random.nextInt(2 * LINKED); i > 0; i--) {
        Term object =
            predicate == 2
                ? values.get(random.nextInt(values.size()))
                : node(random.nextInt(LINKED));
        pairs.add(new Term[] {node(random.nextInt(LINKED)), object});
      }
      for (int i = 0; predicate == 0 && i < HUB_DEGREE; i++) {
        pairs.add(new Term[] {node(0), node(i)});
      }
      for (Term[] pair : pairs) {
        do {
          quads.add(
              new Quad(
                  pair[0],
                  predicate(predicate),
                  pair[1],
                  graph(mixed ? random.nextInt(GRAPHS) : predicate)));
        } while (mixed && random.nextInt(4) == 0);
      }
    }
    return new World(List.copyOf(quads), literals);
  }

  /**
   * This world with each subject's triples in one graph, but for some of the first two subjects.
   */
  World bySubject() {
    List<Term> subjects = quads.stream().map(Quad::subject).distinct().toList();
    return new World(
        quads.stream()
            .map(
                quad -> {
                  int place = subjects.indexOf(quad.subject());
                  return place < 2
                      ? quad
                      : new Quad(
                          quad.subject(), quad.predicate(), quad.object(), graph(place % GRAPHS));
                })
            .distinct()
            .toList(),
        literals);
  }

  /** This world with only the quads that pass a test. */
  World where(Predicate<Quad> test) {
    return new World(quads.stream().filter(test).toList(), literals);
  }

  boolean isCrowded() {
    return literals == NEARLY_EQUAL;
  }

  private static World draw(Random random, List<Term> literals) {
    boolean plain = literals == PLAIN;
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

  boolean isTimed() {
    return literals == TIMED;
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
