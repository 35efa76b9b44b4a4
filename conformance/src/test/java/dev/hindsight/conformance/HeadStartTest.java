package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader hears of the other gateway's writes only from its next query's snapshot. */
@SuppressWarnings("NullAway.Init")
class HeadStartTest {
  private static TestCluster cluster;
  private static Endpoint writer;
  private static Endpoint reader;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.up("--nodes", "2", "--replicas", "1", "--relays", "1");
    writer = new Endpoint(cluster.gateway());
    reader = new Endpoint(cluster.local().config().gateways().getLast());
    insert("<urn:x:a> <urn:x:p> <urn:x:b> . <urn:x:b> <urn:x:q> 0");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static long insert(String triples) {
    return version(writer.update("INSERT DATA { " + triples + " }", ""));
  }

  private static long version(Endpoint.Reply reply) {
    return Long.parseLong(reply.succeeded().header("Hindsight-Version"));
  }

  private static long counted(String outcome) {
    String name = "hindsight_head_starts_" + outcome + "_total ";
    String metrics = reader.send("GET", "metrics", new byte[0]).succeeded().text();
    String line = metrics.lines().filter(it -> it.startsWith(name)).findFirst().orElseThrow();
    return (long) Double.parseDouble(line.substring(name.length()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void anAnswerHoldsEveryEarlierWrite(String cache) {
    String hub = "<urn:x:hub-" + cache + ">";
    insert("<urn:x:" + cache + "> <urn:x:p> " + hub);
    String query = "SELECT ?n { <urn:x:" + cache + "> <urn:x:p> ?hub . ?hub <urn:x:q> ?n }";
    long keptBefore = counted("kept");
    long droppedBefore = counted("dropped");
    for (int rows = 1; rows <= 15; rows++) {
      // One write that the query reads, and then three that it does not.
      for (int step = 0; step < 4; step++) {
        String subject = step == 0 ? hub : "<urn:x:other" + step + ">";
        long written = insert(subject + " <urn:x:q> " + rows);
        Endpoint.Reply reply = reader.query(query, "cache=" + cache, Endpoint.TSV);
        assertTrue(version(reply) >= written);
        assertEquals(1 + rows, reply.text().lines().count());
      }
    }
    assertTrue(counted("kept") > keptBefore);
    assertTrue(counted("dropped") > droppedBefore);
  }

  @Test
  void anAnswerTooLongToHoldBackIsWholeAndFresh() {
    String filler = "x".repeat(20_000);
    insert(
        IntStream.range(0, 70)
            .mapToObj(row -> "<urn:x:long> <urn:x:q> '" + row + filler + "'")
            .collect(Collectors.joining(" . ")));
    for (int more = 1; more <= 5; more++) {
      insert("<urn:x:long> <urn:x:q> " + more);
      Endpoint.Reply reply =
          reader.query("SELECT * { <urn:x:long> <urn:x:q> ?n }", "", Endpoint.TSV);
      assertEquals(1 + 70 + more, reply.succeeded().text().lines().count());
    }
  }

  @Test
  void aRevokedTokenGetsNoAnswer() {
    String url = "--url=" + writer.base();
    String path = "sparql?query=" + Endpoint.encode("ASK { <urn:x:a> <urn:x:p> ?o }");
    for (int round = 0; round < 3; round++) {
      String token = "Bearer " + succeeds("token", "create", "ann", "--read", "main", url).strip();
      reader.send("GET", path, new byte[0], "Authorization", token).succeeded();
      succeeds("token", "revoke", "ann", url);
      assertEquals(401, reader.send("GET", path, new byte[0], "Authorization", token).status());
    }
  }
}
