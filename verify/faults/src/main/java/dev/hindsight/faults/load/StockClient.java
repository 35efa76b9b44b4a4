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
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Replaces, rolls back and drops the store of stock. Each step needs the last. */
public final class StockClient {
  private static final int FEW_LOTS = 50;
  private static final int MANY_LOTS = 12_000;
  private static final int TRIES = 5;

  private final Gateways gateways;
  private final Recorder recorder;
  private final RunClock clock;
  private final Lock turn = new ReentrantLock();
  private Range held = Range.EMPTY;

  /** The rollback of the last step, if that was a replacement. */
  private @Nullable Restock undoing;

  private @Nullable Write inDoubt;

  StockClient(Gateways gateways, Recorder recorder, RunClock clock) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.clock = clock;
  }

  /**
   * Replaces the stock, or rolls the last replacement back, whatever faults there are. A write in
   * doubt is sent again with its key until it is acknowledged.
   */
  boolean step(SplittableRandom random) throws InterruptedException {
    if (!turn.tryLock()) {
      return false;
    }
    try {
      Restock next =
          undoing != null && random.nextInt(3) > 0
              ? undoing
              : new Restock(Step.REPLACE, held, lots(held.first() + held.count() / 2, random), 0);
      note(
          inDoubt == null
              ? recorder.write(gateways.choose(), next, Repeat.UNTIL_ACKNOWLEDGED)
              : recorder.repeat(inDoubt));
      return true;
    } finally {
      turn.unlock();
    }
  }

  private void note(Write write) {
    Exchange acknowledgement = write.acknowledgement().orElse(null);
    inDoubt = acknowledgement == null && write.firstChance().isPresent() ? write : null;
    if (acknowledgement != null && write.change() instanceof Restock done) {
      held = done.after();
      undoing =
          done.step() == Step.REPLACE
              ? new Restock(Step.ROLLBACK, held, done.before(), acknowledgement.version() - 1)
              : null;
    }
  }

  /** Takes no {@link #step} during an action, which may drop the store and add it again. */
  public void withoutSteps(Transfers.Interruption action) throws IOException, InterruptedException {
    turn.lock();
    try {
      for (int tries = 1; inDoubt != null; tries++) {
        if (tries > TRIES) {
          throw new IOException(inDoubt.describe());
        }
        note(recorder.repeat(inDoubt));
      }
      undoing = null;
      action.run();
    } finally {
      turn.unlock();
    }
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
