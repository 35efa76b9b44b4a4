package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.operators.Deadline;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShapeCostsTest {
  private final ShapeCosts costs = new ShapeCosts();

  private ShapeCosts.Meter begin(String shape, String client) {
    return costs.weigh(shape, 0, client, Deadline.afterMillis(300_000));
  }

  private static boolean provesHeavy(ShapeCosts.Meter run, long millis) {
    return run.provesHeavy(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Whether it was ever judged heavy. */
  private boolean run(String shape, String client, long millis) {
    ShapeCosts.Meter run = begin(shape, client);
    provesHeavy(run, millis);
    run.end(true);
    return run.isHeavy();
  }

  @Test
  void oneSlowRunStaysLightAndTheNextDoesNot() {
    assertFalse(run("a", "analyst", 2000));
    assertTrue(run("a", "analyst", 2000));
  }

  @Test
  void aClientWhoseTriesFailIsHeavyFromTheStartAndOthersAreStillTried() {
    IntStream.range(0, 100).forEach(_ -> run("a", "analyst", 2000));

    assertTrue(IntStream.range(0, 5).anyMatch(_ -> begin("a", "analyst").isHeavy()));
    assertTrue(IntStream.range(0, 100).noneMatch(_ -> run("a", "dashboard", 8)));
  }

  @Test
  void aShapeWhoseRunsAllTimeOutBeforeTheyHaveComputedMuchIsSuspect() {
    for (int i = 0; i < 3; i++) {
      ShapeCosts.Meter starved = costs.weigh("a", 0, "analyst", Deadline.afterMillis(0));
      provesHeavy(starved, 20);
      starved.end(false);
    }

    assertTrue(run("a", "analyst", 101));
  }

  @Test
  void aClientsEverNewShapesAreSuspectWhileManyOfThemRunLong() {
    run("quick", "analyst", 1);
    IntStream.range(0, 4).forEach(i -> assertFalse(provesHeavy(begin("s" + i, "analyst"), 150)));

    assertTrue(run("new", "analyst", 150));
    assertFalse(run("quick", "analyst", 150));
    assertFalse(run("other", "dashboard", 150));
  }
}
