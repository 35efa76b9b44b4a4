package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnTwoClusters.export;
import static dev.hindsight.conformance.http.OnTwoClusters.version;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Shell;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replacing load writes only the difference, and ends as if it had written everything. */
class ReplacementTest extends OnSmallCluster {
  private static final String PATCH = OnTwoClusters.PATCH;
  private static final String QUADS = "application/n-quads";

  private static String triples(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> "<urn:s%d> <urn:p> \"%d\" .\n".formatted(i, i))
        .collect(Collectors.joining());
  }

  private static long replace(Client at, String what, String file) {
    return version(at.send("POST", "/load?replace=true&" + what, QUADS, file));
  }

  /** The rows of one write in the change stream, sorted. */
  static List<String> rowsOf(Client at, long version) {
    return at.get("/changes?since=%d&until=%d".formatted(version - 1, version))
        .ok()
        .body()
        .lines()
        .filter(line -> line.matches("[AD] .*"))
        .sorted()
        .toList();
  }

  @Test
  void theChangeStreamHasOnlyWhatChanged() {
    replace(client, "store=a", triples(0, 5000) + "<urn:x> <urn:p> <urn:y> <urn:gone> .\n");

    long version = replace(client, "store=a", triples(1, 5001) + triples(7, 9));

    assertEquals(
        List.of(
            "A <urn:s5000> <urn:p> \"5000\" <urn:store:a> .",
            "D <urn:s0> <urn:p> \"0\" <urn:store:a> .",
            "D <urn:x> <urn:p> <urn:y> <urn:gone> ."),
        rowsOf(client, version));
    assertEquals(5000, export(client).size());
    assertEquals(List.of(), rowsOf(client, replace(client, "store=a", triples(1, 5001))));
    client.send("POST", "/rollback?store=a&to=" + (version - 1)).ok();
    assertEquals(5001, export(client).size());
  }

  @Test
  void aGraphIsReplacedAlone() {
    replace(client, "store=b", triples(0, 3));
    replace(client, "store=b&graph=urn:g", triples(0, 3));

    long version = replace(client, "graph=urn:g", triples(0, 2));

    assertEquals(List.of("D <urn:s2> <urn:p> \"2\" <urn:g> ."), rowsOf(client, version));
    assertEquals(5, export(client).size());
  }

  @Test
  void aSmallGraphOfALargeStoreIsReplacedAlone() {
    replace(client, "store=b", triples(0, 110_000) + triples(0, 9).replace(" .", " <urn:g> ."));

    assertEquals(
        List.of("D <urn:s8> <urn:p> \"8\" <urn:g> ."),
        rowsOf(client, replace(client, "graph=urn:g", triples(0, 8))));
  }

  @ParameterizedTest
  @CsvSource({"store=a, urn:store:b", "graph=urn:store:a, urn:notes"})
  void aFilesBlankNodeIsNeverOneThatAnotherGraphNames(String what, String other) {
    String file = "<urn:a> <urn:p> _:x .\n_:x <urn:q> \"1\" .\n" + triples(0, 9);
    client
        .send("POST", "/load?store=a", QUADS, file + "_:x <urn:r> \"2\" <%s> .\n".formatted(other))
        .ok();

    long version = replace(client, what, file);

    assertEquals(List.of(), client.rows("SELECT ?r { <urn:a> <urn:p>/<urn:r> ?r }"));
    assertEquals(List.of("1"), client.rows("SELECT ?q { <urn:a> <urn:p>/<urn:q> ?q }"));
    assertEquals(4, rowsOf(client, version).size());
  }

  /** A rival adds one quad and deletes one that the file has, just before some of the commits. */
  @ParameterizedTest
  @CsvSource({"store=a, 1, 3", "graph=urn:store:a, 1, 3", "store=a, 100, 99"})
  void aWriteThatComesFirstIsReplacedToo(String what, int races, int mostRows) {
    replace(client, "store=a", triples(0, 20));
    AtomicInteger raced = new AtomicInteger();
    cluster.toLedger =
        network ->
            new BeforeCommits(
                network,
                () -> {
                  if (raced.incrementAndGet() <= races) {
                    client
                        .send(
                            "POST",
                            "/load?store=a",
                            PATCH,
                            "D <urn:s3> <urn:p> \"3\" .\nA <urn:rival> <urn:p> \"%d\" .\n"
                                .formatted(raced.get()))
                        .ok();
                  }
                });
    Client loader = cluster.gateway();
    cluster.toLedger = UnaryOperator.identity();

    long version = replace(loader, what, triples(0, 21));

    assertEquals(
        triples(0, 21).replace(" .", " <urn:store:a> .").lines().sorted().toList(), export(client));
    assertTrue(rowsOf(client, version).size() <= mostRows, rowsOf(client, version).toString());
  }

  /** The replacement has no row for a quad that the bad write added and the file has too. */
  @Test
  void aReplacementAfterABadWriteIsReplayedWhole() {
    replace(client, "store=a", triples(0, 4));
    long bad = replace(client, "store=a", triples(2, 6));
    replace(client, "store=a", triples(1, 5));
    List<String> wanted = export(client);

    String later =
        Shell.run("changes", "--store", "a", "--replay-after", bad, "--url", client.url()).out();
    client.send("POST", "/rollback?store=a&to=" + (bad - 1)).ok();
    client.send("POST", "/load?store=a", PATCH, later).ok();

    assertEquals(wanted, export(client));
  }

  /** Its segments then overlap, and later ones delete from and clear the earlier. */
  @Test
  void aStoreOfManyWritesIsComparedAsItStands() {
    load("a", triples(0, 3000));
    load("a", triples(2000, 5000));
    client
        .send("POST", "/load?store=a", QUADS, triples(0, 2500).replace(" .", " <urn:gone> ."))
        .ok();
    client.send("POST", "/load?store=a&delete=true", QUADS, triples(0, 2500)).ok();
    client.update("DROP GRAPH <urn:gone>; DELETE DATA { <urn:s2600> <urn:p> '2600' }").ok();
    load("a", triples(7, 8));

    assertEquals(
        List.of(
            "A <urn:s2600> <urn:p> \"2600\" <urn:store:a> .",
            "D <urn:s2500> <urn:p> \"2500\" <urn:store:a> .",
            "D <urn:s7> <urn:p> \"7\" <urn:store:a> ."),
        rowsOf(client, replace(client, "store=a", triples(2501, 5000))));
  }

  /** They are read in several runs, and each object is in two graphs. */
  @Test
  void longLiteralsAreAllCompared() {
    String file = triples(0, 2500).replace("\" .", "x".repeat(2000) + "\" .");
    String both = file + file.replace(" .", " <urn:twin> .");
    replace(client, "store=a", both + "<urn:x> <urn:p> <urn:y> .\n");

    assertEquals(
        List.of("D <urn:x> <urn:p> <urn:y> <urn:store:a> ."),
        rowsOf(client, replace(client, "store=a", both)));
  }

  @Test
  void cachedAnswersOfOtherPredicatesStay() {
    String kept = "<urn:k> <urn:kept> \"1\" .\n";
    String query = "SELECT ?o { ?s <urn:kept> ?o }";
    replace(client, "store=a", kept + triples(0, 3));
    SmallCluster.await(() -> "cache".equals(client.query(query).header("Hindsight-Served")));

    replace(client, "store=a", kept + triples(1, 4));

    assertEquals("cache", client.query(query).header("Hindsight-Served"));
  }
}
