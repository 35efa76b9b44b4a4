package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.Scheduler;
import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One member, in virtual time, and nodes that each ask it directly while they are invited. */
class RoomForRoundsTest {
  private static final int STEP_MICROS = 200;

  private static final class Machine implements Scheduler {
    long micros;
    double coreUse;

    @Override
    public long nowMicros() {
      return micros;
    }

    @Override
    public double coreUse() {
      return coreUse;
    }

    @Override
    public void afterMicros(long delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final Machine machine = new Machine();
  private final IntSummaryStatistics shares = new IntSummaryStatistics();
  private long rounds;

  /** Runs 20 s, and notes the shares and the rounds of the last ten. */
  private void run(int cores, int nodes, int queriesASecond) {
    RoomForRounds room = new RoomForRounds(machine, cores);
    Pacer pacer = new Pacer(machine::nanos, cores);
    SplittableRandom random = new SplittableRandom(1);
    long[] dueMicros = new long[nodes];
    boolean[] waiting = new boolean[nodes];
    int percent = 0;
    for (; machine.micros < 20_000_000; machine.micros += STEP_MICROS) {
      boolean noted = machine.micros > 10_000_000;
      if (machine.micros % 3_000 == 0) {
        percent = room.count(0);
      }
      for (int node = 0; node < nodes; node++) {
        waiting[node] |= random.nextDouble() < 1e-6 * STEP_MICROS * queriesASecond / nodes;
        if (waiting[node] && node % 100 < percent && dueMicros[node] <= machine.micros) {
          long paceNanos = pacer.paceNanos(node);
          percent = room.count(paceNanos);
          waiting[node] = false;
          dueMicros[node] = machine.micros + paceNanos / 1_000;
          rounds += noted ? 1 : 0;
        }
      }
      if (noted) {
        shares.accept(percent);
      }
    }
  }

  @Test
  void aLargeMemberInvitesAllWhomItCanServe() {
    run(8, 800, 15_000);

    assertEquals(100, shares.getMin());
  }

  @Test
  void theRestOverflowToRelaysAndTheShareSettles() {
    run(8, 800, 100_000);

    assertEquals(18_000, rounds / 10.0, 2_500);
    assertTrue(shares.getMax() < 50 && shares.getMax() - shares.getMin() < 10, shares::toString);
  }

  @Test
  void aSmallMemberInvitesNobody() {
    run(3, 40, 100);

    assertEquals(0, shares.getMax());
  }

  @Test
  void fullCoresKeepTheRoundsFew() {
    machine.coreUse = 0.9;
    run(8, 800, 15_000);

    assertTrue(rounds / 10 < 3_000, rounds + " rounds");
  }
}
