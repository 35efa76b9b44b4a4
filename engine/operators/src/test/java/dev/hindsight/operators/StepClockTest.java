package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.Test;

class StepClockTest extends OnSmallShard {
  private long nowNanos;

  /** Takes some time before it passes its rows on, and as much again afterwards. */
  private Plan.Stage taking(long nanos, int item) {
    Operator slow =
        (_, input, sink) -> {
          nowNanos += nanos;
          boolean wanted = sink.accept(input);
          nowNanos += nanos;
          return wanted;
        };
    return new Plan.Stage(new Plan.External(slow), item, slots(), Plan.Anchor.NONE);
  }

  @Test
  void aStepHasItsOwnTimeAndThatOfItsFiltersButNotOfLaterSteps() {
    StepClock clock = new StepClock(() -> nowNanos);
    Run run = new TestRun(1, Long.MAX_VALUE);
    run.timeStepsOn(clock);
    Plan plan =
        new Plan.Sequence(List.of(taking(1, 0), taking(10, Plan.Stage.UNCOUNTED), taking(100, 1)));

    assertEquals(List.of("a", "b"), output(run, Operators.compile(plan), "a, b"));

    assertEquals(44, clock.nanos(0));
    assertEquals(400, clock.nanos(1));
    assertNull(clock.nanos(2));
  }
}
