package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sorts, groups and DISTINCT give the same answers in far less memory than their rows take. */
class SpillTest {
  private static final int SUBJECTS = 12_000;
  private static final long QUERY_BYTES = 400 << 10;

  /** As in other processes. A fragment that is given up would else hold the gateway's memory. */
  private static final MemoryAccount REPLICAS =
      new MemoryAccount(MemoryAccount.PROCESS.limitBytes());

  private static TestFederation federation;
  private static Path scratch;

  /** Two stores hold some of the same triples. Only the first has numbers. */
  @BeforeAll
  static void load(@TempDir Path folder, @TempDir Path forSpills) {
    federation = new TestFederation(folder, REPLICAS, 2, 2);
    scratch = forSpills;
    Random random = new Random(1);
    List<List<Quad>> stores = List.of(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < SUBJECTS; i++) {
      Term subject = Term.iri("urn:x:a-subject-with-a-long-name-" + i);
      int number = random.nextInt(SUBJECTS) - SUBJECTS / 2;
      Term value =
          switch (i % 4) {
            case 0 -> Term.of(TermKind.DECIMAL, number + ".50");
            case 1 -> Term.language("text\0" + number, i % 8 == 1 ? "en" : "de");
            case 2 -> Term.typed("P" + Math.abs(number) + "D", TermKind.XSD + "duration");
            default -> Term.iri("urn:x:value-" + number);
          };
      for (int store = 0; store < 2; store++) {
        Term graph = Term.iri("urn:x:g" + store);
        if (i % 3 != store) {
          stores.get(store).add(new Quad(subject, Term.iri("urn:x:p"), value, graph));
        }
        if (store == 0 && i % 5 > 0) {
          stores.get(0).add(new Quad(subject, Term.iri("urn:x:n"), Term.integer(number), graph));
        }
      }
    }
    federation.insert(0, stores.get(0));
    federation.insert(1, stores.get(1));
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  private static List<String> answer(String query, long queryBytes, Path folder) {
    var limits = new QueryEngine.Limits(256, 256, queryBytes, Long.MAX_VALUE, Long.MAX_VALUE);
    Stream<String> rows =
        federation
            .select(
                new QueryEngine(federation, Endpoints.NONE, limits, folder),
                "PREFIX : <urn:x:> " + query,
                new ArrayList<>())
            .stream()
            .map(List::toString);
    return (query.contains("ORDER BY") ? rows : rows.sorted()).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { ?s ?p ?o } ORDER BY ?o DESC(?s) ?p",
        "SELECT ?s { ?s ?p ?o } ORDER BY DESC(?o / 7e0) STR(?s) OFFSET 9000",
        "SELECT ?s { ?s :p ?o } ORDER BY DESC(?o) ?s LIMIT 5",
        "SELECT ?n { ?s :n ?n } ORDER BY ?n LIMIT 1500",
        "SELECT ?n { ?s :n ?n FILTER(?n > 3500) } ORDER BY ?n",
        "SELECT DISTINCT ?s { ?s ?p ?o }",
        "SELECT DISTINCT ?o ?s { ?s ?p ?o } ORDER BY DESC(?s) ?o LIMIT 20000",
        "SELECT (COUNT(DISTINCT ?s) AS ?a) (COUNT(DISTINCT ?o) AS ?b) (COUNT(*) AS ?c) { ?s ?p ?o }",
        "SELECT (COUNT(DISTINCT ?x) AS ?n) { { ?x ?p ?o } UNION { ?s ?p ?x } }",
        "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT ?s ?o { ?s ?p ?o } }",
        "SELECT ?p (COUNT(DISTINCT *) AS ?n) (MIN(?o) AS ?m) (SUM(?o) AS ?t) { ?s ?p ?o } GROUP BY ?p",
        "SELECT ?s { ?s ?p ?o } GROUP BY ?s",
        "SELECT ?s (COUNT(*) AS ?n) { ?s :n ?o } GROUP BY ?s",
        "SELECT ?s (COUNT(*) AS ?n) (MAX(?o) AS ?m) { ?s ?p ?o } GROUP BY ?s ORDER BY DESC(?n) ?s",
        """
        SELECT ?k (AVG(?n) AS ?a) (STDEV(?n) AS ?d) (MODE(?k) AS ?m) (SUM(DISTINCT ?n) AS ?t)
          (STRLEN(GROUP_CONCAT(STR(?n))) AS ?l) (MAX(?s) AS ?z)
        { ?s :n ?n } GROUP BY (FLOOR(?n / 1000) AS ?k)
        """
      })
  void spillingChangesNoAnswer(String query) {
    List<String> inMemory = answer(query, 1L << 30, scratch);

    assertFalse(inMemory.isEmpty());
    assertEquals(inMemory, answer(query, QUERY_BYTES, scratch), query);
    assertEquals(List.of(), List.of(scratch.toFile().list()));
  }

  @Test
  void aSortSpillsEarlyWhileOthersHoldTheMemory() {
    String query =
        "SELECT ?s { ?s :n ?n BIND(CONCAT(STR(?s), '%s') AS ?k) } ORDER BY ?k"
            .formatted("x".repeat(20_000));
    try (MemoryAccount.Holding here = MemoryAccount.PROCESS.open();
        MemoryAccount.Holding there = REPLICAS.open()) {
      Stream.of(here, there).forEach(it -> it.insist(it.account().roomBytes() - (120 << 20)));
      assertEquals(SUBJECTS / 5 * 4, answer(query, 1L << 30, scratch).size());
    }
  }

  @Test
  void withNoDiskTheQueryFailsAndSaysWhy() {
    HindsightException refusal =
        assertThrows(
            HindsightException.class,
            () ->
                answer("SELECT * { ?s ?p ?o } ORDER BY ?o", QUERY_BYTES, scratch.resolve("gone")));

    assertEquals(ErrorCode.MEMORY_LIMIT, refusal.code());
    assertTrue(refusal.getMessage().contains("disk"), refusal.getMessage());
  }

  private static List<String> onCopy(String text, long queryBytes, int batchRows) {
    var limits = new QueryEngine.Limits(batchRows, 256, queryBytes, Long.MAX_VALUE, Long.MAX_VALUE);
    Query query = federation.query(Queries.parse("PREFIX : <urn:x:> " + text, null));
    return federation
        .select(
            new QueryEngine(federation, Endpoints.NONE, limits, scratch),
            query.on(federation.copy(Coverage.ALL)),
            new ArrayList<>())
        .stream()
        .map(List::toString)
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (UCASE(STR(?s)) AS ?u) { ?s :p ?o }",
        "SELECT DISTINCT (UCASE(STR(?s)) AS ?u) { ?s ?p ?o FILTER(?o != 1) }",
        "SELECT ?u (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY (UCASE(STR(?s)) AS ?u)",
        "SELECT ?s { ?s :p ?o } ORDER BY UCASE(STR(?s)) OFFSET 100",
        "SELECT ?n (CONCAT(STR(?s), STR(?s)) AS ?u) { ?s :p ?o ; :n ?n }",
        "SELECT ?n ?u { ?s :p ?o OPTIONAL { ?s :n ?n } BIND(UCASE(STR(?s)) AS ?u) }"
      })
  void aCopyAloneAnswersWhatComputesMoreTermsThanFitInMemory(String query) {
    List<String> inMemory = onCopy(query, 1L << 30, 256);
    List<String> nodes = List.of("s0-a", "s0-b");
    nodes.forEach(federation::kill);
    try {
      assertEquals(inMemory, onCopy(query, QUERY_BYTES, 256));
    } finally {
      nodes.forEach(federation::revive);
    }
  }

  @Test
  void theStoresAnswerIfOneBatchOfTheCopyIsTooLarge() {
    String query = "SELECT (UCASE(STR(?s)) AS ?u) { ?s :p ?o }";
    assertEquals(onCopy(query, 1L << 30, 256), onCopy(query, QUERY_BYTES, SUBJECTS));
  }
}
