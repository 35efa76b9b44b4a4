package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.VirtualLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many queries of a shape that has never run reach one loop at once, in virtual time. */
class NewShapeBurstTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long STEP_NANOS = MILLI / 2;

  private boolean followersWait;

  private record Outcome(boolean answered, long nanos) {}

  private static Outcome answer(StubJob job, VirtualLoop loop, long workNanos) {
    boolean answered = false;
    try (job) {
      job.enter(Kind.LIGHT, () -> {});
      job.foresee("new");
      job.runs().weigh("new", 0);
      if (workNanos == 0) {
        Fiber.sleepNanos(SECOND);
      }
      for (long done = 0; done < workNanos && !job.isStopped(); done += STEP_NANOS) {
        loop.compute(STEP_NANOS);
        job.worked(0);
        Fiber.maybeYield();
      }
      answered = !job.isStopped();
      job.runs().ran(answered);
    } catch (Refusal refusal) {
      job.client().wasRefused(refusal.getMessage());
    }
    return new Outcome(answered, job.isStopped() ? job.stoppedAtNanos : job.ageNanos());
  }

  private List<Outcome> burst(int count, long timeoutNanos, long workNanos) {
    try (VirtualLoop loop = new VirtualLoop(true)) {
      return Fiber.start(loop, () -> burstOn(loop, count, timeoutNanos, workNanos)).join();
    }
  }

  private List<Outcome> burstOn(VirtualLoop loop, int count, long timeoutNanos, long workNanos) {
    Admission admission = new Admission(loop, _ -> CompletableFuture.completedFuture(false));
    long now = Time.nanos();
    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(0, count)
            .mapToObj(
                at ->
                    Fiber.start(
                        loop,
                        () ->
                            answer(
                                new StubJob(admission, loop, now, timeoutNanos),
                                loop,
                                at > 0 && followersWait ? 0 : workNanos)))
            .toList();
    return outcomes.stream().map(Fiber::await).toList();
  }

  private static long count(List<Outcome> all, Predicate<Outcome> wanted) {
    return all.stream().filter(wanted).count();
  }

  /** The first few are let in before anything is known, and one of them may have to be given up. */
  @ParameterizedTest
  @CsvSource({"15, 300", "15, 1000", "30, 1000", "60, 300", "60, 1000", "120, 300", "120, 1000"})
  void aBurstOfHeavyOnesIsCutShortWhileItIsYoung(int count, long millis) {
    List<Outcome> all = burst(count, 5 * SECOND, millis * MILLI);
    assertTrue(count(all, each -> !each.answered && each.nanos > SECOND) <= 1, all.toString());
    assertTrue(count(all, each -> each.answered && each.nanos < 5 * SECOND) >= 1, all.toString());
  }

  @ParameterizedTest
  @CsvSource({"light ones, 90, 5, 10", "a few, 3, 1000, 5", "patient ones, 30, 1000, 300"})
  void otherBurstsAreAnswered(String name, int count, long millis, long timeoutSeconds) {
    List<Outcome> all = burst(count, timeoutSeconds * SECOND, millis * MILLI);
    assertEquals(count, count(all, Outcome::answered), name);
  }

  /** As when they wait for an equal query, or for a view's fill. */
  @Test
  void thoseThatOnlyWaitForTheFirstAreAnswered() {
    followersWait = true;
    assertEquals(60, count(burst(60, 5 * SECOND, SECOND), Outcome::answered));
  }
}
