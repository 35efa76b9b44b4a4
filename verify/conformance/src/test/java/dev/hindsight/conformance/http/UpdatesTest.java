package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpdatesTest extends OnSmallCluster {
  private static final String INCREMENT =
      "DELETE { <urn:c> <urn:n> ?n } INSERT { <urn:c> <urn:n> ?m } WHERE { <urn:c> <urn:n> ?n BIND(?n + 1 AS ?m) }";

  @Test
  void laterOperationsSeeEarlierOnes() {
    client.update("INSERT DATA { <urn:x> <urn:p> 1 . <urn:y> <urn:p> 2 }").ok();
    client
        .update(
            """
            DELETE DATA { <urn:x> <urn:p> 1 } ; INSERT DATA { <urn:z> <urn:p> 3 . <urn:y> <urn:p> 2 } ;
            INSERT { GRAPH <urn:store:b> { <urn:all> <urn:sum> ?sum } }
            WHERE { SELECT (SUM(?n) AS ?sum) { ?s <urn:p> ?n } } ;
            DELETE WHERE { ?s <urn:p> 3 }
            """)
        .ok();
    assertEquals(List.of("all,sum,5,store:b", "y,p,2,store:a"), client.quads());
  }

  @Test
  void aRequestThatFailsMidwayChangesNothing() {
    Client.Reply reply =
        client.update("INSERT DATA { <urn:x> <urn:p> 1 } ; LOAD <file:///nothing>");
    assertEquals("403 ADDRESS_NOT_ALLOWED", reply.problem());
    assertEquals("WRITE_NOT_APPLIED", reply.json().get("outcome").asText());
    assertEquals(List.of(), client.quads());
  }

  @Test
  void aDeleteWithNoGraphReachesEveryGraph() {
    String everywhere =
        "INSERT DATA { <urn:x> <urn:p> 1 GRAPH <urn:store:b> { <urn:x> <urn:p> 1, 2 } GRAPH <urn:g> { <urn:x> <urn:p> 1 } }";
    for (String delete : List.of("DELETE DATA { <urn:x> <urn:p> 1 }", "DELETE WHERE { ?s ?p 1 }")) {
      client.update(everywhere).ok();
      client.update(delete).ok();
      assertEquals(List.of("x,p,2,store:b"), client.quads());
    }
  }

  @Test
  void aDeleteTakesAStoredPredicateThatOtherEnginesCompute() {
    String triple = "<urn:x> <http://jena.apache.org/text#query> 'aspirin'";
    for (String delete :
        List.of(
            "DELETE DATA { " + triple + " }",
            "DELETE WHERE { " + triple + " }",
            "DELETE WHERE { <urn:x> ?p ?o }")) {
      client.update("INSERT DATA { " + triple + " }").ok();
      client.update(delete).ok();
      assertEquals(List.of(), client.quads());
    }
  }

  @Test
  void blankNodesAreNewForEachRequestAndSolutionAndCanBeDeleted() {
    String shared = "INSERT DATA { _:x <urn:p> 1 GRAPH <urn:store:b> { _:x <urn:q> 2 } }";
    client.update(shared).ok();
    client.update(shared).ok();
    client.update("INSERT { ?s <urn:r> [ <urn:t> 3 ] } WHERE { ?s <urn:p> 1 ; <urn:q> 2 }").ok();
    assertEquals(
        List.of("2,2"),
        client.rows(
            "SELECT (COUNT(*) AS ?n) (COUNT(DISTINCT ?o) AS ?d) { ?s <urn:r> ?o . ?o <urn:t> 3 }"));
    client.update("DELETE WHERE { ?s ?p ?o }").ok();
    assertEquals(List.of(), client.quads());
  }

  @Test
  void concurrentIncrementsThroughTwoGatewaysAreNeverLost() {
    client.update("INSERT DATA { <urn:c> <urn:n> 0 }").ok();
    List<Client> gateways = List.of(client, cluster.gateway());
    AtomicInteger applied = new AtomicInteger();
    IntStream.range(0, 8)
        .mapToObj(
            worker ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int i = 0; i < 10; i++) {
                        Client.Reply reply = gateways.get(worker % 2).update(INCREMENT);
                        if (reply.status() == 200) {
                          applied.incrementAndGet();
                        } else {
                          assertEquals("503 WRITE_NOT_APPLIED", reply.problem());
                        }
                      }
                    },
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertTrue(applied.get() >= 40);
    assertEquals(List.of("c,n," + applied + ",store:a"), client.quads());
  }

  @Test
  void aRepeatedKeyAppliesOnceAndAReusedOneIsRefused() {
    client.update("INSERT DATA { GRAPH <urn:from> { <urn:c> <urn:n> 0 } }").ok();
    for (String update : List.of("MOVE <urn:from> TO DEFAULT", INCREMENT)) {
      Client keyed = client.with("Idempotency-Key", "key " + update.length());
      String version = keyed.update(update).ok().header("Hindsight-Version");
      assertEquals(version, keyed.update(update).ok().header("Hindsight-Version"));
      assertEquals("400 BAD_REQUEST", keyed.update("CLEAR ALL").problem());
      assertEquals(
          "400 BAD_REQUEST",
          keyed.send("POST", "/update?store=b", "application/sparql-update", update).problem());
    }
    assertEquals(List.of("c,n,1,store:a"), client.quads());
  }

  @Test
  void graphsAreCopiedMovedAndCleared() {
    client.update("INSERT DATA { <urn:x> <urn:p> 1 GRAPH <urn:g> { <urn:y> <urn:p> 2 } }").ok();
    client
        .update(
            "ADD DEFAULT TO <urn:g> ; COPY <urn:g> TO <urn:store:b> ; CLEAR DEFAULT ; DROP GRAPH <urn:g>")
        .ok();
    assertEquals(
        "400 BAD_REQUEST", client.update("COPY <urn:misspelt> TO <urn:store:b>").problem());
    assertEquals("409 CONFLICT", client.update("CREATE GRAPH <urn:store:b>").problem());
    assertEquals(List.of("x,p,1,store:b", "y,p,2,store:b"), client.quads());
  }

  @Test
  void withAndUsingChooseWhatIsRead() {
    client.update("INSERT DATA { <urn:x> <urn:p> 1 GRAPH <urn:g> { <urn:y> <urn:p> 2 } }").ok();
    client
        .update(
            "WITH <urn:g> DELETE { ?s <urn:p> ?n } INSERT { ?s <urn:q> ?n } WHERE { ?s <urn:p> ?n }")
        .ok();
    client.update("INSERT { ?s <urn:r> ?n } USING <urn:g> WHERE { ?s ?p ?n }").ok();
    assertEquals(List.of("x,p,1,store:a", "y,q,2,g", "y,r,2,store:a"), client.quads());
  }

  @Test
  void largeUpdatesWorkWithOrWithoutBlankNodes() {
    client.update("INSERT DATA { [] <urn:p> \"blank\" . " + numbered(30_000) + "}").ok();
    client.update("DELETE DATA { " + numbered(20_000) + "}").ok();
    assertEquals(List.of("10001"), client.rows("SELECT (COUNT(*) AS ?n) { ?s <urn:p> ?o }"));
  }

  @Test
  void mistakesNameTheirPlaceOrTheirLimit() {
    Client.Reply reply = client.update("INSERT DATA {\n <urn:x> <urn:p> }");
    assertEquals("400 QUERY_SYNTAX", reply.problem());
    assertEquals(2, reply.json().get("line").asInt());
    assertEquals(
        "400 UNKNOWN_STORE",
        client.update("INSERT DATA { GRAPH <urn:store:c> { <urn:x> <urn:p> 1 } }").problem());
    assertTrue(
        client
            .update("INSERT DATA { <urn:x> <urn:p> \"" + "x".repeat(17 << 20) + "\" }")
            .body()
            .contains("16 MiB"));
    assertEquals("405 METHOD_NOT_ALLOWED", client.get("/sparql?update=CLEAR+ALL").problem());
  }

  @Test
  void clearAllGetsThroughSteadyWritesAndNeverSplitsOne() throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger next = new AtomicInteger();
    try (var threads = Executors.newFixedThreadPool(8)) {
      List<Future<?>> writers = new ArrayList<>();
      for (int thread = 0; thread < 8; thread++) {
        writers.add(
            threads.submit(
                () -> {
                  while (!done.get()) {
                    int n = next.incrementAndGet();
                    client
                        .update(
                            "INSERT DATA { <urn:s> <urn:one> %d GRAPH <urn:g%d> { <urn:s> <urn:two> %d } }"
                                .formatted(n, n / 200, n))
                        .ok();
                  }
                }));
      }
      try {
        for (int round = 1; round <= 20; round++) {
          int goal = next.get() + 30;
          SmallCluster.await(() -> next.get() > goal || writers.stream().anyMatch(Future::isDone));
          client.update("DROP ALL").ok();
          assertEquals(
              List.of(), client.rows("SELECT ?n { ?s ?p ?n } GROUP BY ?n HAVING(COUNT(*) != 2)"));
        }
      } finally {
        done.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  @Test
  void aQuerysDatasetParameterDoesNotLetADeleteMatchEverywhere() {
    client.update("INSERT DATA { <urn:x> <urn:p> 1 }").ok();
    assertEquals(
        "400 BAD_REQUEST",
        client
            .send(
                "POST",
                "/update?default-graph-uri=urn:other",
                "application/sparql-update",
                "DELETE WHERE { ?s ?p ?o }")
            .problem());
    assertEquals(1, client.quads().size());
  }
}
