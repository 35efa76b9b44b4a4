package dev.hindsight.query;

import static dev.hindsight.query.KeptPlan.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store 1 labels every member of the set "usual". Stores 0 and 2 label one each, and a stray. */
class ProbeOrderTest {
  private TestFederation stores;
  private KeptPlan plan;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1, 2, 1);
    for (int member = 0; member < 20; member++) {
      stores.insert(
          3, List.of(quad(3, "m" + member, "in", "usual"), quad(3, "m" + member, "in", "odd")));
      stores.insert(1, List.of(quad(1, "m" + member, "label", "one")));
    }
    stores.insert(0, List.of(quad(0, "m0", "label", "zero"), quad(0, "stray0", "label", "zero")));
    stores.insert(2, List.of(quad(2, "m1", "label", "two"), quad(2, "stray2", "label", "two")));
    stores.insert(
        3,
        Stream.of("stray0", "stray2", "unlabelled").map(it -> quad(3, it, "in", "odd")).toList());
    stores.insert(
        1, IntStream.range(0, 4000).mapToObj(it -> quad(1, "other" + it, "label", "x")).toList());
    plan = new KeptPlan(stores, new QueryEngine(stores, Endpoints.NONE));
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void theStoreThatAlwaysMatchesIsAskedAlone() {
    assertEquals(0b1111, check("usual").stores());

    repeat("usual");

    assertEquals(0b1010, check("usual").stores());
    assertEquals(2, check("usual").work().rounds());
  }

  @Test
  void keysThatItDoesNotMatchStillGoToTheOthers() {
    repeat("usual");

    RunStats odd = check("odd");

    assertEquals(22, odd.resultRows());
    assertEquals(3, odd.work().rounds());
  }

  @Test
  void aDeleteIsSeenByTheNextQuery() {
    repeat("usual");

    stores.delete(1, List.of(quad(1, "m1", "label", "one"), quad(1, "m5", "label", "one")));

    assertEquals(19, check("usual").resultRows());
  }

  @Test
  void anOrderThatKeepsCostingARoundIsGivenUp() {
    repeat("usual");

    repeat("odd");

    assertEquals(2, check("odd").work().rounds());
  }

  @Test
  void anAnswerThatStreamsLosesNoRowToAStoreThatWasHeldBack() {
    plan =
        new KeptPlan(
            stores,
            new QueryEngine(
                stores, Endpoints.NONE, new QueryEngine.Limits(256, 64, 1 << 26, 1 << 26, 0)));
    repeat("usual");
    stores.insert(
        3, IntStream.range(0, 200).mapToObj(it -> quad(3, "other" + it, "in", "odd")).toList());

    assertEquals(222, check("odd").resultRows());
  }

  private void repeat(String set) {
    IntStream.range(0, 100).forEach(_ -> check(set));
  }

  private RunStats check(String set) {
    String text =
        "PREFIX : <urn:x:> SELECT ?m { ?m :in :" + set + " FILTER EXISTS { ?m :label ?any } }";
    return plan.check(text, stores.select(text));
  }
}
