package dev.hindsight.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.hindsight.catalog.CommitRecord.GraphHome;
import dev.hindsight.catalog.GraphHomes.Claim;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GraphHomesTest {
  private static final Catalog EMPTY =
      Catalog.of(
          Layout.EMPTY
              .with(new LayoutChange.AddStore("a", List.of(List.of("n"))))
              .with(new LayoutChange.AddStore("b", List.of(List.of("n")))));

  private static Claim claim(String prefix, int store) {
    return new Claim(GraphPrefix.parse(prefix), store);
  }

  private static CommitRecord record(CommitRecordBuilder record, long begin) {
    return record.build(new WriteId(begin, 0, 0));
  }

  private static Catalog after(Catalog catalog, CommitRecordBuilder record) {
    return catalog.apply(record(record, catalog.version()));
  }

  private static List<Integer> homes(Catalog catalog, String... graphs) {
    return Stream.of(graphs).map(graph -> catalog.home(Term.iri(graph))).toList();
  }

  private static Set<String> proposed(GraphHomes homes, IntFunction<String> name) {
    Map<Term, Integer> coming =
        IntStream.range(0, 20_000)
            .boxed()
            .collect(Collectors.toMap(i -> GraphPrefix.parse(name.apply(i)).start(), _ -> 0));
    return homes.proposals(coming).stream()
        .map(claim -> claim.prefix().toString())
        .collect(Collectors.toSet());
  }

  /** Queries wait for this step. Its work is told by what it allocates, which needs no clock. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aWideLoadsNamesAreListedWithAboutTheWorkOfAHashTable() {
    List<GraphHome> graphs =
        IntStream.range(0, 120_000)
            .mapToObj(i -> new GraphHome(Term.iri("urn:graph:" + i), 0))
            .toList();
    CommitRecord load = record(new CommitRecordBuilder(), 0);
    long start = allocatedBytes();
    Map<Term, Integer> plain =
        graphs.stream().collect(Collectors.toMap(GraphHome::graph, GraphHome::store));
    long between = allocatedBytes();
    GraphHomes homes = GraphHomes.EMPTY.after(load, graphs, EMPTY.layout());
    long times = (allocatedBytes() - between) / (between - start);
    assertEquals(plain.size(), homes.listed().size());
    assertTrue(times < 3, times + " times the work");
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  @Test
  void prefixesAreAsLongAsTheNamesAllowAndLeaveRoomToCountOn() {
    Random random = new Random(1);
    GraphHomes none = GraphHomes.EMPTY;
    assertEquals(Set.of("http://e/doc/"), proposed(none, i -> "http://e/doc/%08d".formatted(i)));
    assertEquals(Set.of("_:b"), proposed(none, i -> "_:b" + i));
    assertEquals(
        Set.of("http://e/a/", "http://e/c/"),
        proposed(
            none, i -> i % 50 == 0 ? "http://f/" + i : "http://e/" + "ac".charAt(i % 2) + "/" + i));
    assertEquals(
        Set.of("http://e/np/RA"),
        proposed(none, i -> "http://e/np/RA%c%d#assertion".formatted('0' + random.nextInt(64), i)));
    assertEquals(Set.of("urn:x:"), proposed(none, i -> "urn:x:" + (char) ('一' + i % 60) + i));
  }

  @Test
  void noPrefixIsProposedAroundAnotherStores() {
    GraphHomes homes = GraphHomes.EMPTY.claiming(List.of(claim("http://e/doc/9", 1)));
    assertEquals(
        Set.of(), proposed(homes, i -> "http://e/doc/%c%d".formatted(0x100 + i % 1000, i)));
    assertEquals(
        Set.of("http://e/doc/10", "http://e/doc/11"),
        proposed(homes, i -> "http://e/doc/1%d%c".formatted(i % 2, 0x100 + i)));
  }

  @Test
  void aClaimFreesItsNamesAndMovesNoGraph() {
    Catalog listed =
        after(
            EMPTY, CommitRecord.builder().graph(Term.iri("urn:1"), 0).graph(Term.iri("urn:2"), 1));
    Catalog claimed = after(listed, CommitRecord.builder().claim(claim("urn:", 0)));
    Encoder out = new Encoder();
    claimed.encode(out);
    Catalog read = Catalog.decode(new Decoder(out.toBytes()));

    assertEquals(
        List.of(0, 1, 0, 1, -1, -1),
        homes(read, "urn:1", "urn:2", "urn:3", "urn:store:b", "urn:store:c", "urx:1"));
    assertEquals(3, read.homes().listed().size());
    assertTrue(claimed.homes().hasGrownFrom(listed.homes()));
    for (CommitRecordBuilder other :
        List.of(
            CommitRecord.builder().claim(claim("ur", 1)),
            CommitRecord.builder().claim(claim("urn:7", 1)),
            CommitRecord.builder().graph(Term.iri("urn:3"), 1))) {
      assertThrows(HindsightException.class, () -> after(read, other));
    }
  }

  @Test
  void emptyingAStoreGivesUpThePrefixesThatItDoesNotClaimAgain() {
    Catalog claimed =
        after(
            EMPTY,
            CommitRecord.builder()
                .claim(claim("x:", 0))
                .claim(claim("y:", 0))
                .claim(claim("z:", 1)));
    CommitRecord relying = record(CommitRecord.builder().claim(claim("x:", 0)), claimed.version());
    Catalog emptied = after(claimed, CommitRecord.builder().empty(0).claim(claim("y:", 0)));

    assertEquals(List.of(-1, 0, 1), homes(emptied, "x:1", "y:1", "z:1"));
    assertNotEquals(0, emptied.widenedFor(claimed.version()).unplaced());
    assertEquals(0, emptied.widenedFor(emptied.version()).unplaced());
    assertFalse(claimed.hasWithdrawn(relying));
    assertTrue(emptied.hasWithdrawn(relying));
  }

  @Test
  void whatReplicasHoldOverrulesAnOldCatalog() {
    Catalog old =
        after(
            EMPTY,
            CommitRecord.builder()
                .claim(claim("x:", 0))
                .claim(claim("y:", 0))
                .graph(Term.iri("z:1"), 0)
                .graph(Term.iri("w:1"), 0));
    GraphHomes found =
        GraphHomes.EMPTY
            .claiming(List.of(claim("x:1", 1), claim("z:", 1)))
            .listing(Term.iri("y:1"), 1);

    Catalog rebuilt = after(old, CommitRecord.builder().surveyed(Set.of(0, 1), found));

    assertEquals(
        List.of(1, -1, 1, 0, 1, 0), homes(rebuilt, "x:1", "x:2", "y:1", "y:2", "z:1", "w:1"));
  }
}
