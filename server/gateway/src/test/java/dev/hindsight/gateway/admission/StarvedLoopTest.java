package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.VirtualLoop;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One client sends a mix of queries to a new loop, in virtual time. The loop's core may be slow,
 * and may be shared with other processes. Nothing predicts what a query needs.
 */
class StarvedLoopTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long TIMEOUT = 10 * SECOND;
  private static final long DURATION = 60 * SECOND;
  private static final int VIEW_STEPS = 8;
  private static final int SEEDS = 40;

  /** A kind of query, with its CPU time on a usual core, and the steps that it takes that in. */
  private enum Shape {
    LOOK_UP(10, 2 * MILLI, 4),
    PANEL(0.5, 60 * MILLI, 120),
    /** Its view mostly answers it. Its mean cost is slow, and not heavy. */
    VIEWED(1, 450 * MILLI, 300),
    SEARCH(0.3, 350 * MILLI, 50);

    final double perSecond;
    final long workNanos;
    final int steps;

    Shape(double perSecond, long workNanos, int steps) {
      this.perSecond = perSecond;
      this.workNanos = workNanos;
      this.steps = steps;
    }
  }

  private record Outcome(Shape shape, boolean answered, long nanos) {
    /** A gateway gives up a request that has waited for seven eighths of its time. */
    boolean isLate() {
      return nanos > (answered ? TIMEOUT / 8 * 7 : SECOND);
    }
  }

  private record Host(VirtualLoop loop, double speed, double coreShare) {
    void compute(long usualNanos) {
      double nanos = (double) usualNanos / speed;
      loop.compute((long) nanos);
      loop.stall((long) (nanos / coreShare - nanos));
    }
  }

  /** Goes through admission as a gateway's query does. */
  private static final class Request extends StubJob {
    private final Host host;
    private final Shape shape;

    Request(Admission admission, Host host, Shape shape, long arrivalNanos) {
      super(admission, host.loop, arrivalNanos, TIMEOUT);
      this.host = host;
      this.shape = shape;
    }

    Outcome answer(boolean fromView) {
      boolean answered = false;
      try {
        enter(Kind.LIGHT, () -> {});
        host.compute(MILLI / 2);
        foresee(shape.name());
        boolean early = hasSlowBacklog();
        if (!early) {
          takeSnapshot();
        }
        runs().weigh(shape.name(), 0);
        if (early) {
          takeSnapshot();
        }
        for (int step = 0; step < (fromView ? VIEW_STEPS : shape.steps); step++) {
          if (isStopped()) {
            return stopped();
          }
          host.compute(shape.workNanos / shape.steps);
          worked(0);
          Fiber.maybeYield();
        }
        runs().ran(true);
        answered = true;
      } catch (Refusal refusal) {
        client().wasRefused(refusal.getMessage());
      } finally {
        close();
      }
      return isStopped() ? stopped() : new Outcome(shape, answered, ageNanos());
    }

    /** A request that is stopped is answered at once, and its work ends at its next step. */
    private Outcome stopped() {
      return new Outcome(shape, false, stoppedAtNanos);
    }

    private void takeSnapshot() {
      CompletableFuture<Boolean> snapshot = new CompletableFuture<>();
      long nanos = (long) (5 * MILLI / host.speed / host.coreShare);
      var _ = host.loop.schedule(() -> snapshot.complete(true), nanos, TimeUnit.NANOSECONDS);
      waitForOthers(() -> await(Fiber.soon(snapshot)));
    }
  }

  private static List<Outcome> offer(Host host, Set<Shape> shapes, Random random) {
    Admission admission = new Admission(host.loop, _ -> CompletableFuture.completedFuture(false));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (Shape shape : shapes) {
      for (long at = 0; at < DURATION; ) {
        at += (long) (random.nextExponential() * SECOND / shape.perSecond);
        long arrivalNanos = Time.nanos() + at;
        boolean fromView = shape == Shape.VIEWED && random.nextInt(8) > 0;
        outcomes.add(
            Fiber.start(
                host.loop,
                () -> {
                  var _ =
                      Fiber.promptly(
                          () -> {
                            Fiber.sleepNanos(arrivalNanos - Time.nanos());
                            return true;
                          });
                  return Fiber.await(
                      Fiber.start(
                          host.loop,
                          () ->
                              new Request(admission, host, shape, arrivalNanos).answer(fromView)));
                }));
      }
    }
    return outcomes.stream().map(Fiber::await).toList();
  }

  private static double answeredShare(List<Outcome> outcomes, Shape shape) {
    return outcomes.stream()
        .filter(outcome -> outcome.shape == shape)
        .mapToInt(outcome -> outcome.answered ? 1 : 0)
        .average()
        .orElseThrow();
  }

  private static List<Outcome> run(double speed, double coreShare, Set<Shape> shapes) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      try (VirtualLoop loop = new VirtualLoop(true)) {
        Host host = new Host(loop, speed, coreShare);
        outcomes.addAll(Fiber.start(loop, () -> offer(host, shapes, random)).join());
      }
    }
    return outcomes;
  }

  private static void assertPrompt(List<Outcome> all, double leastLookUps, double leastSearches) {
    assertEquals(List.of(), all.stream().filter(Outcome::isLate).toList());
    double lookUps = answeredShare(all, Shape.LOOK_UP);
    double searches = answeredShare(all, Shape.SEARCH);
    assertTrue(lookUps >= leastLookUps && searches >= leastSearches, lookUps + ", " + searches);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, 0.95",
    "1, 0.4, 0.99, 0.6",
    "1, 0.12, 0.7, 0.2",
    "0.4, 1, 0.99, 0.5",
    "0.4, 0.4, 0.85, 0.15"
  })
  void aQueryIsRefusedAtOnceOrAnsweredInTime(
      double speed, double coreShare, double leastLookUps, double leastSearches) {
    assertPrompt(run(speed, coreShare, EnumSet.allOf(Shape.class)), leastLookUps, leastSearches);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, 0.95",
    "1, 0.4, 0.99, 0.7",
    "1, 0.12, 0.6, 0.2",
    "0.4, 1, 0.99, 0.5",
    "0.2, 1, 0.85, 0.3"
  })
  void queriesOfSteadyCostArePrompt(
      double speed, double coreShare, double leastLookUps, double leastSearches) {
    Set<Shape> steady = EnumSet.complementOf(EnumSet.of(Shape.VIEWED));
    assertPrompt(run(speed, coreShare, steady), leastLookUps, leastSearches);
  }

  /** Only 84% of the look-ups are answered. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void mostLookUpsBesideThemAreAnsweredOnASlowCoreThatIsShared() {
    queriesOfSteadyCostArePrompt(0.4, 0.4, 0.85, 0.2);
  }

  /** One in eight then needs over 2 s, with no warning. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void queriesThatMissTheirViewArePromptOnACoreThatIsFiveTimesSlower() {
    assertPrompt(run(0.2, 1, EnumSet.allOf(Shape.class)), 0, 0);
  }
}
