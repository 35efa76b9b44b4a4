package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuadDifferenceTest {
  private static final Term GRAPH = Term.iri("urn:g");
  private static final Term LINK = Term.iri("urn:link");

  @TempDir Path scratch;
  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final List<Quad> deleted = Collections.synchronizedList(new ArrayList<>());
  private final List<Quad> added = Collections.synchronizedList(new ArrayList<>());

  private static void give(Quad quad, QuadSink sink) {
    Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
    quad.copyTo(terms);
    sink.accept(terms[0], terms[1], terms[2], terms[3]);
  }

  private static QuadSink into(List<Quad> quads) {
    return (s, p, o, g) ->
        quads.add(new Quad(s.toTerm(), p.toTerm(), o.toTerm(), requireNonNull(g).toTerm()));
  }

  private QuadDifference.Counts compare(
      Collection<Quad> stored, Collection<Quad> wanted, long tableBytes) {
    deleted.clear();
    added.clear();
    try (QuadDifference difference = new QuadDifference(scratch, 2, true, tableBytes)) {
      for (QuadSink old : List.of(difference.stored(), difference.stored())) {
        stored.forEach(quad -> give(quad, old));
      }
      wanted.forEach(quad -> give(quad, difference.wanted().get(random.nextInt(2))));
      var sinks = new QuadDifference.Sinks(into(deleted), into(added));
      return difference.drain(List.of(sinks, sinks), Thread::startVirtualThread, () -> {});
    }
  }

  /** A few subjects have so many long quads that their partitions reach the disk. */
  private Quad anyQuad() {
    int number = random.nextInt(40);
    return new Quad(
        Term.iri("urn:s" + random.nextInt(random.nextBoolean() ? 3 : 300)),
        Term.iri("urn:p" + random.nextInt(12)),
        Term.string(number + "x".repeat(number * 9) + random.nextInt(3)),
        Term.iri("urn:g" + random.nextInt(2)));
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 1 << 24})
  void itIsTheDifferenceOfTwoSetsHoweverLittleFitsInATable(long tableBytes) {
    Set<Quad> stored = Stream.generate(this::anyQuad).limit(15_000).collect(Collectors.toSet());
    List<Quad> given = Stream.generate(this::anyQuad).limit(15_000).toList();
    Set<Quad> wanted = Set.copyOf(given);

    QuadDifference.Counts counts = compare(stored, given, tableBytes);

    assertEquals(without(stored, wanted), Set.copyOf(deleted));
    assertEquals(without(wanted, stored), Set.copyOf(added));
    assertEquals(
        new QuadDifference.Counts(
            wanted.size(), without(stored, wanted).size(), without(wanted, stored).size()),
        counts);
    assertEquals(counts.deleted() + counts.added(), deleted.size() + added.size());
  }

  @Test
  void scratchFilesLeaveHalfOfTheDisk() {
    Quad quad = new Quad(LINK, LINK, Term.string("x".repeat(1 << 20)), GRAPH);
    long[] written = {0};
    try (QuadPartitions file = new QuadPartitions(scratch, () -> (40L << 20) - written[0])) {
      Executable filling =
          () -> {
            for (; written[0] < 25 << 20; written[0] += 1 << 20) {
              give(quad, file);
            }
          };
      assertEquals(ErrorCode.MEMORY_LIMIT, assertThrows(HindsightException.class, filling).code());
    }
  }

  @Test
  void allThatReadingLongQuadsAllocatesIsBooked() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long booked = 0;
    try (QuadPartitions file = new QuadPartitions(scratch)) {
      for (int at = 0; at < 4; at++) {
        give(new Quad(LINK, LINK, Term.string("x".repeat((4 + at) << 20)), GRAPH), file);
      }
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int index = 0; index < QuadPartitions.COUNT; index++) {
        booked += file.bytesToRead(index);
        file.read(index, (_, _, _) -> {});
      }
      long allocated = threads.getCurrentThreadAllocatedBytes() - before;
      assertTrue(allocated < booked + (2 << 20), allocated + " for " + booked);
    }
  }

  private static Set<Quad> without(Collection<Quad> all, Collection<Quad> others) {
    Set<Quad> left = new HashSet<>(all);
    others.forEach(left::remove);
    return left;
  }

  /** A list of mostly equal members, and two equal trees under one node. */
  private List<Quad> structures(String prefix, String lastMember) {
    List<Quad> quads = new ArrayList<>();
    IntFunction<Term> node = number -> Term.blank(prefix + number);
    quads.add(new Quad(Term.iri("urn:list"), LINK, node.apply(0), GRAPH));
    for (int at = 0; at < 100; at++) {
      quads.add(
          new Quad(
              node.apply(at),
              Term.iri("urn:first"),
              Term.string(at == 99 ? lastMember : "same"),
              GRAPH));
      quads.add(new Quad(node.apply(at), LINK, node.apply(at + 1), GRAPH));
    }
    for (int branch : new int[] {210, 220}) {
      quads.add(new Quad(node.apply(200), LINK, node.apply(branch), GRAPH));
      quads.add(new Quad(node.apply(branch), LINK, node.apply(branch + 1), GRAPH));
      quads.add(new Quad(node.apply(branch + 1), LINK, Term.string("leaf"), GRAPH));
      // Two components that are alike.
      quads.add(new Quad(Term.iri("urn:twins"), LINK, node.apply(branch + 100), GRAPH));
    }
    Collections.shuffle(quads, random);
    return quads;
  }

  @Test
  void onlyTheBlankStructuresThatChangedAreWritten() {
    assertEquals(
        new QuadDifference.Counts(209, 0, 0),
        compare(structures("old", "z"), structures("new", "z"), 1 << 20));
    assertEquals(
        new QuadDifference.Counts(209, 201, 201),
        compare(structures("old", "z"), structures("new", "y"), 1 << 20));
  }

  /** Such small graphs often have equal colours, and are often isomorphic. */
  @Test
  void theResultIsIsomorphicToWhatWasWanted() {
    int matched = 0;
    for (int round = 0; round < 300; round++) {
      Set<Quad> stored = cycles("old");
      Set<Quad> wanted = cycles("new");
      compare(stored, wanted, 1 << 20);
      Set<Quad> result = without(stored, deleted);
      matched += result.size();
      result.addAll(added);
      if (graphOf(stored).isIsomorphicWith(graphOf(wanted))) {
        assertEquals(stored, result);
      }
      assertTrue(graphOf(result).isIsomorphicWith(graphOf(wanted)), stored + " to " + wanted);
    }
    assertTrue(matched > 50, "matched " + matched);
  }

  /** Edges in both directions between nodes with new, shuffled labels. */
  private List<Quad> relabelled(List<int[]> edges) {
    long salt = random.nextLong();
    IntFunction<Term> node = number -> Term.blank("n" + salt + "x" + number);
    List<Quad> quads = new ArrayList<>();
    for (int[] edge : edges) {
      quads.add(new Quad(node.apply(edge[0]), LINK, node.apply(edge[1]), GRAPH));
      quads.add(new Quad(node.apply(edge[1]), LINK, node.apply(edge[0]), GRAPH));
    }
    Collections.shuffle(quads, random);
    return quads;
  }

  /**
   * Rings whose nodes are all joined to node 0, so that no count of neighbours tells them apart.
   */
  private static List<int[]> rings(int... sizes) {
    List<int[]> edges = new ArrayList<>();
    int first = 1;
    for (int size : sizes) {
      for (int at = 0; at < size; at++) {
        edges.add(new int[] {0, first + at});
        edges.add(new int[] {first + at, first + (at + 1) % size});
      }
      first += size;
    }
    return edges;
  }

  private void assertStays(List<int[]> edges) {
    QuadDifference.Counts counts = compare(relabelled(edges), relabelled(edges), 1 << 20);
    assertEquals(0, counts.deleted() + counts.added());
  }

  @Test
  void symmetricalStructuresStay() {
    for (int round = 0; round < 10; round++) {
      assertStays(rings(6));
      assertStays(rings(3, 3, 6, 5, 6, 4, 12));
      List<int[]> regular = new ArrayList<>();
      for (int layer = 0; layer < 2; layer++) {
        List<Integer> tour = new ArrayList<>(IntStream.range(0, 40).boxed().toList());
        Collections.shuffle(tour, random);
        IntStream.range(0, 40)
            .forEach(at -> regular.add(new int[] {tour.get(at), tour.get((at + 1) % 40)}));
      }
      assertStays(regular);
    }
    assertEquals(48, compare(relabelled(rings(3, 3, 6)), relabelled(rings(6, 6)), 1 << 20).added());
  }

  @Test
  void aLongChainAWideStarAndADeepTreeStay() {
    for (IntUnaryOperator parent :
        List.<IntUnaryOperator>of(at -> at - 1, _ -> 0, at -> (at - 1) / 2)) {
      assertStays(
          IntStream.range(1, 20_000)
              .mapToObj(at -> new int[] {at, parent.applyAsInt(at)})
              .toList());
    }
  }

  @Test
  void allTheWantedQuadsHaveTheStoredLabelsWhereNothingElseChanged() {
    List<Quad> stored = structures("old", "z");
    Quad plain = anyQuad();
    try (QuadDifference difference = new QuadDifference(scratch, 1, true)) {
      QuadSink old = difference.stored();
      Stream.concat(stored.stream(), Stream.of(plain, anyQuad())).forEach(quad -> give(quad, old));
      Stream.concat(structures("new", "y").stream(), Stream.of(plain))
          .forEach(quad -> give(quad, difference.wanted().getFirst()));
      assertEquals(210, difference.drainWanted(List.of(into(added)), Runnable::run, () -> {}));
    }
    assertEquals(210, added.size());
    assertTrue(added.contains(plain));
    assertEquals(8, added.stream().filter(stored::contains).count());
  }

  private Set<Quad> cycles(String prefix) {
    Set<Quad> quads = new HashSet<>();
    for (int rounds = random.nextInt(1, 3); rounds > 0; rounds--) {
      List<Integer> next = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5));
      Collections.shuffle(next, random);
      for (int at = 0; at < next.size(); at++) {
        quads.add(
            new Quad(Term.blank(prefix + at), LINK, Term.blank(prefix + next.get(at)), GRAPH));
      }
    }
    return quads;
  }

  private static Graph graphOf(Set<Quad> quads) {
    Graph graph = GraphMemFactory.createDefaultGraph();
    quads.forEach(
        quad ->
            graph.add(
                Nodes.node(quad.subject()),
                Nodes.node(quad.predicate()),
                Nodes.node(quad.object())));
    return graph;
  }
}
