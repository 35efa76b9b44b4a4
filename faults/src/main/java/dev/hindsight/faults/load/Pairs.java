package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.load.Recorder.Repeat;
import dev.hindsight.faults.model.Entries;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A client that joins, at once, what it has just written to the first two stores. Each predicate is
 * in one store only, so a mirror that lags would spoil the join.
 */
public final class Pairs {
  private static final int SETS = 50;

  private final Gateways gateways;
  private final Recorder recorder;
  private final AtomicLong numbers = new AtomicLong();

  Pairs(Gateways gateways, Recorder recorder) {
    this.gateways = gateways;
    this.recorder = recorder;
  }

  /**
   * Writes a pair and reads its set. Then it asks a question that any one store's match settles.
   */
  public void writeAndJoin() throws InterruptedException {
    long number = numbers.incrementAndGet();
    int set = (int) (number % SETS);
    recorder.write(gateways.choose(), new Change.Pair(set, number), Repeat.UNTIL_ACKNOWLEDGED);
    for (Mode mode : Mode.values()) {
      recorder.read(gateways.choose(), new View(Shape.PAIRS, set), mode);
    }
    int source = ThreadLocalRandom.current().nextInt(Entries.SOURCES);
    recorder.read(gateways.choose(), new View(Shape.COUNT_EXISTS, source), Mode.UNCACHED);
    Thread.sleep(Duration.ofMillis(30));
  }
}
