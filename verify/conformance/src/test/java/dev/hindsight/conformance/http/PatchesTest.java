package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatchesTest extends OnSmallCluster {
  private static final String TYPE = "application/rdf-patch";

  private Set<String> export() {
    return client
        .with("Accept", "application/n-quads")
        .get("/data")
        .ok()
        .body()
        .lines()
        .collect(Collectors.toSet());
  }

  @Test
  void patchesOfAnySizeEqualTheirRowsInOrderAndLeaveNoGapInTheCopy() {
    Random random = new Random(Long.getLong("seed", 1));
    List<String> graphs = List.of("<urn:store:a>", "<urn:store:b>", "<urn:patched>", "_:g");
    String count = "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s <urn:p> ?o } }";
    Set<String> expected = new HashSet<>();
    load("a", numbered(1));
    expected.addAll(export());
    client.awaitCopy(count);
    for (int rows : new int[] {3, 20_000, 100, 20_000, 600}) {
      StringBuilder patch = new StringBuilder();
      for (int transaction = 0; transaction < 4; transaction++) {
        Set<String> state = transaction == 2 ? new HashSet<>() : expected;
        patch.append("TX .\n");
        for (int row = 0; row < rows; row++) {
          String quad =
              "_:n%d <urn:p> \"%d\" %s ."
                  .formatted(
                      random.nextInt(100), random.nextInt(100), graphs.get(random.nextInt(4)));
          if (random.nextBoolean()) {
            state.add(quad);
            patch.append("A ");
          } else {
            state.remove(quad);
            patch.append("D ");
          }
          patch.append(quad).append('\n');
        }
        patch.append(transaction == 2 ? "TA .\n" : "TC .\n");
      }
      client.send("POST", "/load", TYPE, patch.toString()).ok();
      Client.Reply next = client.get("/sparql?cache=off&format=csv&query=" + Client.encode(count));
      assertEquals("copy", next.header("Hindsight-Served"));
      assertEquals(List.of("n", "" + expected.size()), next.body().lines().toList());
      assertEquals(expected, export());
    }
  }

  @Test
  void aCutPatchLoadsNoneOfItsTransactions() {
    String rows = numbered(5000).replaceAll("(?m)^<", "A <");
    Client.Reply cut =
        client.send("POST", "/load?format=patch", "text/plain", "TX .\n" + rows + "TC .\nTX .");
    assertEquals("400 BAD_DATA", cut.problem());
    assertTrue(cut.body().contains("line 5003"), cut.body());
    for (String option : List.of("skip-bad", "delete", "replace")) {
      assertEquals(
          "400 BAD_REQUEST",
          client.send("POST", "/load?store=a&" + option + "=true", TYPE, rows).problem());
    }
    assertEquals(Set.of(), export());
  }

  @Test
  void aDeletionWithNoGraphIsOfEveryGraphUnlessTheRequestNamesOne() {
    load("a", numbered(2));
    load("b", numbered(2));
    client.send("POST", "/load", TYPE, "D <urn:s0> <urn:p> \"0\" .").ok();
    client.send("POST", "/load?store=b", TYPE, "D <urn:s1> <urn:p> \"1\" .").ok();
    assertEquals(List.of("s1,p,1,store:a"), client.quads());
    String many = numbered(3000).replace("urn:p", "urn:q").replaceAll("(?m)^<", "A <");
    client.send("POST", "/load", TYPE, many + "D <urn:s1> <urn:p> \"1\" .").ok();
    assertEquals(3000, export().size());
  }

  @Test
  void aPatchMayDeleteFromManyGraphsThatItMakes() {
    String rows =
        IntStream.range(0, 6000)
            .mapToObj(i -> "<urn:%s:%d> .\n".formatted("wide".repeat(10), i))
            .map(graph -> "D <urn:s> <urn:p> 1 " + graph + "A <urn:s> <urn:p> 2 " + graph)
            .collect(Collectors.joining());
    client.send("POST", "/load", TYPE, rows).ok();
    assertEquals(6000, export().size());
  }

  @Test
  void everyRowNeedsTheRightToItsStore() {
    load("b", numbered(1));
    Client anonymous = cluster.gateway("root-token", List.of(), List.of());
    Client writer =
        anonymous.token(
            anonymous
                .token("root-token")
                .send(
                    "POST", "/tokens", "application/json", "{\"name\": \"w\", \"write\": [\"a\"]}")
                .ok()
                .json()
                .get("token")
                .asText());
    for (int size : new int[] {1, 5000}) {
      String own = numbered(size).replaceAll("(?m)^<", "A <");
      for (String code : List.of("A", "D")) {
        assertEquals(
            "403 FORBIDDEN",
            writer
                .send("POST", "/load", TYPE, own + code + " <urn:s0> <urn:p> \"0\" <urn:store:b> .")
                .problem());
      }
    }
    writer.send("POST", "/load", TYPE, "D <urn:s0> <urn:p> \"0\" .\nA <urn:s> <urn:p> 1 .").ok();
    assertEquals(List.of("s,p,1,store:a", "s0,p,0,store:b"), client.quads());
  }
}
