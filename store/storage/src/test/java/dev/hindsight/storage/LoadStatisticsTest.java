package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadStatisticsTest {
  private static final Term PREDICATE = Term.iri("urn:p");

  @TempDir Path scratch;

  /** Distinct triples whose objects are skewed, in random order. */
  private static List<Quad> skewed(int count) {
    Random random = new Random(1);
    return Stream.generate(
            () ->
                new Quad(
                    Term.iri("http://a/" + random.nextInt(count / 4)),
                    PREDICATE,
                    Term.iri("http://b/" + (int) Math.pow(count / 4.0, random.nextDouble())),
                    Quads.GRAPH))
        .distinct()
        .limit(count)
        .toList();
  }

  private static void assertDegrees(
      List<Quad> quads, Function<Quad, Term> position, DegreeList degrees, double error) {
    Map<Term, Long> truth =
        quads.stream().collect(Collectors.groupingBy(position, Collectors.counting()));
    double squares = truth.values().stream().mapToDouble(degree -> (double) degree * degree).sum();
    assertEquals((double) truth.size(), (double) degrees.distinct(), error * truth.size());
    assertEquals(squares, degrees.sumOfSquaredDegrees(), error * squares);
    assertEquals(Set.of(position.apply(quads.getFirst()).namespace()), degrees.namespaces());
  }

  @Test
  void oneSegmentIsExactAndCountsATripleOnceAcrossGraphs() {
    List<Quad> quads = skewed(20_000);
    List<Quad> loaded = new ArrayList<>(quads);
    Quad first = quads.getFirst();
    loaded.add(first);
    loaded.add(new Quad(first.subject(), PREDICATE, first.object(), PREDICATE));
    LoadStatistics statistics = Quads.build(scratch, 1 << 26, loaded).statistics();

    assertEquals(20_001, statistics.quads());

    assertEquals(20_000, statistics.predicates().get(PREDICATE).triples());
    assertDegrees(quads, Quad::subject, statistics.predicates().get(PREDICATE).subjects(), 0);
    assertDegrees(quads, Quad::object, statistics.predicates().get(PREDICATE).objects(), 0);
  }

  @Test
  void aCensusOfAFinishedSegmentAgreesWithItsBuilder() throws IOException {
    List<Quad> quads = skewed(20_000);
    List<Quad> loaded = new ArrayList<>(quads);
    quads
        .subList(0, 99)
        .forEach(it -> loaded.add(new Quad(it.subject(), PREDICATE, it.object(), PREDICATE)));
    Set<Term> graphs = new HashSet<>();

    LoadStatistics found =
        SegmentCensus.of(Quads.build(scratch, 1 << 26, loaded).files().getFirst(), 1, graphs::add);

    assertEquals(Set.of(Quads.GRAPH, PREDICATE), graphs);
    assertEquals(20_099, found.quads());
    assertEquals(20_000, found.predicates().get(PREDICATE).triples());
    assertDegrees(quads, Quad::subject, found.predicates().get(PREDICATE).subjects(), 0);
    assertDegrees(quads, Quad::object, found.predicates().get(PREDICATE).objects(), 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 100_000})
  void severalSegmentsAddUp(int count) {
    List<Quad> quads = skewed(count);
    SegmentBuilder.Built built = Quads.build(scratch, 20L * count, quads);
    LoadStatistics.PredicateStatistics statistics = built.statistics().predicates().get(PREDICATE);

    assertTrue(built.files().size() > 4);
    assertEquals(count, statistics.triples());
    double error = count == 3000 ? 0 : 0.1;
    assertDegrees(quads, Quad::subject, statistics.subjects(), error);
    assertDegrees(quads, Quad::object, statistics.objects(), error);
    Term hub = Term.iri("http://b/1");
    assertEquals(
        new DegreeList.TermDegree(
            hub.hash(), quads.stream().filter(it -> it.object().equals(hub)).count()),
        statistics.objects().heaviest().getFirst());
  }

  @Test
  void tooManyNamespacesBecomeAny() {
    List<Quad> quads =
        IntStream.rangeClosed(0, DegreeList.MAX_NAMESPACES)
            .mapToObj(
                i -> new Quad(Term.iri("http://a/" + i + "/x"), PREDICATE, PREDICATE, Quads.GRAPH))
            .toList();
    assertNull(
        Quads.build(scratch, 20_000, quads)
            .statistics()
            .predicates()
            .get(PREDICATE)
            .subjects()
            .namespaces());
  }
}
