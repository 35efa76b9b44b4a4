package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.history.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads everything back once the load has ended. */
record LastRead(Gateways gateways, Recorder recorder, RunClock clock) {
  private static final long LIMIT_MICROS = 60_000_000;

  /** Gives the gateways that had not answered all in time. */
  List<Integer> fromEachGateway(List<View> views) throws InterruptedException {
    List<Integer> failing = new ArrayList<>();
    for (int gateway : gateways.inUse()) {
      Deque<View> unread = new ArrayDeque<>(views);
      long giveUp = clock.micros() + LIMIT_MICROS;
      readUntilFailure(gateway, unread, Mode.UNCACHED);
      while (!unread.isEmpty() && clock.micros() < giveUp) {
        Thread.sleep(100);
        readUntilFailure(gateway, unread, Mode.UNCACHED);
      }
      if (!unread.isEmpty()) {
        failing.add(gateway);
      }
    }
    return failing;
  }

  /** Gives the receipts, or null if the stores had not answered all in time. */
  @Nullable List<String> fromTheStores(List<View> views) throws InterruptedException {
    Deque<View> unread = new ArrayDeque<>(views);
    List<String> receipts = null;
    long giveUp = clock.micros() + LIMIT_MICROS;
    for (int round = 0; receipts == null && clock.micros() < giveUp; round++) {
      int gateway = gateways.inUse().get(round % gateways.inUse().size());
      readUntilFailure(gateway, unread, Mode.STORES);
      // Last of all: a write that has no receipt by now is in none of the answers.
      receipts = unread.isEmpty() ? recorder.receipts(gateway) : null;
      Thread.sleep(100);
    }
    return receipts;
  }

  private void readUntilFailure(int gateway, Deque<View> unread, Mode mode)
      throws InterruptedException {
    while (!unread.isEmpty()
        && recorder.read(gateway, unread.getFirst(), mode).exchange().succeeded()) {
      unread.removeFirst();
    }
  }
}
