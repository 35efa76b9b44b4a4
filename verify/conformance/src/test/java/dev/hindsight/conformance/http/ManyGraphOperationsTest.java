package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyGraphOperationsTest extends OnSmallCluster {
  /** It takes seconds. Looking through all earlier inserts for each graph would take minutes. */
  @Test
  void anUpdateCreatesAndFillsThousandsOfGraphs() {
    String objects =
        IntStream.range(0, 20).mapToObj(Integer::toString).collect(Collectors.joining(","));
    String text =
        IntStream.range(0, 15_000)
            .mapToObj(
                graph ->
                    "CREATE GRAPH <urn:g%1$d>; INSERT DATA { GRAPH <urn:g%1$d> { <urn:s> <urn:p> %2$s } }"
                        .formatted(graph, objects))
            .collect(Collectors.joining(";"));
    client.send("POST", "/update?timeout=90", "application/sparql-update", text).ok();
    assertEquals(
        List.of("300000"), client.rows("SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }"));
  }
}
