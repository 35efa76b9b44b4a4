package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Requests that are within every limit never exhaust a replica's heap. */
class ReplicaMemoryTest {
  @Test
  void longLiteralsAreMergedAndSurviveARestart() throws Exception {
    String sequence = "ACGT".repeat(1_500_000);
    try (SmallHeaps heaps = new SmallHeaps(600, 200)) {
      for (int i = 0; i < 30; i++) {
        String insert = "INSERT DATA { <urn:g%d> <urn:bases> '%s%d' }".formatted(i, sequence, i);
        heaps.patiently(_ -> heaps.endpoint.update(insert, ""));
      }
      heaps.cluster.command("down");
      heaps.cluster.command("up");
      String query =
          "SELECT ?g { ?g <urn:bases> ?o FILTER(SUBSTR(?o, 6000001) = STRAFTER(STR(?g), 'urn:g')) }";
      heaps.assertRows(30, heaps.patiently(_ -> heaps.select(query)));
    }
  }

  @Test
  void manyReadersOfLongLiteralsAreAnsweredOrRefused() throws Exception {
    String sequence = "ACGT".repeat(1_500_000);
    try (SmallHeaps heaps = new SmallHeaps(1200, 150)) {
      heaps.load(4, i -> "<urn:g%d> <urn:bases> \"%s%d\" .".formatted(i, sequence, i));
      String query = "SELECT ?o { ?g <urn:bases> ?o }";
      heaps.together(40, _ -> heaps.select(query)).forEach(reply -> heaps.assertRows(4, reply));
      heaps.assertRows(4, heaps.patiently(_ -> heaps.select(query)));
    }
  }

  @Test
  void functionsOfLongLiteralsAreAnsweredOrRefused() throws Exception {
    try (SmallHeaps heaps = new SmallHeaps(1200, 150)) {
      heaps.load(1, _ -> "<urn:g> <urn:bases> \"%s\" .".formatted("ACGT".repeat(1_000_000)));
      String query =
          "SELECT ?g { ?g <urn:bases> ?o FILTER(STRLEN(REPLACE(CONCAT(?o, ?o, '%d'), 'GTA', 'x')) > 0) }";
      heaps
          .together(24, i -> heaps.select(query.formatted(i)))
          .forEach(reply -> heaps.assertRows(1, reply));
      heaps.assertRows(1, heaps.patiently(_ -> heaps.select(query.formatted(-1))));
    }
  }

  @Test
  void groupingsAtOnceAreAnsweredOrRefused() throws Exception {
    try (SmallHeaps heaps = new SmallHeaps(1000, 120)) {
      heaps.load(150_000, "<urn:s%1$d> <urn:label> \"compound %1$d of the library\" ."::formatted);
      String query =
          "SELECT ?k (COUNT(*) AS ?n) { ?s <urn:label> ?o FILTER(?o != '%d') BIND(UCASE(?o) AS ?k) }"
              + " GROUP BY ?k ORDER BY DESC(?n) LIMIT 10";
      for (int round = 0; round < 2; round++) {
        int first = 100 * round;
        heaps
            .together(16, i -> heaps.select(query.formatted(first + i)))
            .forEach(reply -> heaps.assertRows(10, reply));
      }
      heaps.assertRows(10, heaps.patiently(_ -> heaps.select(query.formatted(-1))));
    }
  }

  @Test
  void aConcatenationOfManyShortValuesIsAnswered() throws IOException {
    try (SmallHeaps heaps = new SmallHeaps(600, 120)) {
      heaps.load(
          2_500, "<urn:d%1$d> <urn:class> <urn:c> .\n<urn:d%1$d> <urn:ok> \"Y\" ."::formatted);
      String table =
          heaps
              .select(
                  "SELECT (GROUP_CONCAT(?f; separator='') AS ?all)"
                      + " { ?a <urn:class> ?c . ?b <urn:class> ?c ; <urn:ok> ?f } GROUP BY ?a")
              .succeeded()
              .text();
      assertEquals(2_500, table.lines().filter(('"' + "Y".repeat(2_500) + '"')::equals).count());
    }
  }
}
