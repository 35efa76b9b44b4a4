package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store 1 says something of every subject, and stores 0 and 2 repeat a part of that. */
class CoversTest {
  private static final int SUBJECTS = 40;
  private static final String LOOK_UP =
      "SELECT ?s ?o { ?s <urn:x:in> <urn:x:set> . ?s <urn:x:p> ?o }";

  private TestFederation stores;
  private QueryEngine engine;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 2, 1, 1);
    for (int subject = 0; subject < SUBJECTS; subject++) {
      stores.insert(3, List.of(quad(3, subject, "in", "set")));
      stores.insert(1, List.of(quad(1, subject, "p", "name" + subject)));
      int repeating = subject % 2 * 2;
      stores.insert(repeating, List.of(quad(repeating, subject, "p", "name" + subject)));
    }
    // These are never asked for, and make scanning the predicate dearer than looking it up.
    stores.insert(1, IntStream.range(1000, 5000).mapToObj(it -> quad(1, it, "p", "x")).toList());
    engine = stores.engineWithFilters();
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void storesThatOnlyRepeatAnotherAreNoLongerAsked() {
    assertEquals(0b1111, check(LOOK_UP));

    learn(0b1010);
  }

  @Test
  void aStoreThatSaysMoreOfOneSubjectIsStillAskedForIt() {
    stores.insert(0, List.of(quad(0, 9000, "p", "own"), quad(0, 9000, "p", "shared")));
    stores.insert(1, List.of(quad(1, 9000, "p", "shared")));
    learn(0b1010);

    assertEquals(0b0011, check("SELECT ?o { <urn:x:s9000> <urn:x:p> ?o }") & 0b0011);
  }

  @Test
  void aLaterInsertOrDeleteIsSeenByTheNextQuery() {
    learn(0b1010);

    stores.insert(0, List.of(quad(0, 4, "p", "new")));
    assertEquals(0b1011, check(LOOK_UP));

    stores.delete(1, List.of(quad(1, 5, "p", "name5")));
    assertEquals(0b1111, check(LOOK_UP));
  }

  @Test
  void aWriteThatDoesNotListItsKeysEndsTheProof() {
    learn(0b1010);

    stores.delete(
        1, IntStream.range(0, 5000).mapToObj(it -> quad(1, it, "p", "name" + it)).toList());

    assertEquals(0b1111, check(LOOK_UP));
  }

  @Test
  void aQueryOfSomeGraphsAsksTheirStores() {
    learn(0b1010);

    check("SELECT ?g ?o { GRAPH ?g { <urn:x:s2> <urn:x:p> ?o } }");
    assertEquals(0b0001, check("SELECT ?o FROM <urn:store:s0> { <urn:x:s2> <urn:x:p> ?o }"));
  }

  @Test
  void anAnswerThatStreamsLosesNoRowToAStoreThatWasLeftOut() {
    engine =
        new QueryEngine(
            stores, Endpoints.NONE, new QueryEngine.Limits(256, 64, 1 << 26, 1 << 26, 0));
    engine.keyFilters().jumped(stores.catalog());
    stores.listen(engine.keyFilters()::changed);
    learn(0b1010);
    for (int value = 0; value < 100; value++) {
      stores.insert(1, List.of(quad(1, 1, "p", "many" + value)));
    }
    stores.insert(2, List.of(quad(2, 3, "p", "own")));

    check(LOOK_UP);
  }

  private void learn(long needed) {
    assertTrue(IntStream.range(0, 200_000).anyMatch(_ -> check(LOOK_UP) == needed));
  }

  /** Compares the answer with that of an engine without history, and gives the stores asked. */
  private long check(String query) {
    List<RunStats> stats = new ArrayList<>();
    List<List<Term>> rows = stores.select(engine, query, stats);
    List<List<Term>> expected = stores.select(query);
    assertEquals(expected.size(), rows.size());
    assertEquals(Set.copyOf(expected), Set.copyOf(rows));
    return stats.getFirst().stores();
  }

  private static Quad quad(int store, int subject, String predicate, String object) {
    return new Quad(
        Term.iri("urn:x:s" + subject),
        Term.iri("urn:x:" + predicate),
        Term.iri("urn:x:" + object),
        Term.iri("urn:store:s" + store));
  }
}
