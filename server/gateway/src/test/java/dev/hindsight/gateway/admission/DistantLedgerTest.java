package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.VirtualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger is at another site, so queries get their snapshots in large batches. */
class DistantLedgerTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long TRIP_NANOS = 80 * MILLI;
  private static final long QUERY_NANOS = MILLI;
  private static final long REFUSED = -1;

  private CompletableFuture<Boolean> nextRound = new CompletableFuture<>();

  private final class Request extends StubJob {
    private final VirtualLoop loop;

    Request(Admission admission, VirtualLoop loop) {
      super(admission, loop, Time.nanos(), 10 * SECOND);
      this.loop = loop;
    }

    long answer() {
      try {
        enter(Kind.LIGHT, () -> {});
        loop.compute(QUERY_NANOS / 10);
        var _ = awaitSnapshot(() -> Fiber.await(Fiber.soon(nextRound.copy())));
        loop.compute(QUERY_NANOS - QUERY_NANOS / 10);
        return ageNanos();
      } catch (Refusal _) {
        return REFUSED;
      } finally {
        close();
      }
    }
  }

  /** One round is out at a time, and serves the queries that came before it left. */
  private void sendRound(VirtualLoop loop, long untilNanos) {
    CompletableFuture<Boolean> round = nextRound;
    nextRound = new CompletableFuture<>();
    var _ =
        loop.schedule(
            () -> {
              if (Time.nanos() - untilNanos < 0) {
                sendRound(loop, untilNanos);
              }
              round.complete(true);
            },
            TRIP_NANOS,
            TimeUnit.NANOSECONDS);
  }

  private List<Long> offer(VirtualLoop loop, int perSecond) {
    Admission admission = new Admission(loop, _ -> CompletableFuture.completedFuture(false));
    sendRound(loop, Time.nanos() + 70 * SECOND);
    Random random = new Random(perSecond);
    List<CompletableFuture<Long>> outcomes = new ArrayList<>();
    for (long at = 0; at < 60 * SECOND; ) {
      at += (long) (random.nextExponential() * SECOND / perSecond);
      CompletableFuture<Long> outcome = new CompletableFuture<>();
      var _ =
          loop.schedule(
              () ->
                  Fiber.start(loop, () -> outcome.complete(new Request(admission, loop).answer())),
              at,
              TimeUnit.NANOSECONDS);
      outcomes.add(outcome);
    }
    // Only the last third counts, since a new gateway bears longer queues.
    return outcomes.stream().map(Fiber::await).toList().reversed().subList(0, outcomes.size() / 3);
  }

  private List<Long> latencies(int perSecond) {
    try (VirtualLoop loop = new VirtualLoop()) {
      return Fiber.start(loop, () -> offer(loop, perSecond)).join();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 700})
  void aLoopWithTimeToSpareRefusesNothing(int perSecond) {
    assertEquals(0, latencies(perSecond).stream().filter(nanos -> nanos == REFUSED).count());
  }

  @Test
  void anOverloadIsStillRefusedAndTheRestIsAnsweredWithinAFewTrips() {
    List<Long> all = latencies(2000);
    long answered = all.stream().filter(nanos -> nanos != REFUSED).count();
    assertTrue(answered > 0.35 * all.size(), answered + " of " + all.size());
    assertEquals(0, all.stream().filter(nanos -> nanos > 5 * TRIP_NANOS).count());
  }
}
