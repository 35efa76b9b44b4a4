package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RealTime;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.load.Recorder.Repeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Writes that leave as few traces as can be, so that a lost ledger has only one way to learn of
 * each. The others touch several shards, and predicates that every store has. For one thread.
 */
public final class Memos {
  private static final int READ_AGAIN = 8;

  private final Gateways gateways;
  private final Recorder recorder;
  private final ExecutorService threads;
  private final List<Write> keyed = new ArrayList<>();
  private long last;

  Memos(Gateways gateways, Recorder recorder, ExecutorService threads) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.threads = threads;
  }

  /** Gives a store a predicate that no earlier catalog has. */
  public void leave(String store) throws InterruptedException {
    writeWithAKey(new Change.Memo(++last, store));
  }

  void useAKey() throws InterruptedException {
    writeWithAKey(new Change.Nothing());
  }

  private void writeWithAKey(Change change) throws InterruptedException {
    keyed.add(recorder.write(gateways.choose(), change, Repeat.UNTIL_ACKNOWLEDGED));
  }

  /** Begins one, and gives whether it was answered in time. If not, it goes on. */
  public boolean send(int gateway, String store, Duration patience) throws InterruptedException {
    Change memo = new Change.Memo(++last, store);
    CountDownLatch answered = new CountDownLatch(1);
    threads.submit(
        () -> {
          Write write = recorder.write(gateway, memo, Repeat.NEVER);
          answered.countDown();
          return write;
        });
    return answered.await(patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Asks for the last one until an answer has it, and gives whether that came in time. */
  public boolean awaitSight(int gateway, Duration patience) throws InterruptedException {
    for (long end = RealTime.nanos() + patience.toNanos(); RealTime.nanos() < end; ) {
      Read read = recorder.read(gateway, viewOf(last), Mode.UNCACHED);
      if (read.exchange().succeeded() && read.answer().rows() > 0) {
        return true;
      }
      Thread.sleep(10);
    }
    return false;
  }

  /** Asks each gateway for the last few. */
  public void readEverywhere() throws InterruptedException {
    for (View view : everything().reversed().stream().limit(READ_AGAIN).toList()) {
      for (int gateway : gateways.inUse()) {
        recorder.read(gateway, view, Mode.UNCACHED);
      }
    }
  }

  List<View> everything() {
    return LongStream.rangeClosed(1, last).mapToObj(Memos::viewOf).toList();
  }

  private static View viewOf(long number) {
    return new View(View.Shape.MEMO, number);
  }

  /** Each must get its first version, whatever has become of the ledger since. */
  void repeatKeys() throws InterruptedException {
    for (Write write : keyed) {
      if (write.acknowledgement().isPresent()) {
        recorder.repeat(write);
      }
    }
  }
}
