package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommitLagsTest extends Simulation {
  private final CommitLags lags = new CommitLags(_ -> CompletableFuture.completedFuture(false));
  private final List<Long> admitted = new ArrayList<>();

  /** Offers a hundred writes a second, of which none bears a lag of over a second. */
  private void offer(long stores, long tookNanos, int fromSecond, int toSecond) {
    for (long at = fromSecond * SECOND; at < toSecond * SECOND; at += 10 * MILLI) {
      after(at, () -> write(stores, tookNanos));
    }
  }

  private void write(long stores, long tookNanos) {
    long began = now;
    if (lags.nanos(stores, now) <= SECOND) {
      admitted.add(tookNanos);
      lags.began(stores, now);
      after(tookNanos, () -> lags.ended(stores, began, now));
    }
  }

  private long admitted(long tookNanos) {
    return admitted.stream().filter(each -> each == tookNanos).count();
  }

  @Test
  void aStoreThatIsBehindGetsOnlyProbesUntilItCatchesUpAndHoldsUpNoOther() {
    offer(1, 4 * SECOND, 0, 30);
    offer(1, 20 * MILLI, 30, 40);
    offer(2, 100 * MILLI, 0, 40);
    run();
    assertTrue(admitted(4 * SECOND) < 140, admitted(4 * SECOND) + " slow ones");
    assertTrue(admitted(20 * MILLI) >= 600, admitted(20 * MILLI) + " afterwards");
    assertEquals(4000, admitted(100 * MILLI));
  }

  /** As on starved cores, where each runs past a timeout of 10 s, with its outcome unknown. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void noWriteIsLetInOnceAllCommitsAreKnownToEndTooLate() {
    offer(1, 15 * SECOND, 0, 60);
    after(31 * SECOND, admitted::clear);
    run();
    assertEquals(0, admitted.size());
  }

  @Test
  void stuckWritesCountForNothingWhileOthersEnd() {
    for (int i = 0; i < 10; i++) {
      write(1, 20 * SECOND);
    }
    offer(1, 100 * MILLI, 0, 30);
    run();
    assertEquals(3000, admitted(100 * MILLI));
  }

  @Test
  void writesThatALostStoreHoldsUpSayNothingOfTheirOtherStores() {
    long sound = 1;
    long both = 3;
    for (int write = 0; write < 10; write++) {
      lags.began(both, 0);
    }
    lags.reached(both, false);

    Refusal refusal = new Refusal("too many");
    assertEquals(0, lags.nanos(sound, 1000));
    assertEquals(refusal, lags.explain(sound, refusal));
    assertEquals(1000, lags.nanos(both | 4, 1000));
  }
}
