package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RunQueue;
import dev.hindsight.wire.VirtualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a loop keeps and refuses while it has a fifth of a core, in virtual time. */
class SeatsTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long STEP = MILLI / 2;

  private final VirtualLoop loop = new VirtualLoop(true);
  private final Admission admission =
      new Admission(loop, _ -> CompletableFuture.completedFuture(false));

  private record Outcome(boolean answered, long nanos) {}

  @AfterEach
  void stop() {
    loop.close();
  }

  private void step() {
    loop.compute(STEP);
    loop.stall(4 * STEP);
  }

  private <T> T onStarvedLoop(Supplier<T> scene) {
    Supplier<T> starved =
        () -> {
          for (int step = 0; step < 400; step++) {
            step();
            Fiber.pass();
          }
          return Fiber.await(Fiber.start(loop, scene));
        };
    return Fiber.start(loop, starved).join();
  }

  private CompletableFuture<Outcome> send(String shape, long workNanos, long timeoutNanos) {
    long arrivalNanos = Time.nanos();
    return Fiber.start(
        loop,
        () -> {
          try (StubJob job = new StubJob(admission, loop, arrivalNanos, timeoutNanos)) {
            job.enter(Kind.LIGHT, () -> {});
            job.runs().weigh(shape, 0);
            for (long done = 0; done < workNanos && !job.isStopped(); done += STEP) {
              step();
              job.worked(0);
              Fiber.maybeYield();
            }
            job.runs().ran(!job.isStopped());
            return job.isStopped()
                ? new Outcome(false, job.stoppedAtNanos)
                : new Outcome(true, job.ageNanos());
          } catch (Refusal _) {
            return new Outcome(false, Time.nanos() - arrivalNanos);
          }
        });
  }

  /** Twelve shapes that have never run. Each needs 1.5 s of this loop. */
  private List<Outcome> burst(long timeoutNanos) {
    return onStarvedLoop(
        () -> {
          List<CompletableFuture<Outcome>> sent = new ArrayList<>();
          for (int shape = 0; shape < 12; shape++) {
            sent.add(send("shape " + shape, 300 * MILLI, timeoutNanos));
          }
          return sent.stream().map(Fiber::await).toList();
        });
  }

  @Test
  void aBurstOfUnknownQueriesIsCutWhileItIsYoung() {
    List<Outcome> outcomes = burst(10 * SECOND);

    assertTrue(outcomes.stream().anyMatch(Outcome::answered));
    assertEquals(
        List.of(),
        outcomes.stream().filter(it -> it.nanos > (it.answered ? 5 * SECOND : SECOND)).toList());
  }

  @Test
  void aBurstThatHasTimeIsKeptWhole() {
    assertTrue(burst(300 * SECOND).stream().allMatch(Outcome::answered));
  }

  @Test
  void youngerQueriesDoNotOvertakeOneThatIsKept() {
    Outcome kept =
        onStarvedLoop(
            () -> {
              CompletableFuture<Outcome> slow = send("search", 400 * MILLI, 10 * SECOND);
              while (!slow.isDone()) {
                var _ = send("look-up", 2 * MILLI, 10 * SECOND);
                var _ = Fiber.promptly(() -> sleep(12 * MILLI));
              }
              return slow.join();
            });

    assertTrue(kept.answered && kept.nanos < 4 * SECOND, kept.toString());
  }

  @Test
  void aLoneClientIsNotRefusedForWorkThatOtherNodesBrought() {
    AtomicBoolean done = new AtomicBoolean();
    Supplier<Boolean> fragment =
        () -> {
          Fiber.join(RunQueue.of(loop).shareOf(7));
          Fiber.endWithin(10 * SECOND);
          while (!done.get()) {
            step();
            Fiber.maybeYield();
          }
          return true;
        };
    Outcome alone =
        onStarvedLoop(
            () -> {
              var others = List.of(Fiber.start(loop, fragment), Fiber.start(loop, fragment));
              var _ = Fiber.promptly(() -> sleep(1500 * MILLI));
              Outcome outcome = Fiber.await(send("search", 30 * MILLI, 300 * SECOND));
              done.set(true);
              others.forEach(Fiber::await);
              return outcome;
            });

    assertTrue(alone.answered, alone.toString());
  }

  private static boolean sleep(long nanos) {
    Fiber.sleepNanos(nanos);
    return true;
  }
}
