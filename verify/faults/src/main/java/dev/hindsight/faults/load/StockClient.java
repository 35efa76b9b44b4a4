package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.Change.Restock;
import dev.hindsight.faults.history.Change.Restock.Step;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.load.Recorder.Repeat;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;

/** Replaces, rolls back and drops the store of stock. Each step needs the last. For one thread. */
public final class StockClient {
  private static final int FEW_LOTS = 50;
  private static final int MANY_LOTS = 12_000;
  private static final int TRIES = 5;

  private final Gateways gateways;
  private final Recorder recorder;
  private final RunClock clock;
  private Range held = Range.EMPTY;

  StockClient(Gateways gateways, Recorder recorder, RunClock clock) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.clock = clock;
  }

  /** Loads good stock, replaces it with a wrong file that shares some of it, and undoes that. */
  public void loadWronglyAndUndo(SplittableRandom random) throws IOException, InterruptedException {
    Range good = lots(random.nextInt(MANY_LOTS), random);
    change(Step.REPLACE, good, 0);
    long bad = change(Step.REPLACE, lots(good.first() + good.count() / 2, random), 0);
    change(Step.ROLLBACK, good, bad - 1);
  }

  private static Range lots(long first, SplittableRandom random) {
    return new Range(first, random.nextInt(1, random.nextBoolean() ? FEW_LOTS : MANY_LOTS));
  }

  private long change(Step step, Range after, long version)
      throws IOException, InterruptedException {
    Restock change = new Restock(step, held, after, version);
    for (int tries = 1; ; tries++) {
      Write write = recorder.write(gateways.choose(), change, Repeat.UNTIL_ACKNOWLEDGED);
      if (write.acknowledgement().isPresent()) {
        held = after;
        readEverywhere();
        return write.acknowledgement().orElseThrow().version();
      }
      if (write.firstChance().isPresent() || tries == TRIES) {
        throw new IOException(write.describe());
      }
    }
  }

  /** Records what a command does as a write, and makes sure that the stores show it. */
  public void drop(Transfers.Interruption command) throws IOException, InterruptedException {
    long start = clock.micros();
    try {
      command.run();
    } finally {
      recorder.commanded(new Restock(Step.DROP, held, Range.EMPTY, 0), start, clock.micros());
      held = Range.EMPTY;
    }
    for (int gateway : gateways.inUse()) {
      Read read = recorder.read(gateway, View.STOCK, Mode.STORES);
      Exchange query = read.exchange();
      if (query.succeeded() && read.answer().rows() > 0) {
        throw new IOException("a dropped store was read: " + query.describe());
      }
    }
  }

  /** At once, and again when copies have had time to follow. */
  public void readEverywhere() throws InterruptedException {
    for (int round = 0; round < 3; round++) {
      for (int gateway : gateways.inUse()) {
        for (Mode mode : Mode.values()) {
          recorder.read(gateway, View.STOCK, mode);
        }
      }
      Thread.sleep(Duration.ofMillis(500));
    }
  }
}
