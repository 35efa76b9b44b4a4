package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Time;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShapeCostsTest {
  private static final long MILLI = 1_000_000;

  private final ShapeCosts costs = new ShapeCosts();
  private final Client analyst = new Client("analyst");
  private final Client dashboard = new Client("dashboard");

  /** Whether it was ever judged heavy. */
  private boolean run(String shape, Client client, long millis) {
    ShapeCosts.Meter run = costs.weigh(shape, 0, client);
    run.provesHeavy(millis * MILLI);
    run.end(millis * MILLI, true, false);
    return run.isHeavy();
  }

  private boolean isSoonHeavyFromTheStart(String shape, Client client) {
    return IntStream.range(0, 20).anyMatch(_ -> costs.weigh(shape, 0, client).isHeavy());
  }

  @Test
  void oneSlowRunIsHeavyAndLeavesItsShapeLight() {
    assertTrue(run("a", analyst, 2000));
    assertFalse(isSoonHeavyFromTheStart("a", analyst));
  }

  @Test
  void aClientWhoseTriesFailIsHeavyFromTheStartAndOthersAreStillTried() {
    IntStream.range(0, 100).forEach(_ -> run("a", analyst, 2000));
    assertTrue(isSoonHeavyFromTheStart("a", analyst));
    assertTrue(IntStream.range(0, 100).noneMatch(_ -> run("a", dashboard, 8)));
  }

  @Test
  void aShapeWhoseRunsAllTimeOutBeforeTheyHaveComputedMuchIsSuspect() {
    IntStream.range(0, 3).forEach(_ -> costs.weigh("a", 0, analyst).end(20 * MILLI, false, true));
    assertTrue(isSoonHeavyFromTheStart("a", analyst));
  }

  @Test
  void aFirstRunThatWasRefusedDoesNotMakeItsShapeQuick() {
    costs.weigh("a", 0, analyst).end(12 * MILLI, false, false);
    assertTrue(costs.weigh("a", 0, analyst).seemsSlow());
  }

  @Test
  void oneSlowRunAmongManyQuickOnesIsRememberedForAWhile() {
    run("a", analyst, 1);
    assertFalse(costs.hasBeenSlow("a", Time.nanos()));
    run("a", analyst, 50);
    IntStream.range(0, 100).forEach(_ -> run("a", analyst, 1));
    assertTrue(costs.hasBeenSlow("a", Time.nanos()));
    assertFalse(costs.hasBeenSlow("a", Time.nanos() + 600_000 * MILLI));
  }

  @Test
  void aClientsEverNewShapesAreSuspectWhileManyOfThemRunLong() {
    run("quick", analyst, 1);
    IntStream.range(0, 4).forEach(i -> costs.weigh("s" + i, 0, analyst).provesHeavy(150 * MILLI));
    assertTrue(isSoonHeavyFromTheStart("new", analyst));
    assertFalse(isSoonHeavyFromTheStart("quick", analyst));
    assertFalse(isSoonHeavyFromTheStart("new", dashboard));
  }
}
