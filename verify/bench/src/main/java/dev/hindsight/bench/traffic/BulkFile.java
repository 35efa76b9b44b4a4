package dev.hindsight.bench.traffic;

import java.util.concurrent.atomic.AtomicInteger;

/** Whether the workload's bulk file is in the database, which decides the expected answers. */
public final class BulkFile {
  /** What a query may see. */
  public enum State {
    ABSENT,
    PRESENT,
    EITHER
  }

  /** Absent, being loaded, present, being deleted, and so on around. */
  private final AtomicInteger phase = new AtomicInteger();

  /** Called just before each load or delete is sent, and again once it is acknowledged. */
  public void advance() {
    phase.incrementAndGet();
  }

  public int phase() {
    return phase.get();
  }

  /** What a query may see that was sent in that phase and has just been answered. */
  public State since(int sentPhase) {
    if (sentPhase % 2 == 1 || sentPhase != phase.get()) {
      return State.EITHER;
    }
    return sentPhase % 4 == 0 ? State.ABSENT : State.PRESENT;
  }
}
